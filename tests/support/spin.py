"""Runs the Spin model checker."""

import re
import subprocess
from pathlib import Path

SPEC_DIRECTORY = Path(__file__).resolve().parents[2] / "spec"


def check_model(definitions, output_directory, model_name="log.pml"):
    """Returns the verifier's output for the model with the given preprocessor definitions."""
    commands = [
        ["spin", *(f"-D{definition}" for definition in definitions.split()), "-a", SPEC_DIRECTORY / model_name],
        ["gcc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-E", "-n", "-w25"],  # Processes wait forever for further requests, which -E allows.
    ]
    for command in commands:
        output = subprocess.run(command, cwd=output_directory, check=True, stdout=subprocess.PIPE, text=True).stdout
    return output


def is_exhaustive_without_errors(output):
    return "errors: 0" in output and not re.search("Search not completed|depth too small|out of memory", output)

"""Runs each scenario of the history checker with a fixed seed."""

import os
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from faults.catalog import FAULT_TYPES
from faults.network import find_missing_privilege
from faults.schedule import SCENARIOS, parse_rounds
from support.cluster import REPOSITORY, run_program


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_promises_hold_in_scenario(scenario):
    names = [name for names in parse_rounds(SCENARIOS[scenario]) for name in names]
    if any(FAULT_TYPES[name].needs_partitions for name in names) and (reason := find_missing_privilege()):
        pytest.skip(reason)
    output_directory = Path(tempfile.mkdtemp(prefix="baton-faults-"))  # Kept if the run fails.

    arguments = ["--scenario", scenario, "--seed", 1, "--output", output_directory]
    result = run_program(
        sys.executable, "-m", "faults", *arguments, env={**os.environ, "PYTHONPATH": REPOSITORY / "tests"}
    )

    assert "PASSED" in result.stdout
    shutil.rmtree(output_directory)

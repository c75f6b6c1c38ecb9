"""Runs the history checker's clients beside a benchmark."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from bench.support.commands import REPOSITORY

CHECKER_COMMAND = [sys.executable, "-m", "faults"]
CHECKER_ENVIRONMENT = {
    **os.environ,
    "PYTHONPATH": os.pathsep.join(filter(None, [str(REPOSITORY / "tests"), os.environ.get("PYTHONPATH")])),
}


@contextlib.contextmanager
def record_history(url: str, history_directory: Path, think_ms: int) -> Iterator[None]:
    arguments = [f"--output={history_directory}", "--seconds=1e6", f"--think-ms={think_ms}", "--record", url]
    with subprocess.Popen([*CHECKER_COMMAND, *arguments], env=CHECKER_ENVIRONMENT) as recorder:
        try:
            yield
        finally:
            recorder.terminate()


def record_disturbance(history_directory: Path, name: str, start_time: float) -> None:
    """Lists a load that has run since `start_time`. The checker refuses a history without any disturbance."""
    fault = {"name": name, "start": start_time, "end": time.monotonic(), "evidence": "the loads ran"}
    (history_directory / "faults.jsonl").write_text(json.dumps(fault) + "\n")


def check_history(history_directory: Path) -> bool:
    command = [*CHECKER_COMMAND, "--check", str(history_directory)]
    return subprocess.run(command, env=CHECKER_ENVIRONMENT).returncode == 0

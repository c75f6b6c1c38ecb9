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


def run_checker(*arguments, check=True):
    """Returns the completed process and the output directory, which the caller deletes if the test passes."""
    output_directory = Path(tempfile.mkdtemp(prefix="baton-faults-"))
    command = [sys.executable, "-m", "faults", *arguments, "--sync-latency", "--seed", 1, "--output", output_directory]
    return run_program(*command, check=check, env={**os.environ, "PYTHONPATH": REPOSITORY / "tests"}), output_directory


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_promises_hold_in_scenario(scenario):
    names = [name for names in parse_rounds(SCENARIOS[scenario]) for name in names]
    if any(FAULT_TYPES[name].needs_partitions for name in names) and (reason := find_missing_privilege()):
        pytest.skip(reason)

    result, output_directory = run_checker("--scenario", scenario, check=False)

    violations = [line for line in result.stdout.splitlines() if line.startswith("VIOLATION")]
    if result.returncode != 0 or "PASSED" not in result.stdout:
        pytest.fail(
            "\n".join([*violations, f"status={result.returncode}", result.stderr, result.stdout]), pytrace=False
        )
    shutil.rmtree(output_directory)


def test_checker_reports_a_rollback_of_every_disk():
    result, output_directory = run_checker("--faults", "roll_back_cluster", check=False)

    assert result.returncode == 1
    for rule in ("P1.lost_commit", "P2.two_computes", "P3.stale_read", "P3.reconnect_backward", "P5.wrong_outcome"):
        assert f"VIOLATION {rule}" in result.stdout
    shutil.rmtree(output_directory)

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
    command = [sys.executable, "-m", "faults", *arguments, "--seed", 1, "--output", output_directory]
    return run_program(*command, check=check, env={**os.environ, "PYTHONPATH": REPOSITORY / "tests"}), output_directory


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_promises_hold_in_scenario(scenario):
    names = [name for names in parse_rounds(SCENARIOS[scenario]) for name in names]
    if any(FAULT_TYPES[name].needs_partitions for name in names) and (reason := find_missing_privilege()):
        pytest.skip(reason)

    result, output_directory = run_checker("--scenario", scenario)

    assert "PASSED" in result.stdout
    shutil.rmtree(output_directory)


def test_subscriber_ends_with_the_tenants_content():
    result, output_directory = run_checker("--faults", "kill_keeper+kill_primary", "--subscriber")

    assert "PASSED" in result.stdout and result.stdout.count("The subscriber of") == 3
    shutil.rmtree(output_directory)


def test_checker_reports_a_rollback_of_every_disk():
    result, output_directory = run_checker("--faults", "roll_back_cluster", check=False)

    assert result.returncode == 1
    for rule in ("P1.lost_commit", "P2.two_computes", "P3.stale_read", "P3.reconnect_backward", "P5.wrong_outcome"):
        assert f"VIOLATION {rule}" in result.stdout
    shutil.rmtree(output_directory)

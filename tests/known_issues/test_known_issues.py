"""Runs the script of each open bug as an expected failure."""

import os
import re
from pathlib import Path

import pytest

from support.cluster import BATON, REPOSITORY, run_program
from support.known_issues import BugOccurred, mark_open_bug
from support.namespaces import needs_namespaces

DIRECTORY = Path(__file__).resolve().parent
SCRIPT_NAMES = sorted(path.name for path in DIRECTORY.iterdir() if path.is_file() and os.access(path, os.X_OK))
# Whether these show their bug depends on a race or on the machine's speed.
TIMING_DEPENDENT_NAMES = set((DIRECTORY / "timing-dependent.txt").read_text().split())
SCRIPT_TIMEOUT_SECONDS = 540
# On a busy machine, a script can miss its race or a timeout of its set-up.
MAX_ATTEMPTS = 3
# No port is shared with another script, and no process outlives its script.
ISOLATION_COMMAND = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c"]


@needs_namespaces
@pytest.mark.timeout(MAX_ATTEMPTS * SCRIPT_TIMEOUT_SECONDS)
@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=mark_open_bug(name in TIMING_DEPENDENT_NAMES)) for name in SCRIPT_NAMES]
)
def test_known_issue(name):
    environment = {**os.environ, "BATON": BATON, "PYTHONDONTWRITEBYTECODE": "1"}
    command = [*ISOLATION_COMMAND, 'ip link set lo up && "$0"; exit $?', DIRECTORY / name]
    for _ in range(MAX_ATTEMPTS):
        result = run_program(*command, check=False, timeout=SCRIPT_TIMEOUT_SECONDS, env=environment, errors="replace")
        if result.returncode == 1:
            raise BugOccurred(result.stdout)
        if result.returncode == 0 and name in TIMING_DEPENDENT_NAMES:
            break

    assert result.returncode == 0, f"status {result.returncode}\n{result.stdout}{result.stderr}"


def test_readme_lists_exactly_the_scripts():
    linked_names = set(re.findall(r"\(tests/known_issues/([a-z0-9-]+)\)", (REPOSITORY / "README.md").read_text()))
    assert linked_names == set(SCRIPT_NAMES) >= TIMING_DEPENDENT_NAMES

"""Simulates a power loss of keepers' machines."""

from pathlib import Path

import psutil

from support.processes import kill_trees


def list_marker_paths(keepers):
    paths = [entry.path for keeper in keepers for entry in psutil.Process(keeper["pid"]).open_files()]
    marker_paths = [Path(path) for path in paths if path.startswith("/dev/shm/baton-keeper-")]
    assert len(marker_paths) == len(keepers)
    return marker_paths


def cut_power(keepers, other_pids=()):
    """Kills the keepers at once, and empties their shared memory as a reboot does."""
    marker_paths = list_marker_paths(keepers)
    kill_trees([*(keeper["pid"] for keeper in keepers), *other_pids])
    for marker_path in marker_paths:
        marker_path.unlink()

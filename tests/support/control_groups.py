"""Delegates a control group to an agent, as a service manager does."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from support.waiting import wait_until


def find_delegating_group() -> Path | None:
    """Returns this process's control group if it can have children with the cpu controller."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    hierarchy = next((name for name in paths if "cpu" in name.split(",")), "")
    group = Path(f"/sys/fs/cgroup/{hierarchy}/{paths[hierarchy]}")
    if not os.access(group, os.W_OK):
        return None
    return group if hierarchy or "cpu" in (group / "cgroup.subtree_control").read_text().split() else None


@contextlib.contextmanager
def create_child_group(parent: Path) -> Iterator[Path]:
    group = parent / f"baton-test-{os.getpid()}"
    group.mkdir()
    try:
        yield group
    finally:
        for directory, _, _ in os.walk(group, topdown=False):
            wait_until(lambda: not Path(directory, "cgroup.procs").read_text(), f"{directory} to be empty")
            os.rmdir(directory)


def make_group_command_prefix(group: Path) -> list[str]:
    return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs")]

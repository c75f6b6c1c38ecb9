"""Limits the memory of process trees, page cache included, with control groups."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

import psutil

from bench.support.commands import wait_until


def get_own_memory_group() -> Path:
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    hierarchy = "memory" if "memory" in paths else ""
    return Path(f"/sys/fs/cgroup/{hierarchy}/{paths[hierarchy]}")


def list_process_tree(pid: int) -> list[psutil.Process]:
    return [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]


@contextlib.contextmanager
def limit_memory(parent_group: Path, pid: int, size_bytes: int) -> Iterator[None]:
    """Moves `pid` and its descendants into a new child of `parent_group`. They must exit before the context ends."""
    group = Path(tempfile.mkdtemp(prefix="baton-bench-", dir=parent_group))
    try:
        limit_paths = [*group.glob("memory.max"), *group.glob("memory.limit_in_bytes")]
        if not limit_paths:
            raise RuntimeError(f"the children of parent_group={parent_group} have no memory controller")
        limit_paths[0].write_text(str(size_bytes))
        for process in list_process_tree(pid):
            with contextlib.suppress(ProcessLookupError):
                (group / "cgroup.procs").write_text(str(process.pid))
        yield
    finally:
        wait_until(lambda: not (group / "cgroup.procs").read_text(), f"{group} to be empty")
        group.rmdir()

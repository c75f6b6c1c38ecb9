"""Limits the memory of PostgreSQL servers, and empties the kernel's page cache. Needs root."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

import psutil

from bench.support.commands import wait_until

CGROUP_ROOT = Path("/sys/fs/cgroup")


def get_huge_page_bytes(process_id: int) -> int:
    """Returns the size of the process's mappings of reserved huge pages, which no control group is charged for."""
    lines = Path(f"/proc/{process_id}/maps").read_text().splitlines()
    ranges = (line.split()[0].split("-") for line in lines if "anon_hugepage" in line)
    return sum(int(end, 16) - int(start, 16) for start, end in ranges)


def move_processes(process_ids: list[int], group: Path) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            (group / "cgroup.procs").write_text(str(process_id))


@contextlib.contextmanager
def limit_server_memory(postmaster_id: int, limit_bytes: int) -> Iterator[None]:
    """Limits a newly started server's shared memory, processes and page cache to `limit_bytes` in total."""
    # With cgroup v2, a group that has processes cannot have limited children.
    version_1_match = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    root = CGROUP_ROOT / "memory" / version_1_match[1] if version_1_match else CGROUP_ROOT
    postmaster = psutil.Process(postmaster_id)
    group = root / f"baton-benchmark-{postmaster.pid}"

    def try_empty_group() -> bool:
        process_ids = list(map(int, (group / "cgroup.procs").read_text().split()))
        move_processes(process_ids, root)
        return not process_ids

    group.mkdir()
    try:
        limit_path = group / ("memory.limit_in_bytes" if version_1_match else "memory.max")
        limit_path.write_text(str(limit_bytes - get_huge_page_bytes(postmaster.pid)))
        move_processes([postmaster.pid], group)
        move_processes([child.pid for child in postmaster.children(recursive=True)], group)
        yield
    finally:
        wait_until(try_empty_group, f"{group} to be empty")
        group.rmdir()


def evict_files(directory: Path) -> None:
    """Removes the files below `directory` from the kernel's page cache."""
    os.sync()
    for parent, _, names in os.walk(directory):
        for path in filter(Path.is_file, (Path(parent, name) for name in names)):
            with contextlib.suppress(OSError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

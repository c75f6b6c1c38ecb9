"""A busy compute moves its memory to transparent huge pages, and an idle one does not."""

from pathlib import Path

import pytest

from support.waiting import wait_until

SHARED_MEMORY_POLICY_PATH = Path("/sys/kernel/mm/transparent_hugepage/shmem_enabled")


def read_huge_shared_memory_mib(pid):
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("ShmemPmdMapped:")) // 1024


@pytest.mark.skipif(
    not SHARED_MEMORY_POLICY_PATH.exists() or "[never]" not in SHARED_MEMORY_POLICY_PATH.read_text(),
    reason="the kernel has no transparent huge pages, forbids them or always uses them",
)
def test_used_buffers_move_to_huge_pages_and_keep_their_content(new_cluster):
    cluster = new_cluster
    cluster.start()
    cluster.create_tenant("busy", settings={"shared_buffers": "512MB"})
    with cluster.connect("busy") as connection:
        pid = connection.execute("SELECT pg_backend_pid()").fetchone()[0]
        assert read_huge_shared_memory_mib(pid) == 0
        connection.execute("CREATE TABLE wide (id int, payload text STORAGE PLAIN) WITH (fillfactor = 10)")
        connection.execute("INSERT INTO wide SELECT id, repeat('x', 800) FROM generate_series(1, 20000) AS id")

        def has_huge_pages():
            assert connection.execute("SELECT sum(id) FROM wide").fetchone() == (20000 * 20001 // 2,)
            return read_huge_shared_memory_mib(pid) >= 64

        wait_until(has_huge_pages, "the backend maps huge pages")
        assert read_huge_shared_memory_mib(pid) < 400

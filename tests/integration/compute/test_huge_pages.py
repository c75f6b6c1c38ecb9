"""A busy compute moves its memory to transparent huge pages, and an idle one does not."""

import contextlib
from pathlib import Path

import psutil
import pytest

from support.computes import pin_backend
from support.waiting import wait_until

SHARED_MEMORY_POLICY_PATH = Path("/sys/kernel/mm/transparent_hugepage/shmem_enabled")


def read_huge_shared_memory_mib(pid):
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("ShmemPmdMapped:")) // 1024


pytestmark = pytest.mark.skipif(
    not SHARED_MEMORY_POLICY_PATH.exists() or "[never]" not in SHARED_MEMORY_POLICY_PATH.read_text(),
    reason="the kernel has no transparent huge pages, forbids them or always uses them",
)


def test_used_buffers_move_to_huge_pages_and_keep_their_content(new_cluster):
    cluster = new_cluster
    cluster.start()
    cluster.create_tenant("busy", settings={"shared_buffers": "512MB"})
    with cluster.connect("busy") as connection:
        pid = pin_backend(cluster, connection, "busy")
        assert read_huge_shared_memory_mib(pid) == 0
        connection.execute("CREATE TABLE wide (id int, payload text STORAGE PLAIN) WITH (fillfactor = 10)")
        connection.execute("INSERT INTO wide SELECT id, repeat('x', 800) FROM generate_series(1, 20000) AS id")

        def has_huge_pages():
            assert connection.execute("SELECT sum(id) FROM wide").fetchone() == (20000 * 20001 // 2,)
            return read_huge_shared_memory_mib(pid) >= 64

        wait_until(has_huge_pages, "the backend maps huge pages")
        assert read_huge_shared_memory_mib(pid) < 400


def test_spare_allocates_its_buffers_and_then_serves(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"agent.spare_wal_rate": "1kB"})
    cluster.create_tenant("busy", settings={"shared_buffers": "256MB"})
    tenant = cluster.wait_for_primary("busy")
    agent = psutil.Process(cluster.get_node(tenant["primary"]["agent"])["pid"])

    def find_allocated_spare():
        cluster.query("SELECT pg_logical_emit_message(true, 'load', repeat('x', 10000))", name="busy", admin=True)
        for process in agent.children():
            with contextlib.suppress(OSError, StopIteration, psutil.NoSuchProcess):
                if tenant["timeline"] in process.cwd() and read_huge_shared_memory_mib(process.pid) >= 256:
                    return process.pid
        return None

    cluster.query("CREATE TABLE item AS SELECT 7 AS id", name="busy")
    spare_pid = wait_until(find_allocated_spare, "the spare's allocation")
    cluster.kill_primary("busy")

    assert cluster.wait_for_primary("busy", above_term=tenant["term"])["primary"]["pid"] == spare_pid
    assert cluster.query("SELECT id FROM item", name="busy") == [(7,)]

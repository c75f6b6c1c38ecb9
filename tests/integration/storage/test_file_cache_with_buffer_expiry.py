"""A page that a backend evicts while its buffer expires has one version in the file cache."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

from support.storage import get_value

PARTITION_COUNT = 30
PARTITION_PAGE_COUNT = 512
# Almost fills shared_buffers.
BURST_PARTITION_COUNT = 11
READER_COUNT = 4
SETTINGS = {
    "shared_buffers": "48MB",
    "baton.file_cache_size": "96MB",
    "baton.working_set_window": "1s",
    "baton.working_set_wait_percent": 1000000,
    "max_parallel_workers_per_gather": 0,
    "jit": "off",
    "autovacuum": "off",
}


def test_replica_reads_current_rows_after_reads_that_overlap_an_expiry(shared_cluster):
    cluster, name = shared_cluster, "overlapping"
    cluster.create_tenant(name, "--replicas=1", "--memory=32MB..1GB", settings=SETTINGS)
    cluster.query("CREATE EXTENSION pg_buffercache", name=name, admin=True)
    generator = random.Random(1)
    with contextlib.ExitStack() as stack:
        primary = stack.enter_context(cluster.connect(name))
        monitor = stack.enter_context(cluster.connect(name, replica=True, admin=True))
        readers = [stack.enter_context(cluster.connect(name, replica=True)) for _ in range(READER_COUNT)]
        pool = stack.enter_context(ThreadPoolExecutor(READER_COUNT))
        for index in range(PARTITION_COUNT):
            rows = f"SELECT 0 AS version, repeat('x', 500) FROM generate_series(1, {PARTITION_PAGE_COUNT})"
            primary.execute(f"CREATE TABLE item_{index} WITH (fillfactor = 10) AS {rows}")

        def read_versions(indexes):
            def read_share(reader_index):
                queries = [
                    f"SELECT DISTINCT version FROM item_{index}" for index in indexes[reader_index::READER_COUNT]
                ]
                return readers[reader_index].execute(" UNION ALL ".join(queries)).fetchall()

            return {version for rows in pool.map(read_share, range(READER_COUNT)) for (version,) in rows}

        def count_unused_buffers():
            return get_value(monitor, "SELECT buffers_unused FROM pg_buffercache_summary()")

        for version in range(1, 13):
            primary.execute(
                "; ".join(f"UPDATE item_{index} SET version = {version}" for index in range(PARTITION_COUNT))
            )
            monitor.execute("SELECT baton.wait_for_lsn(%s)", [get_value(primary, "SELECT baton.get_session_lsn()")])
            indexes = generator.sample(range(PARTITION_COUNT), 2 * BURST_PARTITION_COUNT)
            # Equal usage counts make all buffers expire in the same pass.
            for _ in range(8):
                assert read_versions(indexes[0::2]) == {version}
            unused_count, deadline = count_unused_buffers(), time.monotonic() + 2
            while count_unused_buffers() < unused_count + 600 and time.monotonic() < deadline:
                time.sleep(0.003)
            assert read_versions(indexes[1::2]) == {version}

"""Computes whose memory follows their working set."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from support.monitoring import get_http_addresses, list_metric_values
from support.waiting import wait_until

MIB = 1 << 20
ROW_COUNT = 100_000
CLIENT_COUNT = 4


def create_tenant(cluster, name, *flags):
    cluster.create_tenant(name, "--memory=32MB..512MB", *flags, settings={"baton.working_set_window": "1s"})


def create_table(connection, table, row_count=ROW_COUNT):
    persistence = "UNLOGGED" if table == "scratch" else ""
    columns = "id serial PRIMARY KEY, version int DEFAULT 0, payload text DEFAULT repeat('x', 900)"
    connection.execute(f"CREATE {persistence} TABLE {table} ({columns})")
    connection.execute(f"INSERT INTO {table} SELECT FROM generate_series(1, {row_count})")


def measure_memory_bytes(postmaster):
    """Returns the kernel's figure for all of a compute's processes."""
    processes = [postmaster, *postmaster.children()]
    try:
        return sum(process.memory_full_info().pss for process in processes)
    except psutil.NoSuchProcess:
        return measure_memory_bytes(postmaster)


def test_memory_grows_and_shrinks_without_ending_a_session(shared_cluster):
    create_tenant(shared_cluster, "elastic")
    shared_cluster.run("tenant", "set", "elastic", "baton.working_set_window=20s")
    tenant = shared_cluster.get_tenant("elastic")
    postmaster = psutil.Process(tenant["primary"]["pid"])
    addresses = [get_http_addresses(shared_cluster)[tenant["primary"]["agent"]]]

    def get_reported_bytes():
        return sum(list_metric_values(addresses, "baton_compute_memory_bytes", '"elastic"'))

    with shared_cluster.connect("elastic") as connection:
        connection.execute("CREATE TEMPORARY TABLE pinned AS SELECT 42")
        initial_bytes = wait_until(get_reported_bytes, "the first report")
        create_table(connection, "item")
        wait_until(lambda: get_reported_bytes() > initial_bytes + 80 * MIB, "the reported growth")
        peak_bytes, reported_peak_bytes = measure_memory_bytes(postmaster), get_reported_bytes()
        shared_cluster.run("tenant", "set", "elastic", "baton.working_set_window=1s")
        with connection.transaction():
            wait_until(lambda: measure_memory_bytes(postmaster) < peak_bytes - 60 * MIB, "the release of memory")
            wait_until(lambda: get_reported_bytes() < reported_peak_bytes - 30 * MIB, "the reported release")
            assert connection.execute("SELECT count(payload) FROM item, pinned").fetchone() == (ROW_COUNT,)
    assert shared_cluster.get_tenant("elastic")["term"] == tenant["term"]

    shared_cluster.run("tenant", "set", "elastic", "--memory=512MB")
    assert shared_cluster.query("SHOW baton.min_buffers", name="elastic") == [("0",)]


def test_expiry_of_pages_under_load_changes_no_result(shared_cluster):
    create_tenant(shared_cluster, "expiring", "--replicas=1")
    row_counts = {"item": ROW_COUNT, "scratch": ROW_COUNT // 4}
    with shared_cluster.connect("expiring") as connection:
        for table, row_count in row_counts.items():
            create_table(connection, table, row_count)
    deadline = time.monotonic() + 10

    def update_rows(client_index):
        """Each page is used about once per window, so that uses race with expiries."""
        generator, versions = random.Random(client_index), {}
        with shared_cluster.connect("expiring") as connection:
            while time.monotonic() < deadline:
                [table] = generator.choices(list(row_counts), row_counts.values())
                row_id = generator.randrange(1 + client_index, row_counts[table], 2 * CLIENT_COUNT)
                versions[table, row_id] = versions.get((table, row_id), 0) + 1
                statement = f"UPDATE {table} SET version = version + 1 WHERE id = %s RETURNING version"
                assert connection.execute(statement, [row_id]).fetchall() == [(versions[table, row_id],)]
        return versions.items()

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        versions = [entry for entries in pool.map(update_rows, range(CLIENT_COUNT)) for entry in entries]
    for table, replica in (("item", False), ("scratch", False), ("item", True)):
        expected_sum = sum(version for (name, _), version in versions if name == table)
        rows = shared_cluster.query(f"SELECT count(*), sum(version) FROM {table}", name="expiring", replica=replica)
        assert rows == [(row_counts[table], expected_sum)]
    # All pages fit into shared_buffers, so each read follows an expiry.
    read_query = "SELECT sum(heap_blks_read) FROM pg_statio_user_tables"
    wait_until(lambda: shared_cluster.query(read_query, name="expiring")[0][0] > 1000, "the statistics of the reads")

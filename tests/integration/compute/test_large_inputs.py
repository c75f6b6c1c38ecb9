"""Large values, transactions, catalogs and connection counts survive a swap, with bounded memory on every node.

BATON_TEST_FULL_SIZE=1 selects a 500 MB value, a 5 GB transaction, 10,000 tables and 1,000 connections. The
transaction then needs about 25 GB of disk. `pytest -s` prints each node's peak memory.
"""

import contextlib
import hashlib
import os
import re
import resource
import time
from pathlib import Path

import psycopg

IS_FULL_SIZE = os.environ.get("BATON_TEST_FULL_SIZE") == "1"
VALUE_MEGABYTES = 500 if IS_FULL_SIZE else 50
TRANSACTION_MEGABYTES = int(os.environ.get("BATON_TEST_TRANSACTION_MEGABYTES", 5000 if IS_FULL_SIZE else 150))
TABLE_COUNT = 10_000 if IS_FULL_SIZE else 1_000
CONNECTION_COUNT = 1_000 if IS_FULL_SIZE else 200
# The proxy holds no message, so its limit is below the full-size value.
MEMORY_LIMIT_MEGABYTES = {"proxy": 100, "agent": 100, "keeper": 500, "pageserver": 1000}


def check_peak_memory(cluster):
    for node in cluster.get_status()["nodes"]:
        status = Path(f"/proc/{node['pid']}/status").read_text()
        peak_megabytes = int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) // 1000
        print(f"{node['id']}: {peak_megabytes} MB")
        if node["role"] in MEMORY_LIMIT_MEGABYTES and os.environ.get("BATON_PRESET", "release") == "release":
            assert peak_megabytes < MEMORY_LIMIT_MEGABYTES[node["role"]], node["id"]


def replace_primary(cluster):
    term = cluster.kill_primary()
    start_time = time.monotonic()
    cluster.wait_for_primary(above_term=term)
    cluster.query("CREATE TABLE after_swap ()")
    print(f"writes resumed after {time.monotonic() - start_time:.2f} s")


def test_large_value(cluster):
    value = os.urandom(1000) * (VALUE_MEGABYTES * 1000)
    cluster.query("CREATE TABLE documents (content bytea STORAGE EXTERNAL)")
    cluster.query("INSERT INTO documents VALUES (%b)", (value,))

    replace_primary(cluster)

    with cluster.connect() as connection:
        stored = connection.execute("TABLE documents", binary=True).fetchone()[0]
    assert hashlib.sha256(stored).digest() == hashlib.sha256(value).digest()
    check_peak_memory(cluster)


def test_large_transaction(cluster):
    row_count = TRANSACTION_MEGABYTES * 1000
    cluster.query("CREATE TABLE events (id int PRIMARY KEY, payload text)")
    cluster.query(
        "INSERT INTO events SELECT id, repeat(md5(id::text), 28) FROM generate_series(1, %s) id", (row_count,)
    )

    replace_primary(cluster)

    assert cluster.query("SELECT count(*) FROM events WHERE payload = repeat(md5(id::text), 28)") == [(row_count,)]
    check_peak_memory(cluster)


def test_many_tables(cluster):
    with cluster.connect() as connection:
        for index in range(TABLE_COUNT):
            # The init forks of unlogged tables are part of every start-up archive.
            persistence = "UNLOGGED" if index % 10 == 0 else ""
            connection.execute(
                f"CREATE {persistence} TABLE table{index} (id int PRIMARY KEY, note text);"
                f"INSERT INTO table{index} VALUES ({index})"
            )

    replace_primary(cluster)

    with cluster.connect() as connection:
        for index in range(TABLE_COUNT):
            expected = [] if index % 10 == 0 else [(index,)]
            assert connection.execute(f"SELECT id FROM table{index} WHERE id = {index}").fetchall() == expected
    check_peak_memory(cluster)


def test_many_connections(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.create_tenant("crowded", settings={"max_connections": CONNECTION_COUNT + 20, "shared_buffers": "128MB"})
    url = cluster.get_url("crowded")
    cluster.query("CREATE TABLE visits (id int PRIMARY KEY)", name="crowded")
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(psycopg.connect(url)) for _ in range(CONNECTION_COUNT)]
        for index, connection in enumerate(connections):
            connection.execute("INSERT INTO visits VALUES (%s)", (index,))

    cluster.swap("crowded")

    assert cluster.query("SELECT count(*) FROM visits", name="crowded") == [(CONNECTION_COUNT,)]
    check_peak_memory(cluster)

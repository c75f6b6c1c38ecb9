"""An object storage outage that fills the keepers' disks, while one keeper is rebuilt."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from psycopg import errors

from support.page_store import repeat_in_background
from support.storage import get_value
from support.waiting import wait_until

TENANT_NAMES = ("main", "second", "third")
ROWS_PER_INSERT = 1000
COUNT_ROWS = "SELECT count(*) FROM filler"


def try_insert(connection):
    try:
        connection.execute(f"INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, {ROWS_PER_INSERT})")
        return True
    except errors.DiskFull:
        return False


def insert_until_rejected(connection):
    """Returns the number of committed rows."""
    return ROWS_PER_INSERT * next(index for index in range(200) if not try_insert(connection))


def test_reads_continue_and_no_commit_is_lost_while_the_journals_fill_and_drain(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"keeper.disk_quota": "128MB"})
    for name in TENANT_NAMES[1:]:
        cluster.create_tenant(name)
    for name in TENANT_NAMES:
        cluster.query("CREATE TABLE filler (payload text) WITH (autovacuum_enabled = off)", name=name)
    read_counts = {name: [0] for name in TENANT_NAMES}
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        writers = {name: stack.enter_context(cluster.connect(name)) for name in TENANT_NAMES}
        readers = {name: stack.enter_context(cluster.connect(name)) for name in TENANT_NAMES}

        def read_tenants():
            for name, reader in readers.items():
                read_counts[name].append(get_value(reader, COUNT_ROWS))

        cluster.run("blob", "fault", "--outage")
        with repeat_in_background(read_tenants):
            cluster.kill_node("keeper-3", wipe=True)
            results = executor.map(insert_until_rejected, writers.values())
            cluster.start_node("keeper-3")
            row_counts = dict(zip(TENANT_NAMES, results))
        assert all(counts == sorted(counts) for counts in read_counts.values())

        cluster.wait_for_primary(above_term=cluster.kill_primary())
        assert {name: get_value(reader, COUNT_ROWS) for name, reader in readers.items()} == row_counts
        cluster.run("blob", "fault", "--clear")
        cluster.wait_until_up("keeper-3")
        for writer in writers.values():
            wait_until(lambda: try_insert(writer), "an accepted write")

    cluster.kill_node("keeper-1", wipe=True)
    cluster.wait_for_primary(above_term=cluster.kill_primary())
    for name, row_count in row_counts.items():
        assert cluster.query(COUNT_ROWS, name=name) == [(row_count + ROWS_PER_INSERT,)]

"""The open bugs of replication slots."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.known_issues import expect_bug, mark_open_bug
from support.pgbench_tables import execute_on
from support.slots import create_slot


@mark_open_bug()
def test_catalog_can_be_rewritten_behind_an_inactive_slot(cluster):
    cluster.create_tenant("depot", settings={"wal_level": "logical", "shared_buffers": "128MB"})
    columns = ", ".join(f"value_{index} int" for index in range(1000))
    with cluster.connect("depot", admin=True) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
        for index in range(100):
            connection.execute(f"CREATE TABLE item_{index} ({columns})")
        connection.execute("VACUUM FULL pg_attribute")
        # Each rewrite adds 3.6 MB of mappings.
        with expect_bug():
            for _ in range(11):
                connection.execute("VACUUM FULL pg_attribute")


@mark_open_bug(is_timing_dependent=True)
def test_slot_is_free_once_its_reader_was_disconnected_without_a_quorum(new_cluster):
    cluster, keeper_ids = new_cluster, ("keeper-1", "keeper-2")
    cluster.start()
    url, query = create_slot(cluster, "depot"), "SELECT FROM pg_logical_slot_get_changes('feed', NULL, NULL)"
    with contextlib.closing(psycopg.connect(url, autocommit=True)) as first_reader:
        first_reader.execute("INSERT INTO parcel VALUES (1)")
        for keeper_id in keeper_ids:
            cluster.kill_node(keeper_id)
        with contextlib.suppress(psycopg.OperationalError):
            first_reader.execute(query)
    with ThreadPoolExecutor(1) as executor:
        next_read = executor.submit(execute_on, url, query)
        for keeper_id in keeper_ids:
            cluster.start_node(keeper_id)
    with expect_bug():
        assert not isinstance(next_read.exception(), psycopg.errors.ObjectInUse)

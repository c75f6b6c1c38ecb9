"""pg_logical_slot_get_changes loses no change in a swap, and repeats none that it delivered before a planned one."""

import contextlib
import os
import select

import psycopg
import pytest

from support.computes import crash_primary
from support.libpq_requests import start_sleeping_query
from support.pgbench_tables import execute_on
from support.processes import freeze_tree, resume_processes
from support.slots import create_slot
from support.waiting import wait_until
from support.wire import encode_message

GET_CHANGES = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table%'"


def insert_row(url, row_id):
    """Returns the row's change. The checkpoint lets the slot's restart position advance, which saves the slot."""
    execute_on(url, f"INSERT INTO parcel VALUES ({row_id})")
    execute_on(url, "CHECKPOINT")
    return [(f"table public.parcel: INSERT: id[integer]:{row_id}",)]


@pytest.mark.parametrize("fault", ["crash", "swap"])
def test_next_term_returns_the_changes_of_an_interrupted_call(shared_cluster, fault):
    url = create_slot(shared_cluster, fault)
    assert insert_row(url, 1) == execute_on(url, GET_CHANGES)
    expected_changes = insert_row(url, 2)
    with contextlib.closing(psycopg.connect(url, autocommit=True)) as reader:
        reader.pgconn.send_query(f"{GET_CHANGES} AND pg_sleep(600 + length(data)) IS NOT NULL".encode())
        wait_until(lambda: execute_on(url, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the read")
        execute_on(url, "CHECKPOINT")
        crash_primary(shared_cluster, fault) if fault == "crash" else shared_cluster.swap(fault)

    assert execute_on(url, GET_CHANGES) == expected_changes


@pytest.mark.parametrize("fault", ["crash", "swap"])
def test_next_term_returns_the_changes_of_all_calls_of_an_interrupted_request(shared_cluster, fault):
    name = f"{fault}_of_calls"
    url = create_slot(shared_cluster, name)
    expected_changes = insert_row(url, 1) + insert_row(url, 2)
    first_call = GET_CHANGES.replace("NULL, NULL", "NULL, 1")
    with contextlib.closing(psycopg.connect(url, autocommit=True)) as reader:
        reader.pgconn.send_query(f"BEGIN; {first_call}; COMMIT; {first_call}; COMMIT; SELECT pg_sleep(600)".encode())
        wait_until(lambda: execute_on(url, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the reads")
        execute_on(url, GET_CHANGES)
        execute_on(url, "CHECKPOINT")
        crash_primary(shared_cluster, name) if fault == "crash" else shared_cluster.swap(name)

    assert execute_on(url, GET_CHANGES) == expected_changes


def test_procedure_that_commits_its_reads_lets_the_slot_release_wal(shared_cluster):
    url = create_slot(shared_cluster, "procedure")
    ((start_lsn,),) = execute_on(url, "SELECT pg_current_wal_lsn()")
    execute_on(
        url,
        f"""DO $$ BEGIN FOR row_id IN 1..6 LOOP
                INSERT INTO parcel VALUES (row_id); COMMIT;
                PERFORM pg_log_standby_snapshot(); PERFORM pg_logical_emit_message(true, 'flush', ''); COMMIT;
                PERFORM FROM ({GET_CHANGES}) AS changes; COMMIT;
            END LOOP; END $$""",
    )

    assert execute_on(url, f"SELECT restart_lsn > '{start_lsn}' FROM pg_replication_slots") == [(True,)]


def test_planned_swap_repeats_no_delivered_change_and_the_slot_releases_wal(shared_cluster):
    url = create_slot(shared_cluster, "delivered")
    ((start_lsn,),) = execute_on(url, "SELECT pg_current_wal_lsn()")
    for row_id in range(6):
        assert insert_row(url, row_id) == execute_on(url, GET_CHANGES)
    shared_cluster.swap("delivered")

    assert execute_on(url, GET_CHANGES) == []
    assert execute_on(url, f"SELECT restart_lsn > '{start_lsn}' FROM pg_replication_slots") == [(True,)]


def test_next_term_returns_the_changes_of_a_slot_that_its_reader_has_created_again(shared_cluster):
    url = create_slot(shared_cluster, "recreated")
    with contextlib.closing(psycopg.connect(url, autocommit=True)) as reader:
        reader.execute(f"BEGIN; {GET_CHANGES}; SELECT pg_drop_replication_slot('feed')")
        reader.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
        expected_changes = insert_row(url, 1)
        assert reader.execute(GET_CHANGES).fetchall() == expected_changes
        assert reader.execute(GET_CHANGES).fetchall() == []
        execute_on(url, "CHECKPOINT")
        crash_primary(shared_cluster, "recreated")

    assert execute_on(url, GET_CHANGES) == expected_changes


def test_sessions_that_have_read_slots_survive_a_planned_swap(shared_cluster):
    url = create_slot(shared_cluster, "readers")
    execute_on(url, "CREATE PUBLICATION feed FOR ALL TABLES")
    execute_on(url, "SELECT pg_create_logical_replication_slot('binary_feed', 'pgoutput')")
    count_inserts = """
        SELECT count(*) FROM pg_logical_slot_get_binary_changes(
            'binary_feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed')
        WHERE get_byte(data, 0) = ascii('I')"""
    with psycopg.connect(url, autocommit=True) as text_reader, psycopg.connect(url, autocommit=True) as binary_reader:
        for row_id in (1, 2):
            if row_id == 2:
                shared_cluster.swap("readers")
            expected_changes = insert_row(url, row_id)
            assert text_reader.execute(GET_CHANGES).fetchall() == expected_changes
            assert binary_reader.execute(count_inserts).fetchall() == [(1,)]


def start_unfinished_read(url, *requests):
    """Sends `requests` and then a read that never ends, all at once. Returns the connection."""
    reader = psycopg.connect(url, autocommit=True, sslmode="disable")
    requests += (f"{GET_CHANGES} AND pg_sleep(600 + length(data)) IS NOT NULL",)
    os.write(reader.pgconn.socket, b"".join(encode_message(b"Q", request.encode() + b"\0") for request in requests))
    wait_until(lambda: execute_on(url, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the read")
    return reader


def test_same_term_returns_the_changes_whose_reply_a_keeper_outage_has_withheld(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"proxy.wait_limit": "3s"})
    url = create_slot(cluster, "outage")
    expected_changes = insert_row(url, 1)
    keeper_pids = [node["pid"] for node in cluster.list_nodes("keeper")[:2]]
    with contextlib.closing(start_unfinished_read(url)) as reader:
        frozen_processes = [process for pid in keeper_pids for process in freeze_tree(pid)]
        try:
            assert select.select([reader.pgconn.socket], [], [], 60)[0]
            assert b"08007" in os.read(reader.pgconn.socket, 4096)
        finally:
            resume_processes(frozen_processes)

    assert wait_until(lambda: try_get_changes(url), "the repeated result", 30) == expected_changes


def test_same_term_returns_the_changes_of_pipelined_reads_after_the_loss_of_their_link(cluster):
    url = create_slot(cluster, "link")
    expected_changes = insert_row(url, 1) + insert_row(url, 2)
    with contextlib.closing(start_unfinished_read(url, GET_CHANGES.replace("NULL, NULL", "NULL, 1"))):
        cluster.kill_node("proxy-1")
    cluster.start_node("proxy-1")

    assert wait_until(lambda: try_get_changes(url), "the repeated results", 30) == expected_changes
    assert execute_on(url, GET_CHANGES) == []


def test_disconnect_during_a_later_request_repeats_no_change(shared_cluster):
    url = create_slot(shared_cluster, "disconnect")
    with contextlib.closing(psycopg.connect(url, autocommit=True)) as reader:
        assert insert_row(url, 1) == reader.execute(GET_CHANGES).fetchall()
        start_sleeping_query(shared_cluster, reader, name="disconnect", admin=True)

    assert insert_row(url, 2) == execute_on(url, GET_CHANGES)


def test_next_call_returns_the_changes_of_a_client_that_terminated_before_the_reply(shared_cluster):
    url = create_slot(shared_cluster, "terminate")
    expected_changes = insert_row(url, 1)
    with psycopg.connect(url, autocommit=True, sslmode="disable", application_name="reader") as reader:
        os.write(reader.pgconn.socket, encode_message(b"Q", GET_CHANGES.encode() + b"\0") + encode_message(b"X", b""))
        while select.select([reader.pgconn.socket], [], [], 60)[0] and os.read(reader.pgconn.socket, 4096):
            pass
    list_readers = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'reader'"
    wait_until(lambda: not execute_on(url, list_readers), "the end of the session")

    assert execute_on(url, GET_CHANGES) == expected_changes
    assert execute_on(url, GET_CHANGES) == []


def try_get_changes(url):
    with contextlib.suppress(psycopg.OperationalError):
        return execute_on(url, GET_CHANGES)

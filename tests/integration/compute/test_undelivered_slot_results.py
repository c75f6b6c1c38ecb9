"""Every later reader of a slot gets a result of pg_logical_slot_get_changes that has not reached its client."""

import contextlib
import os
import select

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from support.cluster import run_program
from support.computes import crash_primary, wait_for_event
from support.pgbench_tables import execute_on
from support.processes import freeze_tree
from support.slots import create_slot
from support.waiting import wait_until
from support.wire import encode_message

GET_CHANGES = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table%'"
LIST_READER_STATES = "SELECT state FROM pg_stat_activity WHERE application_name = 'reader'"


def insert_row(url, row_id):
    """Returns the row's change. The checkpoint lets the slot's restart position advance."""
    execute_on(url, f"INSERT INTO parcel VALUES ({row_id})")
    execute_on(url, "CHECKPOINT")
    return f"table public.parcel: INSERT: id[integer]:{row_id}"


def get_changes(url, slot_name="feed"):
    return [change for (change,) in execute_on(url, GET_CHANGES.replace("feed", slot_name))]


def get_changes_of_copy(url):
    execute_on(url, "SELECT pg_copy_logical_replication_slot('feed', 'copy')")
    return get_changes(url, "copy")


def stream_changes(url):
    ((end_lsn,),) = execute_on(url, "SELECT pg_logical_emit_message(false, 'end', '', true)")
    result = run_program("pg_recvlogical", "-d", url, "-S", "feed", "--start", "-n", "-E", end_lsn, "-f", "-")
    return [line for line in result.stdout.splitlines() if line.startswith("table")]


@pytest.mark.parametrize("read_changes", [stream_changes, get_changes_of_copy])
def test_lost_result_is_returned_to_another_kind_of_reader(shared_cluster, read_changes):
    url = create_slot(shared_cluster, read_changes.__name__)
    assert [insert_row(url, 1)] == get_changes(url)
    lost_change = insert_row(url, 2)
    with psycopg.connect(url, autocommit=True, sslmode="disable", application_name="reader") as reader:
        os.write(reader.pgconn.socket, encode_message(b"Q", GET_CHANGES.encode() + b"\0") + encode_message(b"X", b""))
        while select.select([reader.pgconn.socket], [], [], 60)[0] and os.read(reader.pgconn.socket, 4096):
            pass
    wait_until(lambda: not execute_on(url, LIST_READER_STATES), "the end of the session")

    assert [lost_change, insert_row(url, 3)] == read_changes(url)


def test_copy_starts_before_the_read_of_an_open_transaction(shared_cluster):
    url = create_slot(shared_cluster, "copied")
    assert [insert_row(url, 1)] == get_changes(url)
    with psycopg.connect(url) as reader:
        pending_change = insert_row(url, 2)
        assert reader.execute(GET_CHANGES).fetchall() == [(pending_change,)]
        execute_on(url, "SELECT pg_copy_logical_replication_slot('feed', 'copy')")
        with pytest.raises(psycopg.errors.DivisionByZero):
            reader.execute("SELECT 1 / 0")
    crash_primary(shared_cluster, "copied")

    assert get_changes(url, "copy") == get_changes(url) == [pending_change]


def test_copy_starts_after_the_read_of_its_own_transaction(shared_cluster):
    url = create_slot(shared_cluster, "own")
    insert_row(url, 1)
    execute_on(url, f"{GET_CHANGES}; SELECT pg_copy_logical_replication_slot('feed', 'copy')")

    assert [insert_row(url, 2)] == get_changes(url, "copy")


def test_idle_reader_with_a_delivered_result_lets_the_slot_release_wal(shared_cluster):
    def read_next_change():
        assert [insert_row(url, 2)] == get_changes(url)
        return execute_on(url, f"SELECT 1 FROM pg_replication_slots WHERE restart_lsn > '{delivered_lsn}'")

    url = create_slot(shared_cluster, "idle")
    with psycopg.connect(url, autocommit=True) as reader:
        assert [(insert_row(url, 1),)] == reader.execute(GET_CHANGES).fetchall()
        with reader.transaction():
            reader.execute(GET_CHANGES)
        with pytest.raises(psycopg.errors.DivisionByZero):
            reader.execute(f"{GET_CHANGES}; SELECT 1 / 0")
        ((delivered_lsn,),) = execute_on(url, "SELECT pg_current_wal_lsn()")
        wait_until(read_next_change, f"a restart_lsn after {delivered_lsn}")


@contextlib.contextmanager
def withhold_result(cluster, last_statement):
    """Finishes a read whose proxy is frozen, and kills that at the exit. Yields another proxy's URL and the change."""
    cluster.start("--proxies=2")
    tenant_url = create_slot(cluster, "depot")
    first_port, second_port = sorted(map(int, str(conninfo_to_dict(tenant_url)["port"]).split(",")))
    url = make_conninfo(tenant_url, host=cluster.host, port=first_port)
    lost_change = insert_row(url, 1)
    with (
        psycopg.connect(url, autocommit=True) as lock_holder,
        contextlib.closing(psycopg.connect(url, port=second_port, application_name="reader")) as reader,
    ):
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        reader.pgconn.send_query(f"SELECT pg_advisory_xact_lock(1); {GET_CHANGES}; {last_statement}".encode())
        wait_for_event(lock_holder, reader, "advisory")
        freeze_tree(cluster.get_node("proxy-2")["pid"])
        lock_holder.execute("SELECT pg_advisory_unlock(1)")
        wait_until(lambda: execute_on(url, LIST_READER_STATES) != [("active",)], "the end of the request")
        yield url, lost_change
        cluster.kill_node("proxy-2")
    wait_until(lambda: not execute_on(url, LIST_READER_STATES), "the end of the session")
    wait_until(lambda: execute_on(url, "SELECT 1 FROM pg_replication_slots WHERE NOT active"), "an inactive slot")


@pytest.mark.parametrize(
    "read_changes, last_statement",
    [(get_changes, "SELECT"), (get_changes, "SELECT 1 / 0"), (stream_changes, "SELECT")],
)
def test_overlapping_reader_confirms_no_result_that_a_proxy_has_not_sent(new_cluster, read_changes, last_statement):
    with withhold_result(new_cluster, last_statement) as (url, lost_change):
        later_change = insert_row(url, 2)
        changes = read_changes(url)

    assert set(changes + get_changes(url)) == {lost_change, later_change}


def test_planned_swap_confirms_no_result_that_a_proxy_has_not_sent(new_cluster):
    with withhold_result(new_cluster, "SELECT") as (url, lost_change):
        new_cluster.swap("depot")

    assert get_changes(url) == [lost_change]

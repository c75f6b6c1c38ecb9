"""Names and ids that PostgreSQL derives from the backend are those of the session."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.computes import crash_primary
from support.pgbench_tables import execute_on
from support.protocol_client import ProtocolClient
from support.waiting import wait_until


@pytest.fixture
def connect(shared_cluster):
    url = shared_cluster.get_url(admin=True)
    with contextlib.ExitStack() as clients:
        yield lambda: clients.enter_context(contextlib.closing(ProtocolClient(url)))


def test_unnamed_cursors_are_numbered_per_session(connect):
    sessions = [connect() for _ in range(3)]
    sessions[0].query(
        """CREATE FUNCTION open_cursor() RETURNS refcursor LANGUAGE plpgsql
        AS 'DECLARE items refcursor; BEGIN OPEN items FOR SELECT 1; RETURN items; END'"""
    )
    for number in (1, 2, 3):
        for session in sessions:
            assert session.query("SELECT open_cursor()") == [(f"<unnamed portal {number}>",)]
        connect().query("BEGIN")


def test_pgrowlocks_reports_the_process_id_of_the_session(connect):
    locker, observer = connect(), connect()
    observer.query("CREATE EXTENSION pgrowlocks; CREATE TABLE item AS SELECT 1 AS id")
    locker.query("BEGIN; SELECT FROM item FOR UPDATE")

    assert observer.query("SELECT pids[1] FROM pgrowlocks('item')") == [(str(locker.pgconn.backend_pid),)]


def test_slots_and_index_builds_report_the_process_id_of_the_session(shared_cluster):
    shared_cluster.create_tenant("feed", settings={"wal_level": "logical", "shared_buffers": "16MB"})
    url = shared_cluster.get_url("feed", admin=True)
    execute_on(url, "CREATE TABLE parcel (id int)")
    execute_on(url, "SELECT pg_create_logical_replication_slot('idle', 'test_decoding')")
    with ThreadPoolExecutor() as executor, contextlib.closing(ProtocolClient(url)) as holder:
        holder.query("SELECT pg_create_logical_replication_slot('held', 'test_decoding', true)")
        holder.query("BEGIN; INSERT INTO parcel VALUES (1)")
        index_build = executor.submit(execute_on, url, "CREATE INDEX CONCURRENTLY ON parcel (id)")
        locker_query = "SELECT current_locker_pid FROM pg_stat_progress_create_index WHERE current_locker_pid <> 0"
        wait_until(lambda: execute_on(url, locker_query), "the index build's wait")

        expected_pid = holder.pgconn.backend_pid
        assert execute_on(url, locker_query) == [(expected_pid,)]
        slot_query = "SELECT slot_name, active_pid FROM pg_replication_slots ORDER BY slot_name"
        assert execute_on(url, slot_query) == [("held", expected_pid), ("idle", None)]
        holder.query("COMMIT")
        index_build.result()
    shared_cluster.run("tenant", "delete", "feed", "--purge")


@pytest.mark.parametrize("query", ["SELECT pg_my_temp_schema()", "SELECT current_schemas(true)"])
def test_empty_temporary_schema_keeps_the_name_that_the_session_has_seen(connect, query):
    session = connect()
    expected = session.query(f"CREATE TEMP TABLE scratch () ON COMMIT DROP; {query}")
    for _ in range(3):
        connect().query("BEGIN")
        assert session.query(query) == expected


def test_session_that_has_seen_its_temporary_schema_moves_only_without_objects(shared_cluster, connect):
    empty, occupied = connect(), connect()
    for session in (empty, occupied):
        session.query("CREATE TEMP TABLE scratch () ON COMMIT DROP; SELECT pg_my_temp_schema()")
    occupied.query("CREATE TEMP TABLE scratch ()")
    crash_primary(shared_cluster)

    assert empty.query("SELECT 1") == [("1",)]
    assert occupied.execute(b"")[0][:3] == ("E", "FATAL", "57P01")


def test_empty_temporary_schemas_do_not_exhaust_the_pool(shared_cluster):
    shared_cluster.create_tenant("small", settings={"max_connections": 12, "shared_buffers": "16MB"})
    url = shared_cluster.get_url("small")
    with contextlib.ExitStack() as clients:
        for _ in range(16):
            session = clients.enter_context(contextlib.closing(ProtocolClient(url)))
            rows = session.query("CREATE TEMP TABLE scratch () ON COMMIT DROP; SELECT (current_schemas(true))[1]")
            assert rows[0][0].startswith("pg_temp_")


def test_prepared_transaction_does_not_lock_the_temporary_schema_of_its_backend(shared_cluster):
    shared_cluster.create_tenant("prepared", settings={"max_prepared_transactions": 4, "shared_buffers": "16MB"})
    url = shared_cluster.get_url("prepared")
    with contextlib.ExitStack() as clients:
        coordinator, *sessions = [clients.enter_context(contextlib.closing(ProtocolClient(url))) for _ in range(7)]
        coordinator.query("CREATE TEMP TABLE scratch () ON COMMIT DROP")
        messages = coordinator.execute("BEGIN; SELECT pg_my_temp_schema(); PREPARE TRANSACTION 'transfer'")
        # A backend that must create its schema refuses.
        assert messages[-2] == ("C", b"PREPARE TRANSACTION\0") or messages[-2][:3] == ("E", "ERROR", "0A000")

        # Each session keeps its backend, so they use all that exist.
        for session in sessions:
            session.query("SET lock_timeout = '10s'; CREATE TEMP TABLE report ()")

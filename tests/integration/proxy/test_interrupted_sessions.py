"""What a session has committed, or what an administrator has done to it, outlasts a crash of its compute."""

import contextlib
import os
import signal

import pytest

from support.computes import crash_primary, wait_for_event
from support.libpq_requests import read_error, send_query
from support.links import break_links
from support.namespaces import needs_namespaces, run_in_namespaces
from support.protocol_client import (
    FLUSH,
    SYNC,
    ProtocolClient,
    encode_execution,
    encode_parse,
    encode_query,
    encode_statement,
    encode_strings,
)
from support.storage import get_value
from support.wire import encode_message


def test_terminated_statement_is_not_repeated_after_a_crash(shared_cluster):
    tenant = shared_cluster.wait_for_primary()
    with shared_cluster.connect() as administrator, contextlib.closing(shared_cluster.connect()) as victim:
        administrator.execute("CREATE TABLE item AS SELECT 1 AS id")
        send_query(victim, f"DELETE FROM item USING pg_sleep((baton.get_term() = {tenant['term']})::int * 600)")
        wait_for_event(administrator, victim, "PgSleep")
        administrator.execute("SELECT pg_terminate_backend(%s)", [victim.info.backend_pid])
        while administrator.execute("SELECT FROM pg_stat_activity WHERE pid = %s", [victim.info.backend_pid]).rowcount:
            pass
        os.kill(tenant["primary"]["pid"], signal.SIGKILL)

        assert read_error(victim)[0] == "57P01"
        assert get_value(administrator, "SELECT count(*) FROM item") == 1
    shared_cluster.wait_for_primary(above_term=tenant["term"])


def test_procedure_keeps_only_the_settings_that_it_has_committed(shared_cluster):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as client:
        procedure = """DO $$ BEGIN
            SET work_mem = '5MB'; COMMIT; SET work_mem = '6MB'; RAISE NOTICE 'committed'; PERFORM pg_sleep(600);
        END $$"""
        client.socket.sendall(encode_query(procedure))
        assert client.read_message() == ("N", "NOTICE", "00000", "committed")
        crash_primary(shared_cluster)

        assert client.execute(b"")[0][:3] == ("E", "ERROR", "40001")
        assert client.query("SHOW work_mem") == [("5MB",)]


def test_procedure_that_restores_a_setting_does_not_keep_the_reported_value(shared_cluster):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as client:
        client.query("SET work_mem = '7MB'")
        client.query("DO $$ BEGIN SET work_mem = '5MB'; COMMIT; RAISE NOTICE 'committed'; SET work_mem = '7MB'; END $$")
        crash_primary(shared_cluster)

        assert client.query("SHOW work_mem") == [("7MB",)]


@pytest.mark.parametrize("has_second_crash", [False, True])
@pytest.mark.parametrize(
    "start, cleanup",
    [
        ("SELECT 1; SAVEPOINT attempt; SELECT 1 / 0", "ROLLBACK TO attempt"),
        ("DECLARE scan CURSOR FOR SELECT 1", "CLOSE scan"),
    ],
    ids=["savepoint", "cursor"],
)
def test_commit_fails_after_an_error_that_drivers_ignore(shared_cluster, start, cleanup, has_second_crash):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as client:
        client.execute(f"BEGIN; {start}")
        crash_primary(shared_cluster)
        assert client.execute(cleanup)[0][:3] == ("E", "ERROR", "40001")
        if has_second_crash:
            crash_primary(shared_cluster)
            assert client.execute("SELECT 1")[0][:3] == ("E", "ERROR", "40001")

        reply = client.execute("COMMIT; -- no further statement")

        assert reply[0][:3] == ("E", "ERROR", "40001") and reply[-1] == ("Z", b"I")


def test_statement_behind_the_commit_of_a_lost_transaction_is_not_skipped(shared_cluster):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as client:
        client.query("BEGIN; SELECT 1")
        crash_primary(shared_cluster)
        client.execute("SELECT 1")

        reply = client.execute("COMMIT; BEGIN")

        assert [message[:3] for message in reply] == [("E", "ERROR", "40001"), ("Z", b"E")]
        assert client.execute("SELECT 1")[0][:3] == ("E", "ERROR", "25P02")


def test_close_of_a_lost_portal_ends_the_session(shared_cluster):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as client:
        client.socket.sendall(encode_statement("SELECT 1") + FLUSH)
        while client.read_message()[0] != "C":
            pass
        crash_primary(shared_cluster)

        assert client.execute(encode_message(b"C", b"P\0") + SYNC)[-1][:3] == ("E", "FATAL", "57P01")


def test_bound_cursor_gets_no_second_snapshot(shared_cluster):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as client:
        client.query("BEGIN")
        bind = encode_message(b"B", encode_strings("cursor", "") + bytes(6))
        client.query(encode_parse("", "SELECT count(*) FROM pg_class") + bind + SYNC)
        crash_primary(shared_cluster)

        reply = client.execute(encode_message(b"E", encode_strings("cursor") + bytes(4)) + SYNC)

        assert reply[0][:3] == ("E", "ERROR", "40001")


def test_transaction_with_an_imported_snapshot_fails_on_a_usable_connection(shared_cluster):
    with contextlib.ExitStack() as stack:
        url = shared_cluster.get_url()
        exporter, importer = (stack.enter_context(contextlib.closing(ProtocolClient(url))) for _ in range(2))
        [(snapshot,)] = exporter.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")
        importer.query(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")
        importer.query(encode_parse("seven", "SELECT 7") + SYNC)
        crash_primary(shared_cluster)

        reply = importer.execute("SELECT 1")

        assert reply[0][:3] == ("E", "ERROR", "40001") and reply[-1] == ("Z", b"E")
        importer.query("ROLLBACK")
        assert importer.query(encode_execution("seven") + SYNC) == [("7",)]


def test_result_with_large_rows_fails_on_a_usable_connection(shared_cluster):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as client:
        client.socket.sendall(encode_query("SELECT repeat('x', 1500000) FROM generate_series(1, 1000)"))
        assert [client.read_message()[0] for _ in range(3)] == ["T", "D", "D"]
        crash_primary(shared_cluster)

        reply = client.execute(b"")

        assert reply[-2][:3] == ("E", "ERROR", "40001") and reply[-1] == ("Z", b"I")
        assert client.query("SELECT 7") == [("7",)]


@needs_namespaces
def test_session_keeps_its_process_id_when_its_link_breaks():
    with run_in_namespaces(proxy=1) as cluster:
        cluster.create_tenant("main")
        with cluster.connect() as connection:
            connection.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
            break_links(cluster)
            connection.execute("ROLLBACK")

            assert get_value(connection, "SELECT pg_backend_pid()") == connection.info.backend_pid
            assert get_value(connection, "SELECT pg_try_advisory_xact_lock(1)")

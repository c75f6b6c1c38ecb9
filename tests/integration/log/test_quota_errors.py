"""A statement that fails at an exhausted log quota has no effect."""

import contextlib
import re

import pytest
from psycopg import errors

from support.computes import wait_for_event
from support.libpq_requests import read_result, send_query
from support.quota import exhaust_quota
from support.rpc import call_node
from support.storage import get_value
from support.waiting import wait_until


@pytest.fixture
def connection(cluster):
    cluster.create_tenant("limited", "--log-quota=16MB", settings={"wal_level": "logical"})
    with cluster.connect("limited", admin=True) as connection:
        connection.execute("CREATE TABLE filler (payload text STORAGE EXTERNAL)")
        yield connection


def test_rejected_sequence_calls_leave_no_value_in_the_session(cluster, connection):
    connection.execute("CREATE SEQUENCE item_id CACHE 20; CREATE SEQUENCE order_id; SELECT nextval('order_id')")
    with exhaust_quota(cluster, connection):
        for call in ("nextval('item_id')", "setval('order_id', 500)"):
            with pytest.raises(errors.DiskFull):
                connection.execute(f"SELECT {call}")
        with pytest.raises(errors.ObjectNotInPrerequisiteState):
            connection.execute("SELECT currval('item_id')")
        assert connection.execute("SELECT currval('order_id'), lastval()").fetchone() == (1, 1)

    query = "SELECT nextval('item_id') FROM generate_series(1, 5)"
    assert len(set(connection.execute(query).fetchall() + cluster.query(query, name="limited", admin=True))) == 10


def test_rejected_drop_database_keeps_the_database_and_its_sessions(cluster, connection):
    connection.execute("CREATE DATABASE report")
    connection.execute("CREATE DATABASE archive")
    with cluster.connect("limited", admin=True, dbname="report", options="-c baton.tenant=limited") as session:
        with exhaust_quota(cluster, connection):
            for statement in ("DROP DATABASE archive", "DROP DATABASE report WITH (FORCE)"):
                with pytest.raises(errors.DiskFull):
                    connection.execute(statement)

        assert get_value(connection, "SELECT count(*) FROM pg_database WHERE datconnlimit = -2") == 0
        assert get_value(session, "SELECT current_database()") == "report"


def test_concurrent_removals_finish_after_their_first_commit(cluster, connection):
    connection.execute(
        """CREATE TABLE item (id int) PARTITION BY RANGE (id);
           CREATE TABLE old_item PARTITION OF item FOR VALUES FROM (0) TO (9);
           CREATE TABLE label (id int); CREATE INDEX label_id ON label (id)"""
    )
    statements = ["ALTER TABLE item DETACH PARTITION old_item CONCURRENTLY", "DROP INDEX CONCURRENTLY label_id"]
    with contextlib.ExitStack() as stack:
        reader, *sessions = (stack.enter_context(cluster.connect("limited", admin=True)) for _ in range(3))
        reader.execute("BEGIN; SELECT FROM item, label")
        for session, statement in zip(sessions, statements):
            send_query(session, statement)
            wait_for_event(connection, session, "virtualxid")

        with exhaust_quota(cluster, connection):
            reader.execute("ROLLBACK")
            results = [read_result(session) for session in sessions]

        assert [result.error_message for result in results] == [b"", b""]
        assert [session.pgconn.get_result() for session in sessions] == [None, None]
    assert connection.execute("SELECT count(*), to_regclass('label_id') FROM pg_inherits").fetchone() == (0, None)


def test_rejected_transactions_consume_no_change_of_a_slot(cluster, connection):
    connection.execute("CREATE TABLE parcel (id int); CREATE TABLE audit (data text)")
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    connection.execute("INSERT INTO parcel SELECT generate_series(1, 100)")
    read = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data ^@ 'table public.parcel'"
    advance = "SELECT pg_replication_slot_advance('feed', pg_current_wal_lsn())"
    tag = "SELECT baton.tag_transaction('audit')"
    with exhaust_quota(cluster, connection):
        for request in (f"INSERT INTO audit {read}", f"{read}; {tag}", f"{advance}; {tag}"):
            with pytest.raises(errors.DiskFull):
                connection.execute(request)

    assert connection.execute(f"INSERT INTO audit {read}").rowcount == 100


def test_small_default_quota_refuses_no_write_while_uploads_succeed(new_cluster):
    def read_uploaded_bytes():
        state = call_node(new_cluster, "keeper-1", "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState")
        return int(re.search(r"uploaded_lsn: (\d+)", state)[1])

    new_cluster.start(node_options={"keeper.default_log_quota": "8MB", "keeper.upload_age": "1h"})
    timeline = new_cluster.get_tenant()["timeline"]
    with new_cluster.connect() as connection:
        connection.execute("CREATE TABLE filler (payload text STORAGE PLAIN)")
        for _ in range(20):
            connection.execute("INSERT INTO filler SELECT repeat('x', 8000) FROM generate_series(1, 128)")
            lsn = get_value(connection, "SELECT (pg_current_wal_lsn() - '0/0')::bigint")
            wait_until(lambda: lsn - read_uploaded_bytes() < 3 << 20, "an upload", timeout=20)
        assert get_value(connection, "SELECT count(*) FROM filler") == 20 * 128

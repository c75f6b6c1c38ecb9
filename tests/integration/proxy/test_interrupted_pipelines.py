"""Pipelines and transaction starts that a crash interrupts commit as a whole or not at all."""

import contextlib
import select
import threading

import psycopg
import pytest
from psycopg.pq import TransactionStatus

from support.computes import crash_primary, wait_for_event
from support.libpq_requests import read_error, send_query
from support.protocol_client import (
    FLUSH,
    SYNC,
    ProtocolClient,
    encode_close,
    encode_execution,
    encode_parse,
    encode_statement,
)
from support.storage import get_value
from support.wire import encode_message


@pytest.fixture
def observer(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS item; CREATE TABLE item (name text); GRANT ALL ON item TO PUBLIC")
        yield connection


@pytest.fixture
def client(shared_cluster):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as protocol_client:
        yield protocol_client


def make_sleep_in_this_term(cluster):
    return f"pg_sleep((baton.get_term() = {cluster.wait_for_primary()['term']})::int * 600)"


@pytest.mark.parametrize(
    "start, end, expected_reply",
    [
        ("SELECT", None, [("E", "ERROR", "40001"), ("Z", b"I")]),
        ("BEGIN", None, [("Z", b"T")]),
        ("BEGIN", "COMMIT", [("1", b""), ("2", b""), ("n", b""), ("E", "ERROR", "40001"), ("Z", b"I")]),
        ("BEGIN", "ROLLBACK", [("1", b""), ("2", b""), ("n", b""), ("C", b"ROLLBACK\0"), ("Z", b"I")]),
    ],
    ids=["autocommit", "sync", "commit", "rollback"],
)
def test_idle_pipeline_gets_no_unsolicited_error(shared_cluster, observer, client, start, end, expected_reply):
    client.socket.sendall(encode_statement(start) + encode_statement("INSERT INTO item VALUES ('lost')") + FLUSH)
    while client.read_message() != ("C", b"INSERT 0 1\0"):
        pass
    crash_primary(shared_cluster)
    assert get_value(observer, "SELECT count(*) FROM item") == 0
    assert not select.select([client.socket], [], [], 0.5)[0]
    reply = client.execute((encode_statement(end) if end else b"") + SYNC)
    assert [message[:3] for message in reply] == expected_reply
    if reply[-1] == ("Z", b"T"):
        assert client.execute("COMMIT")[0][:3] == ("E", "ERROR", "40001")
    assert client.query("SELECT count(*) FROM item") == [("0",)]


def test_statement_does_not_autocommit_after_its_repeated_begin_fails(shared_cluster, observer):
    shared_cluster.query("CREATE ROLE clerk; GRANT clerk TO app", admin=True)
    connection = shared_cluster.connect().execute("SET ROLE clerk; BEGIN").connection
    shared_cluster.query("REVOKE clerk FROM app", admin=True)
    send_query(connection, f"INSERT INTO item SELECT 'first' FROM {make_sleep_in_this_term(shared_cluster)}")
    wait_for_event(observer, connection, "PgSleep")
    crash_primary(shared_cluster)
    assert read_error(connection)[0] == "40001" and connection.pgconn.get_result() is None
    assert connection.info.transaction_status == TransactionStatus.INERROR
    assert get_value(observer, "SELECT count(*) FROM item") == 0


def test_no_part_of_a_large_pipelined_transaction_commits(shared_cluster, observer, client):
    insertion = encode_statement("INSERT INTO item VALUES (left($1, 1))", "x" * 100_000)
    sleep = encode_statement(f"SELECT {make_sleep_in_this_term(shared_cluster)}")
    requests = [
        encode_statement("BEGIN") + insertion * 15 + sleep + insertion * 45,
        insertion,
        encode_statement("COMMIT"),
    ]

    def send_requests():
        with contextlib.suppress(OSError):
            client.socket.sendall(SYNC.join(requests) + SYNC)

    sender = threading.Thread(target=send_requests)
    sender.start()
    wait_for_event(observer, psycopg.Connection(client.pgconn), "PgSleep")
    crash_primary(shared_cluster)
    assert client.execute(b"")[-1][:3] == ("E", "FATAL", "57P01")
    sender.join()
    assert get_value(observer, "SELECT count(*) FROM item") == 0


def test_extended_copy_gets_one_ready_for_query(shared_cluster, observer, client):
    client.socket.sendall(encode_statement("COPY item FROM STDIN") + SYNC)
    while client.read_message()[0] != "G":
        pass
    crash_primary(shared_cluster)
    assert client.reader.peek(1)[:1] == b"E"
    reply = client.execute(encode_message(b"d", b"lost\n") + encode_message(b"c", b"") + SYNC)
    assert [message[0] for message in reply] == ["E", "Z"] and reply[0][2] == "40001"
    assert [client.query(f"SELECT {number}") for number in range(3)] == [[("0",)], [("1",)], [("2",)]]


def test_session_keeps_the_state_that_a_partial_reply_has_shown(shared_cluster, observer, client):
    client.query("CREATE SEQUENCE item_id; SELECT nextval('item_id'); INSERT INTO item VALUES ('kept')")
    client.query(encode_parse("closed", "SELECT 1") + encode_parse("", "DELETE FROM item") + SYNC)
    query = f"""SELECT (SELECT nextval('item_id')), repeat('x', 1000),
                  CASE WHEN n = 200 THEN {make_sleep_in_this_term(shared_cluster)} END
                FROM generate_series(1, 200) n"""
    client.socket.sendall(encode_close("closed") + encode_parse("parsed", "SELECT 2") + encode_statement(query) + SYNC)
    while client.read_message()[0] != "D":
        pass
    crash_primary(shared_cluster)
    assert [message[:3] for message in client.execute(b"")[-2:]] == [("E", "ERROR", "40001"), ("Z", b"I")]
    assert client.query(encode_execution("parsed") + SYNC) == [("2",)]
    assert client.query(encode_parse("closed", "SELECT currval('item_id')") + encode_execution("closed") + SYNC) == [
        ("2",)
    ]
    assert client.execute(encode_execution("") + SYNC)[-1][:3] == ("E", "FATAL", "57P01")
    assert get_value(observer, "SELECT count(*) FROM item") == 1


@pytest.mark.parametrize("boundary", [["COMMIT", "BEGIN"], ["COMMIT AND CHAIN"]], ids=["begin", "chain"])
@pytest.mark.parametrize("fails_before_crash", [False, True])
def test_commit_of_a_failed_transaction_does_not_skip_the_next_begin(
    shared_cluster, observer, client, boundary, fails_before_crash
):
    client.execute(f"BEGIN; SELECT 1 / {int(not fails_before_crash)}")
    crash_primary(shared_cluster)
    insertion = ["INSERT INTO item VALUES ('rolled back')"]
    requests = ([] if fails_before_crash else [insertion]) + [boundary, insertion, ["ROLLBACK"]]
    client.socket.sendall(b"".join(b"".join(map(encode_statement, request)) + SYNC for request in requests))
    if not fails_before_crash:
        assert client.execute(b"")[0][:3] == ("E", "ERROR", "40001")
    if fails_before_crash:
        assert [client.execute(b"")[-1] for _ in range(3)] == [("Z", b"T"), ("Z", b"T"), ("Z", b"I")]
    else:
        assert [[message[:3] for message in client.execute(b"")[-2:]] for _ in range(3)] == [
            [("E", "ERROR", "40001"), ("Z", b"E")],
            [("E", "ERROR", "25P02"), ("Z", b"E")],
            [("C", b"ROLLBACK\0"), ("Z", b"I")],
        ]
    assert get_value(observer, "SELECT count(*) FROM item") == 0


def test_session_does_not_continue_without_settings_that_its_request_has_committed(shared_cluster, client):
    query = f"""SELECT repeat('x', 1000), CASE WHEN n = 200 THEN {make_sleep_in_this_term(shared_cluster)} END
                FROM generate_series(1, 200) n"""
    statements = ["BEGIN", "SET search_path = other", "COMMIT", "BEGIN", query]
    client.socket.sendall(b"".join(map(encode_statement, statements)) + SYNC)
    while client.read_message()[0] != "D":
        pass
    crash_primary(shared_cluster)
    assert client.execute(b"")[-1][:3] == ("E", "FATAL", "57P01")

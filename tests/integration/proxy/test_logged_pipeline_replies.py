"""The replies that a proxy takes from commit records equal those that a crash has lost."""

import pytest

from support.lost_replies import lose_replies
from support.namespaces import needs_namespaces, run_in_namespaces
from support.protocol_client import FLUSH, SYNC, encode_close, encode_parse, encode_query, encode_statement

pytestmark = needs_namespaces

INSERTION = encode_statement("INSERT INTO item VALUES (1) RETURNING id") + SYNC


@pytest.fixture(scope="module")
def cluster():
    with run_in_namespaces({"proxy.require_tls": "false"}) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "name, encodings, expected_types",
    [
        ("first", ["LATIN1", None, None], "DSZDZDZ"),
        ("last", [None, None, "LATIN1"], "DZDZDSZ"),
        ("both", ["LATIN1", None, "LATIN2"], "DSZDZDSZ"),
    ],
)
def test_parameter_status_belongs_to_the_request_that_changes_it(cluster, name, encodings, expected_types):
    requests = b"".join(
        (encode_statement(f"SET client_encoding = {encoding}") if encoding else b"") + INSERTION
        for encoding in encodings
    )
    with lose_replies(cluster, name, "SET client_encoding = UTF8", requests, len(encodings)) as client:
        messages = []
        while len(messages) < len(expected_types) and (message := client.read_message()):
            messages += [message] * (message[0] in "DESZ")

    assert "".join(message[0] for message in messages) == expected_types


def test_commit_with_a_flush_before_its_sync_gets_its_result(cluster):
    request = encode_statement("COMMIT") + FLUSH + SYNC
    with lose_replies(cluster, "flush", "BEGIN; INSERT INTO item VALUES (1)", request, 1) as client:
        assert client.execute(b"")[-2:] == [("C", b"COMMIT\0"), ("Z", b"I")]


def test_logged_reply_has_the_values_that_outlast_its_transaction(cluster):
    start = "BEGIN; SET TimeZone = 'asia/tokyo'; SET LOCAL TimeZone = 'Europe/Rome'; SET LOCAL DateStyle = German"
    # The advisory lock ends the session before any successor could report its parameters.
    request = encode_query("INSERT INTO item VALUES (1); SELECT pg_advisory_lock(1); COMMIT")
    with lose_replies(cluster, "local", start, request, 1) as client:
        assert client.execute(b"")[-3:] == [
            ("Z", b"I"),
            ("S", b"DateStyle\0ISO, MDY\0"),
            ("S", b"TimeZone\0Asia/Tokyo\0"),
        ]
        assert client.read_message()[:3] == ("E", "FATAL", "57P01")


def test_commit_and_chain_gets_its_result_and_keeps_the_mode(cluster):
    request = encode_query("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO item VALUES (1); COMMIT AND CHAIN")
    with lose_replies(cluster, "chain", "SELECT", request, 1) as client:
        assert client.execute(b"")[-2:] == [("C", b"COMMIT\0"), ("Z", b"T")]
        assert client.execute("INSERT INTO item VALUES (2)")[0][:3] == ("E", "ERROR", "40001")
        client.query("ROLLBACK AND CHAIN")
        assert client.query("SHOW transaction_isolation") == [("serializable",)]
        assert client.query("TABLE item") == [("1",)]


def test_messages_behind_a_commit_run_once_on_the_successor(cluster):
    start = encode_parse("closed", "SELECT 1") + encode_statement("BEGIN") + INSERTION
    request = (
        encode_statement("COMMIT")
        + encode_close("closed")
        + encode_statement("INSERT INTO item SELECT 2 FROM pg_sleep((baton.get_term() = 1)::int * 600)")
        + SYNC
    )
    with lose_replies(cluster, "resumed", start, request, 1) as client:
        reply = client.execute(b"")
        assert "".join(message[0] for message in reply) == "12nC312nCZ"
        assert client.query("SELECT id FROM item ORDER BY id") == [("1",), ("2",)]
        assert client.query("SELECT name FROM pg_prepared_statements") == []


def encode_large_preparation(size_bytes):
    # The request itself must be short, because the link drops the TCP acknowledgements too.
    block = f"DO $$ BEGIN EXECUTE format('PREPARE large AS SELECT length(%L)', repeat('x', {size_bytes})); END $$"
    return encode_statement(block)


@pytest.mark.parametrize("size_bytes", [0, 5_000])
def test_function_keeps_the_literal_that_a_request_with_a_lost_reply_has_converted(cluster, size_bytes):
    start = """CREATE FUNCTION get_day() RETURNS int LANGUAGE plpgsql
                 AS $$ BEGIN RETURN extract(day FROM date '01/02/2003'); END $$"""
    request = encode_query("INSERT INTO item VALUES (get_day()) RETURNING id")
    if size_bytes > 0:
        insertion = encode_statement("INSERT INTO item VALUES (get_day()) RETURNING id")
        request = encode_large_preparation(size_bytes) + insertion + SYNC
    with lose_replies(cluster, f"literal_{size_bytes}", start, request, 1) as client:
        assert client.query(b"") == [("2",)]
        assert client.query("SET DateStyle = DMY; SELECT get_day()") == [("2",)]


@pytest.mark.parametrize("size_bytes", [5_000, 300_000])
def test_session_keeps_a_large_statement_that_a_request_with_a_lost_reply_has_prepared(cluster, size_bytes):
    request = encode_large_preparation(size_bytes) + INSERTION
    with lose_replies(cluster, f"large_{size_bytes}", "SELECT", request, 1) as client:
        assert client.query(b"") == [("1",)]
        assert client.query("EXECUTE large") == [(str(size_bytes),)]


@pytest.mark.parametrize(
    "name, statements",
    [
        ("unfinished", ["COMMIT", "INSERT INTO item SELECT 2 FROM pg_sleep((baton.get_term() = 1)::int * 600)"]),
        ("chained", ["COMMIT AND CHAIN"]),
    ],
)
def test_record_with_long_changes_has_no_reply_if_its_request_continues(cluster, name, statements):
    """A proxy of 0.2.0 cannot read long changes, so it would treat a logged reply as that of a finished request."""
    request = encode_large_preparation(5_000) + b"".join(map(encode_statement, statements)) + SYNC
    with lose_replies(cluster, f"long_{name}", "BEGIN; INSERT INTO item VALUES (1)", request, 1) as client:
        assert client.read_message()[:3] == ("E", "FATAL", "08007")

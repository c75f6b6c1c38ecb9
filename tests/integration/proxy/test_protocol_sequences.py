"""Generated message sequences get truthful replies, at whichever message a fault interrupts them.

BATON_SEQUENCE_SEED_COUNT sets the number of sequences.
"""

import contextlib
import itertools
import os
import random
import re
import select
import socket
import time

import psycopg
import pytest

from support.computes import crash_primary
from support.links import break_links
from support.namespaces import needs_namespaces, run_in_namespaces
from support.plain_postgres import run_plain_postgres
from support.protocol_client import FLUSH, SYNC, ProtocolClient, encode_close, encode_query, encode_statement
from support.storage import get_value
from support.wire import encode_message

SEED_COUNT = int(os.environ.get("BATON_SEQUENCE_SEED_COUNT", 3))
ROWS_PER_TRANSACTION = 2
CREATE_TABLE = "DROP TABLE IF EXISTS item; CREATE TABLE item (session int, transaction int)"
CREATE_WAIT_FUNCTION = "CREATE OR REPLACE FUNCTION wait_for_swap() RETURNS void LANGUAGE sql AS 'SELECT pg_sleep({})'"
CREATE_POLLING_WAIT_FUNCTION = """
    DROP SEQUENCE IF EXISTS wait_end; CREATE SEQUENCE wait_end;
    CREATE OR REPLACE FUNCTION wait_for_swap() RETURNS void LANGUAGE plpgsql
    AS 'BEGIN WHILE NOT (SELECT is_called FROM wait_end) LOOP PERFORM pg_sleep(0.05); END LOOP; END'"""
END_WAITS = "SELECT nextval('wait_end')"


def split_messages(data):
    while data:
        size = 1 + int.from_bytes(data[1:5], "big")
        yield data[:size]
        data = data[size:]


def make_transaction(generator, session, transaction):
    """Returns the messages of a transaction that inserts ROWS_PER_TRANSACTION rows."""
    insert = f"INSERT INTO item VALUES ({session}, {transaction}) RETURNING transaction"
    copy_data = encode_message(b"d", f"{session}\t{transaction}\n".encode()) + encode_message(b"c", b"")
    statements = [generator.choice([insert, insert, "COPY item FROM STDIN"]) for _ in range(ROWS_PER_TRANSACTION)]
    is_explicit, is_simple = generator.random() < 0.6, generator.random() < 0.3
    reads = ["SELECT repeat('x', 900) FROM generate_series(1, 40)", "SELECT wait_for_swap()", "SET work_mem = '5MB'"]
    statements.insert(generator.randrange(3), generator.choice(reads + ["SAVEPOINT start"] * is_explicit))
    if is_explicit:
        statements = ["BEGIN", *statements, "COMMIT"]
    elif is_simple:
        return [encode_query("; ".join(statements))] + list(
            split_messages(copy_data * "".join(statements).count("COPY"))
        )
    data = b""
    for statement in statements:
        data += encode_query(statement) if is_simple else encode_statement(statement)
        data += copy_data if statement.startswith("COPY") else b""
        if not is_simple and statement != "COMMIT":
            data += generator.choice([b"", FLUSH] + [SYNC] * is_explicit)
    return list(split_messages(data if is_simple else data + SYNC))


def make_sequence(seed, session):
    generator = random.Random(seed)
    return [make_transaction(generator, session, transaction) for transaction in range(4)]


def read_replies(client, messages):
    """Returns the replies to `messages`, which end early at a disconnect."""
    replies = []
    with contextlib.suppress(ConnectionError):
        for _ in range(sum(message[:1] in b"QS" for message in messages)):
            replies += client.execute(b"")
            if not replies or replies[-1][0] != "Z":
                break
    return replies


def check_error_is_solicited(client, sent_messages):
    """Drivers take an error for a notice if they have a reply to each message that they have sent."""
    if not select.select([client.socket], [], [], 0)[0]:
        return
    received = [message[:1] for message in split_messages(client.socket.recv(1 << 20, socket.MSG_PEEK))]
    sent = [message[:1] for message in sent_messages]
    if b"E" not in received or sum(kind in b"QS" for kind in sent) > received[: received.index(b"E")].count(b"Z"):
        return
    last_request = re.split(b"[QS]", b"".join(sent))[-1]
    last_reply = b"".join(received).split(b"E")[0].split(b"Z")[-1]
    is_fatal = b"SFATAL" in client.socket.recv(1 << 20, socket.MSG_PEEK)
    assert is_fatal or len(re.findall(b"[PBDE]", last_request)) > len(re.findall(b"[12TnC]", last_reply)), last_reply


def check_session(client, sequence, expected_replies, count_rows, sqlstates):
    """Checks each transaction's replies against those of plain PostgreSQL and against its rows."""
    has_seen_error = False
    for transaction, messages in enumerate(sequence):
        replies = read_replies(client, messages)
        errors = [reply[1:3] for reply in replies if reply[0] == "E"]
        is_complete = sum(reply[0] == "Z" for reply in replies) == sum(message[:1] in b"QS" for message in messages)
        if not is_complete:
            # A connection reset can destroy the fatal error, which leaves the outcome unknown.
            sqlstate = next((sqlstate for severity, sqlstate in errors if severity == "FATAL"), "08007")
            assert sqlstate in ("57P01", "08007"), replies
            allowed_counts = {0} if sqlstate == "57P01" else {0, ROWS_PER_TRANSACTION}
            assert {count_rows(later) for later in range(transaction, len(sequence))} <= allowed_counts
            return
        if errors:
            assert set(errors) <= {("ERROR", sqlstate) for sqlstate in (*sqlstates, "25P02")}, replies
            assert has_seen_error or errors[0][1] in sqlstates, replies
            has_seen_error = True
            shown_count = [reply[0] for reply in replies].index("E")
            assert replies[:shown_count] == expected_replies[transaction][:shown_count]
        else:
            assert replies == expected_replies[transaction]
        assert count_rows(transaction) == (0 if errors else ROWS_PER_TRANSACTION), replies
    assert client.execute("ROLLBACK")[-2:] == [("C", b"ROLLBACK\0"), ("Z", b"I")]
    assert client.query("SELECT 7") == [("7",)]


@pytest.fixture(scope="module")
def plain_url():
    with run_plain_postgres("postgres") as url:
        with psycopg.connect(url) as connection:
            connection.execute(f"{CREATE_TABLE}; {CREATE_WAIT_FUNCTION.format(0)}")
        yield url


@pytest.fixture
def expected_replies(plain_url, seed):
    sequence = make_sequence(seed, 0)
    with contextlib.closing(ProtocolClient(plain_url)) as client:
        client.socket.sendall(b"".join(sum(sequence, [])))
        return [read_replies(client, messages) for messages in sequence]


def check_interrupted_sequences(cluster, expected_replies, seed, inject_fault, setup=None, sqlstates=("40001",)):
    """Runs one session for each message of the sequence, and calls inject_fault(clients) once it has sent that far."""
    sequence = make_sequence(seed, 0)
    with contextlib.ExitStack() as stack:
        # Each session has sent as many messages as its index before the fault.
        sequences = [make_sequence(seed, session) for session in range(sum(map(len, sequence)))]
        url = cluster.get_url()
        clients = [stack.enter_context(contextlib.closing(ProtocolClient(url))) for _ in sequences]
        for client in clients if setup else []:
            client.query(setup)
        for session, client in enumerate(clients):
            client.socket.sendall(b"".join(sum(sequences[session], [])[:session]))
        # The checks hold with any timing. This lets most sessions reach their last message.
        time.sleep(0.5)
        inject_fault(clients)
        observer = stack.enter_context(cluster.connect())
        for session, client in enumerate(clients):
            with contextlib.suppress(ConnectionError):
                check_error_is_solicited(client, sum(sequences[session], [])[:session])
                client.socket.sendall(b"".join(sum(sequences[session], [])[session:]))

        for session, client in enumerate(clients):

            def count_rows(transaction):
                statement = "SELECT count(*) FROM item WHERE session = %s AND transaction = %s"
                return observer.execute(statement, (session, transaction)).fetchone()[0]

            check_session(client, sequences[session], expected_replies, count_rows, sqlstates)


def create_wait_for_next_term(cluster):
    delay = f"(baton.get_term() = {cluster.wait_for_primary()['term']})::int * 600"
    cluster.query(f"{CREATE_TABLE}; {CREATE_WAIT_FUNCTION.format(delay)}")


@pytest.mark.parametrize(
    "seed, fault",
    [(seed, "crash") for seed in range(SEED_COUNT)] + [(seed, "swap") for seed in range(0, SEED_COUNT, 3)],
)
def test_replies_are_truthful_after_a_swap_at_each_message(shared_cluster, expected_replies, seed, fault):
    cluster = shared_cluster
    create_wait_for_next_term(cluster)
    check_interrupted_sequences(
        cluster, expected_replies, seed, lambda _: crash_primary(cluster) if fault == "crash" else cluster.swap()
    )


@pytest.mark.parametrize("seed", range(0, SEED_COUNT, 3))
def test_replies_are_truthful_with_temporary_tables(shared_cluster, expected_replies, seed):
    create_wait_for_next_term(shared_cluster)
    setup = "CREATE TEMPORARY TABLE staging (id int)"
    check_interrupted_sequences(shared_cluster, expected_replies, seed, lambda _: crash_primary(shared_cluster), setup)


@pytest.mark.parametrize("seed", range(0, SEED_COUNT, 3))
def test_replies_are_truthful_after_a_timeout_and_a_crash(shared_cluster, expected_replies, seed):
    cluster = shared_cluster
    wait_function = CREATE_WAIT_FUNCTION.replace("pg_sleep({})", "pg_advisory_xact_lock_shared(1)")
    cluster.query(f"{CREATE_TABLE}; {wait_function}")
    with contextlib.closing(cluster.connect()) as blocker:
        blocker.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
        setup = "SET lock_timeout = '300ms'"
        check_interrupted_sequences(
            cluster, expected_replies, seed, lambda _: crash_primary(cluster), setup, ["40001", "55P03"]
        )


@pytest.mark.parametrize("seed", range(0, SEED_COUNT, 3))
def test_replies_are_truthful_after_a_cancel_at_each_message(shared_cluster, expected_replies, seed):
    def cancel_requests(clients):
        for client in clients:
            client.pgconn.get_cancel().cancel()
        shared_cluster.query(END_WAITS)

    shared_cluster.query(f"{CREATE_TABLE}; {CREATE_POLLING_WAIT_FUNCTION}")
    check_interrupted_sequences(shared_cluster, expected_replies, seed, cancel_requests, sqlstates=["57014"])


@needs_namespaces
@pytest.mark.parametrize("seed", range(0, SEED_COUNT, 3))
def test_replies_are_truthful_after_a_broken_link_at_each_message(expected_replies, seed):
    def interrupt_links(_):
        break_links(cluster)
        cluster.query(END_WAITS)

    with run_in_namespaces({"proxy.require_tls": "false"}, proxy=1) as cluster:
        cluster.create_tenant("main")
        cluster.query(f"{CREATE_TABLE}; {CREATE_POLLING_WAIT_FUNCTION}")
        check_interrupted_sequences(cluster, expected_replies, seed, interrupt_links)


def make_single_sync_pipeline(seed, session):
    """Returns the messages of three transactions that each insert one row."""
    generator, data = random.Random(seed), b""
    for transaction in range(3):
        statements = [f"INSERT INTO item VALUES ({session}, {transaction}) RETURNING transaction"]
        statements.insert(generator.randrange(2), generator.choice(["SET work_mem = '5MB'", "SELECT 1"]))
        for statement in ["BEGIN", *statements, "COMMIT"]:
            data += encode_statement(statement) + generator.choice([b"", b"", FLUSH, encode_close("unused")])
    return list(split_messages(data + SYNC))


@pytest.mark.parametrize("seed", range(0, SEED_COUNT, 3))
def test_transactions_that_share_a_sync_commit_once_after_a_crash_at_each_message(shared_cluster, plain_url, seed):
    cluster, messages = shared_cluster, make_single_sync_pipeline(seed, 0)
    with contextlib.closing(ProtocolClient(plain_url)) as client:
        expected_reply = client.execute(b"".join(messages))
    cluster.query(CREATE_TABLE)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(ProtocolClient(cluster.get_url()))) for _ in messages]
        for session, client in enumerate(clients):
            client.socket.sendall(b"".join(make_single_sync_pipeline(seed, session)[:session]))
        time.sleep(0.5)  # The checks hold with any timing.
        crash_primary(cluster)
        observer, resumed_count = stack.enter_context(cluster.connect()), 0
        statement = "SELECT array(SELECT transaction FROM item WHERE session = %s ORDER BY 1)"
        for session, client in enumerate(clients):
            had_commit = bool(get_value(observer, statement, [session]))
            reply = []
            with contextlib.suppress(ConnectionError):
                reply = client.execute(b"".join(make_single_sync_pipeline(seed, session)[session:]))
            shown_reply = list(itertools.takewhile(lambda message: message[0] != "E", reply))
            assert shown_reply == expected_reply[: len(shown_reply)]
            sqlstate = next((message[2] for message in reply if message[0] == "E"), None)
            transactions, commit_count = get_value(observer, statement, [session]), reply.count(("C", b"COMMIT\0"))
            if shown_reply == expected_reply or sqlstate in ("40001", "57P01"):
                assert transactions == list(range(commit_count)), reply
            else:
                assert sqlstate in ("08007", None), reply
                assert transactions == list(range(max(commit_count, len(transactions)))), reply
            resumed_count += had_commit and shown_reply == expected_reply
        assert resumed_count > 0

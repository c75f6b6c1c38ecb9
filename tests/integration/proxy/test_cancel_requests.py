"""A cancel request affects only a statement that was sent before it, and never a BEGIN."""

import contextlib
import select
import signal
import threading
import time

import pytest

from support.computes import connect_to_compute, crash_primary
from support.processes import find_processes, freeze_tree, resume_processes, send_signal
from support.protocol_client import FLUSH, SYNC, ProtocolClient, encode_query, encode_statement
from support.storage import get_value
from support.waiting import wait_until


@pytest.fixture
def observer(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS item; CREATE TABLE item (amount int CHECK (amount > 0))")
        yield connection


@pytest.fixture
def client(shared_cluster):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url())) as protocol_client:
        yield protocol_client


@contextlib.contextmanager
def freeze_gateway(cluster):
    processes = find_processes(cluster.wait_for_primary()["primary"]["pid"], "baton gateway")
    send_signal(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        resume_processes(processes)


def list_sqlstates(reply):
    return [message[2] for message in reply if message[0] == "E"]


def test_cancel_of_delayed_pipeline_spares_its_begin(shared_cluster, observer, client):
    statements = ["BEGIN", "INSERT INTO item VALUES (1)", "INSERT INTO item VALUES (-1)", "COMMIT"]
    with freeze_gateway(shared_cluster):
        client.socket.sendall(b"".join(encode_statement(statement) + SYNC for statement in statements))
        client.pgconn.get_cancel().cancel()
    replies = [client.execute(b"") for _ in statements]
    assert replies[0][-2:] == [("C", b"BEGIN\0"), ("Z", b"T")]
    assert get_value(observer, "SELECT count(*) FROM item") == 0


def test_cancel_of_delayed_request_hits_the_statement_behind_begin(shared_cluster, client):
    # The lock pins the session, so that a backend and not the gateway answers the request.
    client.query("SELECT pg_advisory_lock(1)")
    with freeze_gateway(shared_cluster):
        client.socket.sendall(encode_statement("BEGIN") + encode_statement("SELECT pg_sleep(600)") + SYNC)
        client.pgconn.get_cancel().cancel()
    # The first cancel request can overtake the statement on its way to the proxy.
    while not select.select([client.socket], [], [], 5)[0]:
        client.pgconn.get_cancel().cancel()
    reply = client.execute(b"")
    assert list_sqlstates(reply) == ["57014"] and reply[-1] == ("Z", b"E")


def test_cancel_of_delayed_pipeline_hits_the_request_behind_begin(shared_cluster, observer, client):
    statements = ["BEGIN", "INSERT INTO item SELECT 1 FROM pg_sleep(600)", "COMMIT"]
    with freeze_gateway(shared_cluster):
        client.socket.sendall(b"".join(encode_statement(statement) + SYNC for statement in statements))
        # A cancel request can overtake the statements on their way to the proxy.
        for _ in range(5):
            time.sleep(0.1)
            client.pgconn.get_cancel().cancel()
    assert [list_sqlstates(client.execute(b"")) for _ in statements] == [[], ["57014"], []]
    assert get_value(observer, "SELECT count(*) FROM item") == 0


@pytest.mark.parametrize("source", ["protocol", "function"])
def test_cancel_of_idle_pipeline_spares_later_statements(observer, client, source):
    pid = client.pgconn.backend_pid
    # Without a Flush, the proxy cannot tell that the statement has ended.
    client.socket.sendall(encode_statement("INSERT INTO item VALUES (1)") + (FLUSH if source == "function" else b""))
    statement = (
        "SELECT count(*) FROM pg_stat_activity WHERE pid = %s AND backend_xid IS NOT NULL AND wait_event = 'ClientRead'"
    )
    wait_until(lambda: get_value(observer, statement, (pid,)), "the statement to end")
    if source == "function":
        observer.execute("SELECT pg_cancel_backend(%s)", (pid,))
    else:
        client.pgconn.get_cancel().cancel()
    observer.execute("SELECT pg_sleep(1)")
    assert list_sqlstates(client.execute(encode_statement("INSERT INTO item VALUES (2)") + SYNC)) == []
    assert get_value(observer, "SELECT count(*) FROM item") == 2


def test_caught_cancel_does_not_fail_the_next_statement_of_its_query(observer, client):
    client.socket.sendall(encode_query(f"{CATCHING_BLOCK}; INSERT INTO item VALUES (1)"))
    wait_for_sleep(observer, client)
    client.pgconn.get_cancel().cancel()
    assert list_sqlstates(client.execute(b"")) == []


def wait_for_sleep(observer, client):
    statement = "SELECT count(*) FROM pg_stat_activity WHERE pid = %s AND wait_event = 'PgSleep'"
    wait_until(lambda: get_value(observer, statement, (client.pgconn.backend_pid,)), "pg_sleep to start")


CATCHING_BLOCK = "DO 'BEGIN PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN END'"
LONG_ERROR_BLOCK = f"DO $$ BEGIN PERFORM pg_sleep(600), '{'x' * 40_000}'; END $$"


@pytest.mark.parametrize(
    ("block", "separator", "expected_sqlstates"),
    [(CATCHING_BLOCK, SYNC, [[], []]), (CATCHING_BLOCK, b"", [[]]), (LONG_ERROR_BLOCK, SYNC, [["57014"], []])],
    ids=["caught", "caught-in-same-request", "long-error"],
)
def test_cancel_interrupts_one_statement_of_a_pipeline(observer, client, block, separator, expected_sqlstates):
    insertion = encode_statement("INSERT INTO item SELECT 1 FROM pg_sleep(1)")
    client.socket.sendall(encode_statement(block) + separator + insertion + SYNC)
    wait_for_sleep(observer, client)
    client.pgconn.get_cancel().cancel()
    assert [list_sqlstates(client.execute(b"")) for _ in expected_sqlstates] == expected_sqlstates
    assert get_value(observer, "SELECT count(*) FROM item") == 1


def test_cancel_reaches_the_statement_behind_an_unrelated_error(shared_cluster, client):
    # The error is a syntax error, which precedes the first point at which the request could be canceled.
    client.query("SELECT pg_advisory_lock(2)")
    with freeze_gateway(shared_cluster):
        client.socket.sendall(encode_query("SELEC") + encode_query("SELECT pg_sleep(20)"))
        # A cancel request can overtake the statements on their way to the proxy.
        for _ in range(5):
            time.sleep(0.1)
            client.pgconn.get_cancel().cancel()
    assert [list_sqlstates(client.execute(b"")) for _ in range(2)] == [["42601"], ["57014"]]


def encode_logged_insertion(cluster, marker):
    """Returns a request that logs `marker`, sleeps until the current term ends, and inserts the amount 2."""
    sleep = f"pg_sleep((baton.get_term() = {cluster.wait_for_primary()['term']})::int * 600 + 1)"
    return encode_query(
        f"DO $$ BEGIN RAISE LOG '% started', '{marker}'; INSERT INTO item SELECT 2 FROM {sleep}; END $$"
    )


def wait_for_marker(cluster, marker):
    wait_until(lambda: f"{marker} started" in cluster.read_tenant_log(), f"the log entry of {marker}")


def test_cancel_is_repeated_after_a_crash_behind_the_reply_of_a_finished_request(shared_cluster, observer, client):
    postmaster_pid = shared_cluster.wait_for_primary()["primary"]["pid"]
    client.socket.sendall(encode_query("SELECT pg_sleep(3)") + encode_logged_insertion(shared_cluster, "canceled"))
    wait_for_sleep(observer, client)
    # The first reply reaches the proxy after the cancel request, which the stopped backend never handles.
    with freeze_gateway(shared_cluster):
        wait_for_marker(shared_cluster, "canceled")
        freeze_tree(postmaster_pid)
        client.pgconn.get_cancel().cancel()
        resume_processes(find_processes(postmaster_pid, "baton proposer"))
    assert list_sqlstates(client.execute(b"")) == []

    crash_primary(shared_cluster)

    assert list_sqlstates(client.execute(b"")) == ["57014"]
    assert get_value(observer, "SELECT count(*) FROM item") == 0


def test_caught_cancel_is_not_repeated_after_a_crash_has_lost_the_reply(shared_cluster, observer, client):
    handler = "RAISE LOG '% started', 'handler'; INSERT INTO item SELECT 1 FROM pg_sleep(3)"
    block = f"DO $$ BEGIN PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN {handler}; END $$"
    client.socket.sendall(encode_query(block) + encode_logged_insertion(shared_cluster, "spared"))
    wait_for_sleep(observer, client)
    client.pgconn.get_cancel().cancel()
    wait_for_marker(shared_cluster, "handler")
    with connect_to_compute(shared_cluster, shared_cluster.wait_for_primary()["primary"]) as direct_connection:
        with freeze_gateway(shared_cluster):
            wait_for_marker(shared_cluster, "spared")
            direct_connection.execute("INSERT INTO item VALUES (3)")  # This makes the earlier commit durable.
            crash_primary(shared_cluster)

    assert [list_sqlstates(client.execute(b"")) for _ in range(2)] == [[], []]
    assert get_value(observer, "SELECT array_agg(amount ORDER BY amount) FROM item") == [1, 2, 3]


def test_cancel_spares_a_begin_that_waits_for_a_backend(shared_cluster):
    shared_cluster.create_tenant("small", settings={"max_connections": "12", "shared_buffers": "32MB"})
    with contextlib.ExitStack() as stack:
        url = shared_cluster.get_url("small")
        clients = [stack.enter_context(contextlib.closing(ProtocolClient(url))) for _ in range(16)]
        for client in clients:
            client.socket.sendall(encode_query("BEGIN"))
        # Some requests get no backend until other sessions end. Those that have one are answered meanwhile.
        time.sleep(1)
        for client in clients:
            client.pgconn.get_cancel().cancel()
        time.sleep(0.5)
        for client in clients:
            client.socket.sendall(encode_query("ROLLBACK"))
        assert [client.execute(b"")[-1] for client in clients] == [("Z", b"T")] * len(clients)


@pytest.mark.parametrize("size_bytes", [100_000, 10_000_000])
def test_large_request_that_waits_for_a_backend_is_canceled(shared_cluster, size_bytes):
    name = f"full_{size_bytes}"
    shared_cluster.create_tenant(name, settings={"max_connections": "12", "shared_buffers": "32MB"})
    with contextlib.ExitStack() as stack:
        url = shared_cluster.get_url(name)
        client, *holders = (stack.enter_context(contextlib.closing(ProtocolClient(url))) for _ in range(16))
        for holder in holders:
            holder.socket.sendall(encode_query("BEGIN"))
        wait_until(lambda: "remaining connection slots" in shared_cluster.read_tenant_log(name), "the backend limit")
        request = encode_statement("SELECT length($1::text), pg_sleep(600)", "x" * size_bytes) + SYNC
        sender = threading.Thread(target=client.socket.sendall, args=[request])
        sender.start()
        # A cancel request can overtake the statement on its way to the proxy.
        while not select.select([client.socket], [], [], 0.1)[0]:
            client.pgconn.get_cancel().cancel()
        sender.join()

        reply = client.execute(b"")

        assert list_sqlstates(reply) == ["57014"] and reply[-1] == ("Z", b"I")
        for holder in holders:
            holder.close()
        assert client.query("SELECT 7") == [("7",)]

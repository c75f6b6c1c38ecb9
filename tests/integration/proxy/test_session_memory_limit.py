"""Whatever a session sends, the proxy retains a bounded amount for it, and other sessions continue."""

import contextlib
import re
import resource
import select
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from support.processes import resume_processes, send_signal
from support.protocol_client import SYNC, ProtocolClient, encode_close, encode_execution, encode_parse, encode_query

MIB = 1 << 20
MAX_GROWTH_BYTES = 400 * MIB


@pytest.fixture
def client(new_cluster):
    """A session of a proxy whose allocations fail beyond MAX_GROWTH_BYTES. Another session must outlast the test."""
    new_cluster.start(node_options={"proxy.wait_limit": "60s"})
    proxy_pid = new_cluster.get_node("proxy-1")["pid"]
    with new_cluster.connect() as other_session, contextlib.closing(ProtocolClient(new_cluster.get_url())) as client:
        data_bytes = int(re.search(r"VmData:\s+(\d+)", Path(f"/proc/{proxy_pid}/status").read_text())[1]) * 1024
        resource.prlimit(proxy_pid, resource.RLIMIT_DATA, (data_bytes + MAX_GROWTH_BYTES, resource.RLIM_INFINITY))
        yield client
        assert other_session.execute("SELECT 1").fetchall() == [(1,)]


def check_limit_error(client):
    *_, message = iter(client.read_message, None)
    assert message[:3] == ("E", "FATAL", "08007")
    assert "limit of 200 MB" in message[3]


def test_transaction_that_replaces_a_large_statement_continues(client):
    client.query("BEGIN")
    for index in range(60):
        client.query(encode_close("report") + encode_parse("report", f"SELECT {index} -- {'x' * 8 * MIB}") + SYNC)
    assert client.query("EXECUTE report") == [("59",)]


def test_skipped_requests_end_only_their_session(client):
    client.socket.sendall(encode_parse("", "SELECT FROM absent"))
    with contextlib.suppress(ConnectionError):
        for _ in range(60):
            client.socket.sendall(encode_query("") * (MIB // 6))
    check_limit_error(client)


def test_held_state_changes_end_only_their_session(new_cluster, client):
    client.query(f"SELECT length(set_config('app.context', repeat('x', {8 * MIB}), false))")
    keepers = [psutil.Process(node["pid"]) for node in new_cluster.list_nodes("keeper")[:2]]
    send_signal(keepers, signal.SIGSTOP)
    try:
        client.socket.sendall(b"".join(encode_query(f"SET app.step = {index}") for index in range(80)))
        check_limit_error(client)
    finally:
        resume_processes(keepers)


def test_session_with_the_largest_movable_state_changes_it_and_moves(cluster):
    with cluster.connect() as connection:
        connection.execute(f"SELECT length(set_config('app.context', repeat('x', {63 * MIB}), false))")
        for statement in ("BEGIN", "SET app.step = 1", "SET app.step = 2", "COMMIT"):
            connection.execute(statement)
        cluster.swap()
        statement = "SELECT length(current_setting('app.context')), current_setting('app.step')"
        assert connection.execute(statement).fetchall() == [(63 * MIB, "2")]


def test_tenant_limit_ends_a_large_session(new_cluster):
    new_cluster.start()
    with contextlib.ExitStack() as stack:

        def open_session(state_mib):
            session = stack.enter_context(contextlib.closing(ProtocolClient(new_cluster.get_url())))
            session.query(f"SELECT length(set_config('app.context', repeat('x', {state_mib * MIB}), false))")
            return session

        # Only medium_session raises the sum above 512 MiB. Its charge is below the average, so an idle session ends.
        small_session = open_session(8)
        large_sessions = [open_session(61) for _ in range(9)]
        medium_session = open_session(40)
        sockets, _, _ = select.select([session.socket for session in large_sessions], [], [], 60)
        assert sockets, "no large session ended above the tenant's limit"
        ended_session = next(session for session in large_sessions if session.socket is sockets[0])
        *_, message = iter(ended_session.read_message, None)
        assert message[:3] == ("E", "FATAL", "57P01")
        assert "limit of 512 MB per tenant" in message[3]
        assert small_session.query("SELECT 1") == medium_session.query("SELECT 1") == [("1",)]


def test_tenant_limit_ignores_what_flow_control_lets_every_session_retain(cluster):
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(ProtocolClient(cluster.get_url()))) for _ in range(140)]
        for session in sessions:
            session.query(f"SELECT length(set_config('app.context', repeat('x', {5 * MIB}), false))")

        assert not select.select([session.socket for session in sessions], [], [], 1)[0]


def test_pipelines_of_small_requests_are_delayed_instead_of_charged(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"proxy.wait_limit": "120s"})
    requests = memoryview((encode_execution("") + SYNC) * 100_000)
    with contextlib.ExitStack() as stack:
        lock_holder = stack.enter_context(cluster.connect())
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        # A whole window of these requests in each session would exceed the tenant's limit.
        sessions = [stack.enter_context(contextlib.closing(ProtocolClient(cluster.get_url()))) for _ in range(160)]
        sent_bytes = {session.socket: 0 for session in sessions}
        for session in sessions:
            session.socket.sendall(encode_parse("", "SELECT pg_advisory_xact_lock_shared(1)"))
        while writable_sockets := select.select(
            [], [socket for socket, count in sent_bytes.items() if count < len(requests)], [], 2
        )[1]:
            for socket in writable_sockets:
                sent_bytes[socket] += socket.send(requests[sent_bytes[socket] :][:MIB])

        assert not select.select(sent_bytes, [], [], 1)[0]


def test_long_pipeline_of_small_requests_gets_every_reply(client):
    request_count = 200_000
    with ThreadPoolExecutor(1) as executor:
        requests = encode_parse("", "SELECT") + (encode_execution("") + SYNC) * request_count
        sending = executor.submit(client.socket.sendall, requests)
        for _ in range(request_count):
            while (kind := client.read_message()[0]) != "Z":
                assert kind in "12TDC"
        sending.result()

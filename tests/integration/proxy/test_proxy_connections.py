"""Routing, authentication, TLS, cancel requests, limits and backpressure."""

import struct

import psutil
import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support import wire
from support.cluster import run_program
from support.libpq_requests import has_result, read_error, read_result, send_query
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until

MIB = 1024 * 1024


def test_tenant_option_reaches_further_database(shared_cluster):
    shared_cluster.query("CREATE DATABASE archive")
    options = "-c baton.tenant=main -c work_mem=7MB"
    rows = shared_cluster.query(
        "SELECT current_database(), current_setting('work_mem')", dbname="archive", options=options
    )
    assert rows == [("archive", "7MB")]


def test_new_tenant_starts_on_first_connection_and_has_own_password(shared_cluster):
    shared_cluster.create_tenant("depot", "--no-start")
    assert shared_cluster.query("SELECT current_database()", name="depot") == [("depot",)]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        shared_cluster.connect("main", dbname="depot")


@pytest.mark.parametrize(
    "parameters, expected_sqlstate, expected_text",
    [
        ({"user": "clerk", "database": "absent"}, "3D000", 'tenant "absent" does not exist'),
        ({"user": "clerk", "database": "Ünvalid name"}, "3D000", "does not exist"),
        ({"user": "baton_agent", "database": "main"}, "28000", "cannot connect through a proxy"),
        ({"database": "main"}, "28000", "names no user"),
        ({"user": "app", "database": "main", "application_name": "x" * 10_000}, "08P01", "the limit is 9500"),
    ],
)
def test_invalid_startup_packet_is_refused(shared_cluster, parameters, expected_sqlstate, expected_text):
    sqlstate, message = wire.request_session(shared_cluster, **parameters)
    assert sqlstate == expected_sqlstate
    assert expected_text in message


def test_proxy_token_is_neither_accepted_from_nor_shown_to_clients(shared_cluster):
    statement = "SELECT coalesce(current_setting('baton.proxy_token', true), '')"
    assert shared_cluster.query(statement, options="-c baton.proxy_token=guess") == [("",)]


@pytest.mark.parametrize("negotiation", ["postgres", "direct"])
def test_tls_certificate_verifies(shared_cluster, negotiation):
    url = make_conninfo(
        shared_cluster.get_url(),
        sslmode="verify-full",
        sslrootcert=shared_cluster.directory / "proxy.crt",
        channel_binding="require",
    )
    assert "TLSv1.3" in run_program("psql", f"{url} sslnegotiation={negotiation}", "-c", r"\conninfo").stdout


@pytest.mark.parametrize("sslmode", ["disable", "require"])
def test_large_values_pass_in_both_directions(shared_cluster, sslmode):
    value = bytes(range(256)) * (20 * MIB // 256)
    assert shared_cluster.query("SELECT %b::bytea", (value,), sslmode=sslmode) == [(value,)]


@pytest.mark.parametrize("sslmode", ["disable", "require"])
def test_client_that_does_not_read_blocks_its_backend(shared_cluster, sslmode):
    proxy = psutil.Process(shared_cluster.get_node("proxy-1")["pid"])
    with shared_cluster.connect(sslmode=sslmode) as connection:
        initial_memory_bytes = proxy.memory_info().rss
        send_query(connection, "SELECT repeat('x', 1000) FROM generate_series(1, 200000)")
        statement = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = 'ClientWrite'"
        for _ in range(20):
            wait_until(lambda: shared_cluster.query(statement, (connection.info.backend_pid,)), "the backend to block")
        assert proxy.memory_info().rss - initial_memory_bytes < 20 * MIB
        assert read_result(connection).ntuples == 200_000
        assert read_result(connection) is None


def test_no_tls_record_exceeds_what_libpq_reads_at_once(shared_cluster):
    """With larger records, the end of a reply can stay inside OpenSSL while the client waits on its socket."""
    url = shared_cluster.get_url()
    for size_bytes in range(16_000, 100_000, 1_500):
        with psycopg.connect(url, autocommit=True, sslmode="require") as connection:
            full_rows = f"SELECT repeat('x', 7000) FROM generate_series(1, {size_bytes // 7000})"
            send_query(connection, f"{full_rows} UNION ALL SELECT repeat('x', {size_bytes % 7000})")
            assert read_result(connection, timeout=10).ntuples == size_bytes // 7000 + 1
            assert read_result(connection, timeout=10) is None


def send_cancel_request(cluster, port_offset, backend_pid, secret_key):
    with wire.connect_to_proxy(cluster, port_offset) as client:
        client.sendall(wire.encode_packet(wire.CANCEL_REQUEST_CODE, struct.pack("!II", backend_pid, secret_key)))
        assert client.recv(1) == b""


def test_cancel_request_works_through_another_proxy(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    with wire.connect_to_proxy(cluster) as client:
        backend_pid, secret_key = wire.log_in(client, cluster.get_url())
        client.sendall(wire.encode_message(b"Q", b"SELECT pg_sleep(600)\0"))
        statement = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = 'PgSleep'"
        wait_until(lambda: cluster.query(statement, (backend_pid,)), "the query to start")

        send_cancel_request(cluster, 2, backend_pid, secret_key ^ 1)
        assert cluster.query(statement, (backend_pid,))
        send_cancel_request(cluster, 2, backend_pid, secret_key)
        assert wire.read_message(client)[0] == b"T"
        assert wire.read_refusal(client)[0] == "57014"


def test_forwarded_cancel_request_has_no_effect_after_its_timeout(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    with wire.connect_to_proxy(cluster) as client:
        backend_pid, secret_key = wire.log_in(client, cluster.get_url())
        # This opens the connection between the proxies.
        send_cancel_request(cluster, 2, backend_pid, secret_key)
        client.sendall(wire.encode_message(b"Q", b"SELECT pg_sleep(6.5)\0"))
        processes = freeze_tree(cluster.get_node("proxy-1")["pid"])
        send_cancel_request(cluster, 2, backend_pid, secret_key)
        resume_processes(processes)

        assert [wire.read_message(client)[0] for _ in range(2)] == [b"T", b"D"]


def test_limits_refuse_quickly_and_recover(new_cluster):
    cluster = new_cluster
    limits = {"proxy.max_connections": 3, "proxy.max_starting_connections": 4, "proxy.startup_timeout": "3s"}
    cluster.start(node_options=limits)

    def try_connect():
        try:
            return cluster.connect()
        except psycopg.OperationalError:
            return None

    connections = [wait_until(try_connect, "a free connection slot") for _ in range(3)]
    assert wire.request_session(cluster, user="app", database="main")[0] == "53300"
    send_query(connections[0], "SELECT pg_sleep(600)")
    wait_until(lambda: connections[0].cancel() or has_result(connections[0], 0.1), "the cancellation")
    assert read_error(connections[0])[0] == "57014"
    for connection in connections:
        connection.close()

    silent_clients = [wire.connect_to_proxy(cluster) for _ in range(5)]
    assert "max_starting_connections=4" in wire.read_refusal(silent_clients.pop())[1]
    assert [client.recv(1) for client in silent_clients] == [b""] * 4

    with wire.connect_to_proxy(cluster) as client:
        client.sendall(wire.encode_startup_packet(user="app", database="main"))
        assert wire.read_message(client)[0] == b"R"
        assert wire.read_refusal(client) == ("57P03", "the connection was not established within 3 s")
    assert cluster.query("SELECT 1") == [(1,)]


def test_many_simultaneous_connections_are_held_through_swap(shared_cluster):
    cluster, client_count = shared_cluster, 400
    cluster.create_tenant("busy", settings={"max_connections": 500})
    url, tenant = cluster.get_url("busy"), cluster.wait_for_primary("busy")
    freeze_tree(tenant["primary"]["pid"])

    clients = [wire.connect_to_proxy(cluster) for _ in range(client_count)]
    for client in clients:
        client.sendall(wire.encode_startup_packet(user="app", database="busy"))
    for client in clients:
        assert wire.read_message(client)[0] == b"R"
    with psycopg.connect(url) as connection:
        assert connection.execute("SELECT baton.get_term()").fetchall() == [(tenant["term"] + 1,)]
    for client in clients:
        client.close()


def test_wrong_credentials_do_not_resume_suspended_tenant(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("sleeper", "--suspend-after", "2s")
    cluster.query("CREATE ROLE courier LOGIN PASSWORD 'correct'", name="sleeper")
    courier = {"user": "courier", "password": "correct", "channel_binding": "require"}

    for credentials in (courier, {"sslmode": "disable"}):
        wait_until(lambda: cluster.get_tenant("sleeper")["primary"] is None, "the suspension")
        term = cluster.get_tenant("sleeper")["term"]
        for user in ("app", "courier", "absent"):
            with pytest.raises(psycopg.OperationalError, match=f'password authentication failed for user "{user}"'):
                cluster.connect("sleeper", user=user, password="wrong")
        with wire.connect_to_proxy(cluster) as client:
            client.sendall(wire.encode_startup_packet(user="app", database="sleeper"))
            assert wire.read_message(client)[0] == b"R"
        assert cluster.get_tenant("sleeper")["term"] == term

        rows = cluster.query("SELECT current_user, baton.get_term()", name="sleeper", **credentials)
        assert rows == [(credentials.get("user", "app"), term + 1)]

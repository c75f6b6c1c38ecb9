"""A cluster off loopback: each node has a network namespace, and the test records the packets between them."""

import contextlib
import secrets
import socket
import threading
from pathlib import Path

import psycopg
import pytest
from botocore.exceptions import ClientError
from psycopg.conninfo import conninfo_to_dict

from faults.configuration import PRIMARY_PORT, S3_PORT
from support import rpc
from support.cluster import BATON, run_program
from support.computes import read_proxy_token
from support.control_plane import make_s3_client
from support.libpq_requests import read_error, send_query
from support.monitoring import get_http_addresses, make_monitoring_context, send_authorized_request, send_request
from support.namespaces import needs_namespaces, run_in_namespaces
from support.waiting import wait_until

ALL_PROTOCOLS = 3
FORCE_RECEIVE_BUFFER = 33
pytestmark = needs_namespaces


@pytest.fixture(scope="module")
def deployment():
    with run_in_namespaces(etcd=3) as cluster:
        yield cluster


@contextlib.contextmanager
def record_packets():
    """Yields the packets that the test's router namespace sees."""
    packets, should_stop = [], threading.Event()

    def receive_packets():
        while not should_stop.is_set():
            with contextlib.suppress(TimeoutError):
                packets.append(tap.recv(1 << 17))

    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, FORCE_RECEIVE_BUFFER, 1 << 28)
        tap.settimeout(0.1)
        thread = threading.Thread(target=receive_packets)
        thread.start()
        try:
            yield packets
        finally:
            should_stop.set()
            thread.join()


def get_compute_address(deployment, name):
    primary = deployment.get_tenant(name)["primary"]
    port = (Path(primary["data_dir"]) / "postmaster.pid").read_text().splitlines()[3]
    return {"host": deployment.hosts[primary["agent"]], "port": port}


def test_no_data_or_credential_crosses_the_network_in_the_clear(deployment):
    marker = secrets.token_hex(8)
    with record_packets() as packets:
        deployment.create_tenant(f"t{marker}", "--replicas=1")
        deployment.query(f"CREATE TABLE parcel AS SELECT '{marker}' AS label", name=f"t{marker}")
        deployment.swap(f"t{marker}")
        for replica in (False, True):
            assert deployment.query("TABLE parcel", name=f"t{marker}", replica=replica) == [(marker,)]
        deployment.run("tenant", "flush", f"t{marker}")
        for address in get_http_addresses(deployment).values():
            assert send_authorized_request(deployment, address, "/metrics")[0] == 200
        # This shows that the recording reveals plaintext.
        with rpc.connect_to_address(f"{deployment.hosts['blob-1']}:{S3_PORT}") as client:
            client.sendall(b"control text")
        wait_until(lambda: any(b"control text" in packet for packet in packets), "the control text")
    # Unencrypted RPC, PostgreSQL, etcd, S3 and monitoring connections would each contain one of these.
    for text in (marker, rpc.derive_token(deployment), "baton.proxy_token", "SCRAM-SHA-256", "HTTP/1.1"):
        assert len(packets) > 1000 and not any(text.encode() in packet for packet in packets), text


def test_replication_connection_is_encrypted(deployment):
    deployment.create_tenant("publisher", "--set=wal_level=logical")
    with record_packets() as packets, deployment.connect("publisher", admin=True, replication="database") as connection:
        assert connection.execute("IDENTIFY_SYSTEM").fetchone()[3] == "publisher"
    for text in (b"IDENTIFY_SYSTEM", b"baton.proxy_token"):
        assert packets and not any(text in packet for packet in packets), text


def test_http_listeners_need_tls_and_the_monitoring_token(deployment):
    context, timeline = make_monitoring_context(deployment), int(deployment.get_tenant("large")["timeline"], 16)
    token = deployment.run("monitoring", "token").stdout.strip()
    password = conninfo_to_dict(deployment.get_url("large", admin=True))["password"]
    for address in get_http_addresses(deployment).values():
        assert send_request(address, "/health", context=context) == (200, "up\n")
        assert send_request(address, "/metrics", context=context)[0] == 401
        for wrong_token in (token[::-1], password, rpc.derive_token(deployment, timeline)):
            headers = {"Authorization": f"Bearer {wrong_token}"}
            assert send_request(address, "/metrics", headers=headers, context=context)[0] == 401
        status, text = send_request(address, "/metrics", headers={"Authorization": f"Bearer {token}"})
        assert status == 400 and "requires https://" in text


def test_blob_service_needs_tls_and_its_key(deployment, tmp_path):
    (tmp_path / "authority.crt").write_text(deployment.run("monitoring", "authority").stdout)
    address = f"{deployment.hosts['blob-1']}:{S3_PORT}"
    options = {"endpoint_url": f"https://{address}", "verify": str(tmp_path / "authority.crt")}
    client, content = make_s3_client(deployment, **options), secrets.token_bytes(3_000_001)
    client.put_object(Bucket="baton", Key="probe", Body=content)
    assert client.get_object(Bucket="baton", Key="probe", Range="bytes=7-")["Body"].read() == content[7:]

    assert send_request(address, "/baton/probe", context=make_monitoring_context(deployment))[0] == 403
    timeline = int(deployment.get_tenant("large")["timeline"], 16)
    for wrong_key in ("wrong", rpc.derive_token(deployment, timeline)):
        with pytest.raises(ClientError, match="SignatureDoesNotMatch"):
            make_s3_client(deployment, aws_secret_access_key=wrong_key, **options).get_object(
                Bucket="baton", Key="probe"
            )
    with pytest.raises(ClientError, match="400"):
        make_s3_client(deployment).get_object(Bucket="baton", Key="probe")


@pytest.mark.parametrize("replica", [False, True])
@pytest.mark.parametrize("channel_binding", ["prefer", "require", "disable"])
def test_verified_client_reaches_compute_over_tls(deployment, replica, channel_binding):
    options = {"sslmode": "verify-full", "sslrootcert": deployment.directory / "proxy.crt"}
    statement = "SELECT version FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
    rows = deployment.query(statement, name="large", replica=replica, channel_binding=channel_binding, **options)
    assert rows == [("TLSv1.3",)]


def test_sslinfo_describes_the_connection_to_the_proxy(deployment):
    deployment.query("CREATE EXTENSION sslinfo", name="large", admin=True)
    statement = (
        "SELECT ssl_is_used(), ssl_version(), ssl_cipher() = cipher FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
    )
    assert deployment.query(statement, name="large") == [(True, "TLSv1.3", True)]


def test_agent_connects_over_tls(deployment):
    statement = "SELECT DISTINCT ssl FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE usename = 'baton_agent'"
    assert deployment.query(statement, name="large", admin=True) == [(True,)]


def test_large_values_and_cancel_requests_pass(deployment):
    value = secrets.token_bytes(20_000_000)
    with contextlib.closing(deployment.connect("large")) as connection, deployment.connect("large") as observer:
        connection.execute("CREATE TABLE large_value AS SELECT %b AS value", (value,))
        assert deployment.query("SELECT value = %b FROM large_value", (value,), "large", replica=True) == [(True,)]
        assert connection.execute("TABLE large_value", binary=True).fetchall() == [(value,)]
        send_query(connection, "SELECT pg_sleep(600)")
        statement = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: observer.execute(statement).rowcount, "the query to start")
        connection.cancel()
        assert read_error(connection)[0] == "57014"


def test_unencrypted_connections_are_refused_despite_valid_credentials(deployment):
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        deployment.connect("large", sslmode="disable")
    token = read_proxy_token(deployment.get_tenant("large")["primary"])
    target = {**get_compute_address(deployment, "large"), "options": f"-c baton.proxy_token={token}"}
    with pytest.raises(psycopg.OperationalError, match="no encryption"):
        deployment.connect("large", sslmode="disable", **target)
    for role in ("keeper", "pageserver", "agent", "proxy", "controller"):
        with rpc.connect_to_address(deployment.get_node(f"{role}-1")["address"]) as client:
            client.sendall(rpc.make_hello() + rpc.make_frame(rpc.REQUEST, "GetNodeStatusRequest", ""))
            with contextlib.suppress(ConnectionError):
                assert role.encode() not in client.recv(4096, socket.MSG_WAITALL)


def test_proxy_refuses_compute_with_certificate_of_another_tenant(deployment):
    directory, other = (Path(deployment.get_tenant(name)["primary"]["data_dir"]) for name in ("quota", "large"))
    for name in ("server.crt", "server.key"):
        (directory / name).write_bytes((other / name).read_bytes())
    term = deployment.get_tenant("quota")["term"]
    deployment.query("SELECT pg_reload_conf()", name="quota", admin=True)

    # No client reaches that compute any more, so the proxy has it replaced.
    def is_replaced():
        with contextlib.suppress(psycopg.OperationalError):
            return deployment.query("SELECT baton.get_term()", name="quota")[0][0] > term

    wait_until(is_replaced, "a new primary")


def test_compute_ends_the_sessions_of_a_vanished_proxy(deployment):
    def get_proxy(node_id):
        return {"host": deployment.hosts[node_id], "port": PRIMARY_PORT}

    term, agents = deployment.get_tenant("large")["term"], deployment.list_node_ids("agent")
    with contextlib.closing(deployment.connect("large", **get_proxy("proxy-1"))) as connection:
        connection.execute("SELECT pg_advisory_lock(1)")
        # Without the acknowledgement of its last reply, the compute would retransmit instead of probing.
        compute_address = "{host}:{port}".format(**get_compute_address(deployment, "large"))
        command = [*deployment.network.get_command_prefix(deployment.get_tenant("large")["primary"]["agent"]), "ss"]
        wait_until(lambda: "unacked" not in run_program(*command, "-tni", "src", compute_address).stdout, "an ACK")
        deployment.network.drop_packets("vanished", [(["proxy-1"], agents), (agents, ["proxy-1"])])
        deployment.kill_node("proxy-1")
        rows = deployment.query(
            "SELECT baton.get_term(), pg_advisory_lock(1)",
            None,
            "large",
            options="-c lock_timeout=60s",
            **get_proxy("proxy-2"),
        )
    deployment.network.restore_packets("vanished")
    deployment.start_node("proxy-1")
    assert rows[0][0] == term


def test_proxy_refuses_to_listen_off_loopback_without_certificate(deployment):
    flags = [f"--{key}=0.0.0.0:0" for key in ("listen", "primary_listen", "replica_listen")]
    flags += ["--advertise_host=localhost", "--data_dir=data/unprotected", "--tls_certificate_file=", "--tls_key_file="]
    command = [BATON, "serve", "proxy", "--config", "nodes/proxy-1.toml", *flags]
    result = run_program(*command, cwd=deployment.directory, check=False, timeout=30)
    assert result.returncode == 1 and "without tls_certificate_file" in result.stderr

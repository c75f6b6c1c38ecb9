"""What other processes of the machine get from a cluster on loopback."""

import os
import socket
import tomllib

import psutil
import pytest

from support.cluster import CLIENT_ENVIRONMENT, run_program
from support.computes import read_proxy_token
from support.monitoring import get_http_addresses
from support.preshared_keys import make_client_context
from support.processes import kill_tree
from support.rpc import connect_to_address, derive_token
from support.waiting import wait_until

FOREIGN_USER_ID = 54321
LINK_PREAMBLE = b"\0\0\0\x08\x04\xd2\x42\x54"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a socket")


@pytest.mark.parametrize("user_id", [os.geteuid(), pytest.param(FOREIGN_USER_ID, marks=needs_root)])
def test_listener_on_a_stopped_nodes_port_gets_no_token(cluster, user_id):
    timelines = [0, int(cluster.wait_for_primary()["timeline"], 16)]
    host, port = cluster.get_node("keeper-1")["address"].split(":")
    cluster.stop_node("keeper-1")
    messages = []

    def receive_first_message():
        """Returns whether 30 clients have connected, among them a node and the compute."""
        with listener.accept()[0] as connection:
            connection.settimeout(60)
            messages.append(connection.recv(4096))
        assert not any(derive_token(cluster, timeline).encode() in messages[-1] for timeline in timelines)
        return len(messages) >= 30 and all(b"%016x/" % timeline in b"".join(messages) for timeline in timelines)

    with socket.create_server((host, int(port))) as listener:
        os.fchown(listener.fileno(), user_id, -1)
        listener.settimeout(60)
        wait_until(receive_first_message, "the handshakes of a node and of the compute", interval=0)


def complete_link_handshake(address, token):
    with connect_to_address(address) as connection:
        connection.sendall(LINK_PREAMBLE)
        make_client_context(token).wrap_socket(connection).close()


def test_restarted_replica_refuses_the_links_of_its_predecessor(cluster):
    def find_replica(previous_pid=None):
        return next((entry for entry in cluster.get_tenant()["replicas"] if entry["pid"] != previous_pid), None)

    cluster.run("tenant", "set", "main", "--replicas=1")
    first = wait_until(find_replica, "a replica")
    token = read_proxy_token(first)
    complete_link_handshake(first["address"], token)
    assert cluster.query("SELECT 1", replica=True) == [(1,)]

    kill_tree(first["pid"])
    second = wait_until(lambda: find_replica(first["pid"]), "the next replica")

    complete_link_handshake(second["address"], read_proxy_token(second))
    with pytest.raises(OSError, match="EOF|reset"):
        complete_link_handshake(second["address"], token)
    assert cluster.query("SELECT 1", replica=True) == [(1,)]


def test_nodes_verify_the_certificate_of_the_local_blob_service(shared_cluster):
    for node_id in ("controller-1", "keeper-1", "pageserver-1"):
        settings = tomllib.loads((shared_cluster.directory / f"nodes/{node_id}.toml").read_text())
        assert settings["object_store"]["endpoint"].startswith("https://")


def test_agent_ignores_the_client_certificate_of_its_user(new_cluster, tmp_path, monkeypatch):
    (tmp_path / ".postgresql").mkdir()
    (tmp_path / ".postgresql/postgresql.crt").write_text("invalid")
    monkeypatch.setitem(CLIENT_ENVIRONMENT, "HOME", str(tmp_path))

    new_cluster.start()

    assert new_cluster.query("SELECT 1") == [(1,)]


def test_only_a_tenants_process_needs_the_monitoring_token(cluster):
    addresses = get_http_addresses(cluster)
    compute_user_id = psutil.Process(cluster.wait_for_primary()["primary"]["pid"]).uids().real
    with cluster.connect(admin=True) as connection:
        connection.execute("CREATE TABLE response (status int)")
        for url in (f"http://{addresses['proxy-1']}/metrics", f"http://{addresses['controller-1']}/"):
            command = f"curl --silent --noproxy '*' --output /dev/null --write-out '%{{http_code}}' {url}"
            connection.execute(f"COPY response FROM PROGRAM $${command}$$")
            assert run_program("sh", "-c", command, user=compute_user_id, cwd="/").stdout == "200"
        assert connection.execute("TABLE response").fetchall() == [(401,), (401,)]

"""What other processes of the machine get from a cluster on loopback."""

import contextlib
import ctypes
import os

import psutil

from support.cluster import run_program
from support.foreign_listener import FOREIGN_USER_ID, needs_root, receive_first_messages
from support.monitoring import get_http_addresses
from support.rpc import derive_token

SYS_PIDFD_GETFD = 438


def change_listener_owner(node):
    port = int(node["address"].split(":")[1])
    sockets = psutil.Process(node["pid"]).connections("tcp")
    listener = next(entry for entry in sockets if entry.status == "LISTEN" and entry.laddr.port == port)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, process_descriptor := os.pidfd_open(node["pid"]))
        stack.callback(os.close, copy := ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process_descriptor, listener.fd, 0))
        os.fchown(copy, FOREIGN_USER_ID, FOREIGN_USER_ID)


@needs_root
def test_another_users_listener_on_a_stopped_nodes_port_gets_no_cluster_token(cluster):
    assert derive_token(cluster).encode() not in receive_first_messages(cluster, "keeper-1")


@needs_root
def test_nodes_of_another_user_stay_reachable(cluster):
    for role in ("keeper", "controller", "pageserver"):
        for node in cluster.list_nodes(role):
            change_listener_owner(node)
    cluster.stop_node("proxy-1")
    cluster.start_node("proxy-1")
    cluster.wait_until_up("proxy-1")
    cluster.create_tenant("depot")
    assert cluster.query("SELECT 1", name="depot") == [(1,)]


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

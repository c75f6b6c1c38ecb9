"""The open bugs of COMMIT PREPARED after a swap, while the waiters for its locks hold every backend."""

import contextlib

from support.known_issues import expect_bug, mark_open_bug
from support.libpq_requests import send_query
from support.links import get_proxy_parameters
from support.processes import freeze_tree, kill_trees, resume_processes
from support.protocol_client import ProtocolClient
from support.waiting import wait_until

TENANT = "shop"
BACKEND_LIMIT = 12
REPLY_TIMEOUT = 12


@contextlib.contextmanager
def prepare_transaction(cluster):
    """Yields the coordinator of the prepared transaction 'order' on proxy-1, and idle connections on proxy-2."""
    cluster.start("--proxies", 2, node_options={"proxy-2.wait_limit": "60s"})
    cluster.create_tenant(TENANT, settings={"max_connections": BACKEND_LIMIT, "max_prepared_transactions": 1})
    parameters = [get_proxy_parameters(cluster, TENANT, index) for index in range(2)]
    with contextlib.ExitStack() as stack:
        coordinator = stack.enter_context(contextlib.closing(ProtocolClient(cluster.get_url(TENANT), **parameters[0])))
        waiters = [
            stack.enter_context(contextlib.closing(cluster.connect(TENANT, **parameters[1])))
            for _ in range(BACKEND_LIMIT + 2)
        ]
        coordinator.query("CREATE TABLE stock AS SELECT 0 AS quantity")
        coordinator.query("BEGIN; UPDATE stock SET quantity = 100; PREPARE TRANSACTION 'order'")
        yield coordinator, waiters


def occupy_backends(cluster, waiters):
    for waiter in waiters:
        send_query(waiter, "UPDATE stock SET quantity = quantity + 1")
    wait_until(lambda: "remaining connection slots" in cluster.read_tenant_log(TENANT), "the backend limit")


def execute_with_timeout(client, statement):
    client.socket.settimeout(REPLY_TIMEOUT)
    try:
        client.query(statement)
    except OSError as error:
        raise AssertionError(f"no reply to {statement} within {REPLY_TIMEOUT} s: {error}") from error


@mark_open_bug(is_timing_dependent=True)
def test_session_with_a_lost_transaction_commits_a_prepared_transaction(new_cluster):
    cluster = new_cluster
    with prepare_transaction(cluster) as (coordinator, waiters):
        coordinator.query("BEGIN; SELECT 1")
        primary_pid = cluster.wait_for_primary(TENANT)["primary"]["pid"]
        # proxy-1 cannot reopen the coordinator's session before the waiters have every backend.
        processes = freeze_tree(cluster.get_node("proxy-1")["pid"])
        try:
            kill_trees([primary_pid])
            occupy_backends(cluster, waiters)
        finally:
            resume_processes(processes)

        with expect_bug():
            execute_with_timeout(coordinator, "ROLLBACK")
            execute_with_timeout(coordinator, "COMMIT PREPARED 'order'")


@mark_open_bug(is_timing_dependent=True)
def test_listener_commits_a_prepared_transaction(new_cluster):
    cluster = new_cluster
    with prepare_transaction(cluster) as (coordinator, waiters):
        coordinator.query("LISTEN orders")
        processes = freeze_tree(cluster.get_node("proxy-1")["pid"])
        try:
            cluster.run("tenant", "swap", TENANT)
            occupy_backends(cluster, waiters)
        finally:
            resume_processes(processes)

        with expect_bug():
            execute_with_timeout(coordinator, "COMMIT PREPARED 'order'")

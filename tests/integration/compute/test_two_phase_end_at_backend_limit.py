"""A coordinator can end a prepared transaction while the waiters for its locks hold every backend."""

import contextlib
import time

import psutil
import pytest
from psycopg.pq import DiagnosticField

from support.libpq_requests import read_result, send_query
from support.links import get_proxy_parameters
from support.processes import freeze_tree, kill_trees, list_process_tree, resume_processes
from support.protocol_client import SYNC, ProtocolClient, encode_close, encode_execution, encode_parse
from support.waiting import wait_until

BACKEND_LIMIT = 12
# Two connections are reserved for superusers, and the reserved pool can hold a third one.
ORDINARY_BACKEND_COUNT = BACKEND_LIMIT - 3
WAITER_COUNT = BACKEND_LIMIT + 2
INCREMENT = "UPDATE stock SET quantity = quantity + 1"
STATEMENT = "/* trace /* nested */ id */ -- line\nCOMMIT /**/ PREPARED 'order'"
NAMED_EXECUTION = encode_close("unused") + encode_execution("finish") + SYNC


@pytest.mark.parametrize(
    "name, request_body",
    [("comment", STATEMENT), ("named", NAMED_EXECUTION), ("moved", "COMMIT PREPARED 'order'")],
    ids=["comment", "named", "moved"],
)
def test_prepared_transaction_ends_at_the_backend_limit(new_cluster, name, request_body):
    cluster = new_cluster
    cluster.start("--proxies", 2, node_options={"proxy.wait_limit": "40s"})
    cluster.create_tenant(name, settings={"max_connections": BACKEND_LIMIT, "max_prepared_transactions": 1})
    with contextlib.ExitStack() as stack:
        coordinator = ProtocolClient(cluster.get_url(name), **get_proxy_parameters(cluster, name, 0))
        stack.callback(coordinator.close)
        waiter_parameters = get_proxy_parameters(cluster, name, 1)
        waiters = [
            stack.enter_context(contextlib.closing(cluster.connect(name, **waiter_parameters)))
            for _ in range(BACKEND_LIMIT + 2)
        ]
        coordinator.query("CREATE TABLE stock AS SELECT 0 AS quantity")
        coordinator.query(encode_parse("finish", "COMMIT PREPARED 'order'") + SYNC)
        coordinator.query("BEGIN; UPDATE stock SET quantity = 100; PREPARE TRANSACTION 'order'")
        with contextlib.ExitStack() as freeze:
            if name == "moved":
                # The coordinator's proxy cannot reopen its session before the waiters have every backend.
                primary_pid = cluster.wait_for_primary(name)["primary"]["pid"]
                freeze.callback(resume_processes, freeze_tree(cluster.get_node("proxy-1")["pid"]))
                kill_trees([primary_pid])
            for waiter in waiters:
                send_query(waiter, "UPDATE stock SET quantity = quantity + 1")
            wait_until(lambda: "remaining connection slots" in cluster.read_tenant_log(name), "the backend limit")

        coordinator.query(request_body)

        assert [read_result(waiter).command_status for waiter in waiters] == [b"UPDATE 1"] * len(waiters)
        assert coordinator.query("TABLE stock") == [(str(100 + len(waiters)),)]


def test_moved_session_with_a_pinning_setting_leaves_the_reserved_backend_free(new_cluster):
    cluster, name = new_cluster, "pinned"
    cluster.start("--proxies", 2, node_options={"proxy.wait_limit": "40s"})
    cluster.create_tenant(name, settings={"max_connections": BACKEND_LIMIT, "max_prepared_transactions": 1})
    parameters = [get_proxy_parameters(cluster, name, index) for index in range(2)]
    with contextlib.ExitStack() as stack:
        pinned = stack.enter_context(contextlib.closing(cluster.connect(name, **parameters[0])))
        pinned.execute("SET idle_session_timeout = '1h'")
        tenant = cluster.wait_for_primary(name)
        with contextlib.ExitStack() as freeze:
            freeze.callback(resume_processes, freeze_tree(cluster.get_node("proxy-1")["pid"]))
            kill_trees([tenant["primary"]["pid"]])
            coordinator, *waiters = [
                stack.enter_context(contextlib.closing(cluster.connect(name, **parameters[1])))
                for _ in range(BACKEND_LIMIT + 3)
            ]
            coordinator.execute("CREATE TABLE stock AS SELECT 0 AS quantity")
            coordinator.execute("BEGIN; UPDATE stock SET quantity = 100; PREPARE TRANSACTION 'order'")
            for waiter in waiters:
                send_query(waiter, "UPDATE stock SET quantity = quantity + 1")
            wait_until(lambda: "remaining connection slots" in cluster.read_tenant_log(name), "the backend limit")
        # No client can observe that proxy-1 has reopened the pinned session.
        time.sleep(3)

        coordinator.execute("COMMIT PREPARED 'order'")

        assert [read_result(waiter).command_status for waiter in waiters] == [b"UPDATE 1"] * len(waiters)


def count_lock_waiters(postmaster_pid):
    waiter_count = 0
    for process in list_process_tree(postmaster_pid):
        with contextlib.suppress(psutil.NoSuchProcess):
            waiter_count += " waiting" in " ".join(process.cmdline())
    return waiter_count


def end_prepared_transaction_from_moved_session(cluster, statement, waiter_statement):
    """The coordinator has run `statement`. Returns the waiters' SQLSTATEs and the sum of their increments."""
    name = "shop"
    cluster.start("--proxies", 2, node_options={"proxy-2.wait_limit": "60s"})
    cluster.create_tenant(name, settings={"max_connections": BACKEND_LIMIT, "max_prepared_transactions": 1})
    with contextlib.ExitStack() as stack:
        coordinator = ProtocolClient(cluster.get_url(name), **get_proxy_parameters(cluster, name, 0))
        stack.callback(coordinator.close)
        waiter_parameters = get_proxy_parameters(cluster, name, 1)
        waiters = [
            stack.enter_context(contextlib.closing(cluster.connect(name, **waiter_parameters)))
            for _ in range(WAITER_COUNT)
        ]
        coordinator.query("CREATE TABLE stock AS SELECT 0 AS quantity")
        coordinator.query("BEGIN; UPDATE stock SET quantity = 100; PREPARE TRANSACTION 'order'")
        coordinator.query(statement)
        tenant = cluster.wait_for_primary(name)
        primary_pid = tenant["primary"]["pid"]
        with contextlib.ExitStack() as freeze:
            # proxy-1 cannot reopen the coordinator's session before the waiters have every backend.
            freeze.callback(resume_processes, freeze_tree(cluster.get_node("proxy-1")["pid"]))
            kill_trees([primary_pid]) if statement.startswith("BEGIN") else cluster.run("tenant", "swap", name)
            # A session that must first be reopened could be queued behind the coordinator.
            for waiter in waiters:
                waiter.execute("SELECT")
            for waiter in waiters:
                send_query(waiter, waiter_statement)
            successor_pid = cluster.wait_for_primary(name, above_term=tenant["term"])["primary"]["pid"]
            # The log cannot show this, because reopening the idle sessions already reaches the limit.
            wait_until(lambda: count_lock_waiters(successor_pid) >= ORDINARY_BACKEND_COUNT, "a waiter in each backend")

        coordinator.socket.settimeout(12)
        if statement.startswith("BEGIN"):
            coordinator.query("ROLLBACK")
        coordinator.query("COMMIT PREPARED 'order'")

        sqlstates = [read_result(waiter).error_field(DiagnosticField.SQLSTATE) for waiter in waiters]
        return [sqlstate for sqlstate in sqlstates if sqlstate], cluster.query("TABLE stock", name=name)[0][0] - 100


@pytest.mark.parametrize("statement", ["BEGIN; SELECT 1", "LISTEN orders"], ids=["lost_transaction", "listener"])
def test_moved_session_takes_the_backend_of_one_lock_waiter(new_cluster, statement):
    result = end_prepared_transaction_from_moved_session(new_cluster, statement, INCREMENT)
    assert result == ([b"40P01"], WAITER_COUNT - 1)


def test_lock_waiter_can_catch_the_deadlock_error(new_cluster):
    block = f"DO 'BEGIN {INCREMENT}; EXCEPTION WHEN deadlock_detected THEN RAISE SQLSTATE ''P0100''; END'"
    sqlstates, increment_count = end_prepared_transaction_from_moved_session(new_cluster, "LISTEN orders", block)
    assert set(sqlstates) == {b"P0100"} and increment_count == WAITER_COUNT - len(sqlstates)


def test_lock_waiter_that_retries_in_its_transaction_loses_its_backend(new_cluster):
    attempt = f"BEGIN {INCREMENT}; RETURN; EXCEPTION WHEN deadlock_detected OR query_canceled THEN END"
    block = f"DO 'BEGIN LOOP {attempt}; END LOOP; END'"
    sqlstates, increment_count = end_prepared_transaction_from_moved_session(new_cluster, "LISTEN orders", block)
    assert set(sqlstates) == {b"40P01"} and increment_count == WAITER_COUNT - len(sqlstates)

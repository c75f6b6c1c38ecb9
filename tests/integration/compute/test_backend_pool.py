"""Sessions share few backends, and never wait for each other below the backend limit."""

import contextlib
import hashlib
import os
import resource
import select
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.waiting import wait_until

BACKEND_LIMIT = 12


def list_compute_processes(cluster, tenant, title):
    postmaster_pid = cluster.get_tenant(tenant)["primary"]["pid"]
    pids = []
    for pid in Path(f"/proc/{postmaster_pid}/task/{postmaster_pid}/children").read_text().split():
        with contextlib.suppress(OSError):
            pids += [pid] * (title in Path(f"/proc/{pid}/cmdline").read_text())
    return pids


def read_status_number(pid, field):
    return int(Path(f"/proc/{pid}/status").read_text().split(f"\n{field}:")[1].split()[0])


@contextlib.contextmanager
def open_sessions(cluster, session_count, tenant="main", admin=False):
    url = cluster.get_url(tenant, admin=admin)
    with ThreadPoolExecutor(8) as pool, contextlib.ExitStack() as stack:
        sessions = list(pool.map(lambda _: psycopg.connect(url, autocommit=True), range(session_count)))
        for session in sessions:
            stack.callback(session.close)
        yield sessions


def wait_for_event_count(connection, wait_event, expected_count):
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = %s"
    wait_until(lambda: connection.execute(query, [wait_event]).fetchone()[0] == expected_count, wait_event)


@pytest.fixture(scope="module")
def small_tenant(shared_cluster):
    shared_cluster.create_tenant("small", settings={"max_connections": BACKEND_LIMIT, "baton.max_sessions": 30})
    return "small"


def test_idle_sessions_need_no_backend_no_wakeup_and_little_memory(shared_cluster):
    session_count = 500
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    shared_cluster.create_tenant("many")
    shared_cluster.query("SELECT 1", name="many")
    [gateway_pid] = list_compute_processes(shared_cluster, "many", "baton gateway")
    initial_kb = read_status_number(gateway_pid, "VmRSS")
    with open_sessions(shared_cluster, session_count, "many") as sessions:
        for index, session in enumerate(sessions):
            assert session.execute("SELECT %s::int", [index]).fetchone() == (index,)
        assert len(list_compute_processes(shared_cluster, "many", "postgres")) < session_count / 5
        assert read_status_number(gateway_pid, "VmRSS") - initial_kb < 30 * session_count
        initial_switch_count = read_status_number(gateway_pid, "voluntary_ctxt_switches")
        time.sleep(1)
        assert read_status_number(gateway_pid, "voluntary_ctxt_switches") - initial_switch_count < 100


def test_lock_holder_and_short_requests_pass_blocked_sessions(shared_cluster):
    waiter_count = min(2 * os.cpu_count() + 8, 200)
    with open_sessions(shared_cluster, waiter_count + 2) as (holder, observer, *waiters):
        holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
        with ThreadPoolExecutor(waiter_count) as pool:
            futures = [pool.submit(waiter.execute, "SELECT pg_advisory_xact_lock(1)") for waiter in waiters]
            try:
                wait_for_event_count(observer, "advisory", waiter_count)
            finally:
                holder.execute("COMMIT")
        assert [future.result().rowcount for future in futures] == [1] * waiter_count


def test_ordinary_role_gets_every_connection_that_is_not_reserved(shared_cluster):
    shared_cluster.create_tenant("full", settings={"max_connections": BACKEND_LIMIT})
    query = "SELECT count(*) > 0 FROM pg_stat_activity WHERE usename = 'baton_agent'"
    wait_until(lambda: shared_cluster.query(query, name="full", admin=True) == [(True,)], "the agent's connection")
    with open_sessions(shared_cluster, BACKEND_LIMIT - 2, "full") as holders:
        for holder in holders:
            holder.execute("BEGIN")
        assert shared_cluster.query("SHOW max_connections", name="full", admin=True) == [(str(BACKEND_LIMIT),)]


def test_statement_is_prepared_while_transactions_hold_every_backend(shared_cluster):
    shared_cluster.create_tenant("exhausted", settings={"max_connections": BACKEND_LIMIT})
    with open_sessions(shared_cluster, BACKEND_LIMIT + 1, "exhausted") as (preparing, *holders):
        for holder in holders:
            holder.pgconn.send_query(b"BEGIN")
        wait_until(lambda: "remaining connection slots" in shared_cluster.read_tenant_log("exhausted"), "the limit")

        for name in (b"first", b"second"):
            assert preparing.pgconn.prepare(name, b"SELECT 7").error_message == b""
        for holder in holders:
            holder.close()
        assert preparing.pgconn.exec_prepared(b"first", None).get_value(0, 0) == b"7"


@pytest.mark.parametrize("command, is_extended", [("COMMIT", False), ("ROLLBACK", True)])
def test_prepared_transaction_ends_while_its_waiters_hold_every_backend(shared_cluster, command, is_extended):
    name = f"prepared_{command.lower()}"
    shared_cluster.create_tenant(name, settings={"max_connections": BACKEND_LIMIT, "max_prepared_transactions": 1})
    with open_sessions(shared_cluster, BACKEND_LIMIT + 3, name) as (coordinator, *waiters):
        coordinator.execute("CREATE TABLE stock AS SELECT 0 AS quantity")
        coordinator.execute("BEGIN; UPDATE stock SET quantity = 100; PREPARE TRANSACTION 'order'")
        for waiter in waiters:
            waiter.pgconn.send_query(b"UPDATE stock SET quantity = quantity + 1")
        wait_until(lambda: "remaining connection slots" in shared_cluster.read_tenant_log(name), "the limit")

        coordinator.execute(f"{command} PREPARED 'order'", binary=is_extended)
        assert [waiter.pgconn.get_result().command_status for waiter in waiters] == [b"UPDATE 1"] * len(waiters)
        expected = len(waiters) + (100 if command == "COMMIT" else 0)
        assert coordinator.execute("SELECT quantity FROM stock").fetchone() == (expected,)


def test_blocked_definitions_leave_a_connection_for_a_superuser(shared_cluster):
    shared_cluster.create_tenant("locked", settings={"max_connections": BACKEND_LIMIT})
    with open_sessions(shared_cluster, BACKEND_LIMIT + 10, "locked") as (holder, *waiters):
        holder.execute("CREATE TABLE item (id int)")
        holder.execute("BEGIN; LOCK item")
        for waiter in waiters:
            waiter.pgconn.send_prepare(b"read", b"TABLE item")
        wait_until(lambda: "remaining connection slots" in shared_cluster.read_tenant_log("locked"), "the limit")
        time.sleep(1)  # The pool starts every backend that it may.

        assert shared_cluster.query(
            "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted", name="locked", admin=True
        ) == [(True,)]
        for connection in (holder, *waiters):
            connection.close()


def test_request_at_backend_limit_waits_then_gets_53300(shared_cluster, small_tenant):
    # Only a superuser can use the reserved connections.
    with open_sessions(shared_cluster, BACKEND_LIMIT + 3, small_tenant, admin=True) as sessions:
        refused, canceled, delayed, *holders = sessions
        canceled.pgconn.prepare(b"", b"SELECT 1")
        for holder in holders:
            holder.execute("BEGIN")
        with pytest.raises(psycopg.OperationalError, match="no backend became free"):
            refused.execute("SELECT 1")

        delayed.pgconn.send_query(b"SELECT 7")
        for send_query in (canceled.pgconn.send_query, lambda query: canceled.pgconn.send_query_params(query, None)):
            send_query(b"CREATE TABLE never_created ()")
            assert select.select([canceled.fileno(), delayed.fileno()], [], [], 0.3)[0] == []
            canceled.cancel()
            assert b"canceling statement" in canceled.pgconn.get_result().error_message
            assert canceled.pgconn.get_result() is None
        holders[0].execute("COMMIT")
        assert delayed.pgconn.get_result().get_value(0, 0) == b"7"
        assert b"unnamed prepared statement does not exist" in canceled.pgconn.exec_prepared(b"", None).error_message
        assert canceled.execute("SELECT to_regclass('never_created')").fetchone() == (None,)

        # A request that exceeds the input ring is canceled by the backend that claims it.
        holders[0].execute("BEGIN")
        canceled.pgconn.send_query(b"CREATE TABLE never_created ()" + b" " * 100_000)
        assert select.select([canceled.fileno()], [], [], 0.3)[0] == []
        canceled.cancel()
        holders[0].execute("SELECT pg_sleep(0.3); COMMIT")
        assert b"canceling statement" in canceled.pgconn.get_result().error_message


def test_session_limit_is_enforced_and_released(shared_cluster, small_tenant):
    with contextlib.ExitStack() as stack:
        with pytest.raises(psycopg.OperationalError, match="baton.max_sessions is 30"):
            for _ in range(31):
                stack.enter_context(shared_cluster.connect(small_tenant))

    def can_connect():
        with contextlib.suppress(psycopg.OperationalError):
            return shared_cluster.query("SELECT 1", name=small_tenant)

    wait_until(can_connect, "a free session")


def test_client_that_does_not_read_blocks_only_its_own_backend(shared_cluster):
    with open_sessions(shared_cluster, 2) as (stalled, observer):
        stalled.pgconn.send_query(b"SELECT repeat('x', 1000), generate_series(1, 100000000)")
        wait_for_event_count(observer, "ClientWrite", 1)
        stalled_pid = stalled.info.backend_pid
        stalled.close()
        query = "SELECT FROM pg_stat_activity WHERE pid = %s"
        wait_until(lambda: observer.execute(query, [stalled_pid]).rowcount == 0, "the query to end")


def test_messages_larger_than_rings_and_windows_arrive_intact(shared_cluster):
    value = os.urandom(20_000_003)
    with shared_cluster.connect() as connection:
        row = connection.execute("SELECT %(value)b, md5(%(value)b)", {"value": value}, binary=True).fetchone()
        assert row == (value, hashlib.md5(value).hexdigest())


def test_cancel_never_reaches_next_session_of_backend(shared_cluster):
    def run_queries(session):
        canceled_count = 0
        while time.monotonic() < end_time:
            try:
                session.execute("SELECT count(*) FROM generate_series(1, 5000)")
            except psycopg.errors.QueryCanceled:
                canceled_count += 1
        return canceled_count

    with open_sessions(shared_cluster, 5) as sessions, ThreadPoolExecutor(len(sessions)) as pool:
        end_time = time.monotonic() + 3
        futures = [pool.submit(run_queries, session) for session in sessions]
        while time.monotonic() < end_time:
            sessions[0].cancel()
        target_count, *other_counts = [future.result() for future in futures]
    assert target_count > 0 and other_counts == [0] * 4


@pytest.mark.parametrize("statement", ["SELECT 1", "BEGIN", "LISTEN parcels", "SELECT pg_sleep(600)"])
def test_terminated_session_gets_57p01_and_others_continue(shared_cluster, statement):
    with open_sessions(shared_cluster, 2) as (target, observer), ThreadPoolExecutor(1) as pool:
        messages = []
        target.add_notice_handler(lambda notice: messages.append(notice.message_primary))
        future = pool.submit(target.execute, statement)
        if "pg_sleep" in statement:
            wait_for_event_count(observer, "PgSleep", 1)
        else:
            future.result()
        assert observer.execute("SELECT pg_terminate_backend(%s, 30000)", [target.info.backend_pid]).fetchone()[0]
        with pytest.raises(psycopg.OperationalError) as error:
            future.result()
            target.execute("SELECT 1")
        assert "administrator command" in str([error.value, *messages])
        assert observer.execute("SELECT 1").fetchone() == (1,)


def test_planned_swap_finds_a_moment_between_overlapping_transactions(shared_cluster):
    def run_transactions(session):
        while not is_swapped:
            with session.transaction():
                session.execute("SELECT 1")
                session.execute("SELECT pg_sleep(0.3 + random() / 10)")

    shared_cluster.create_tenant("overlapping")
    is_swapped = False
    with open_sessions(shared_cluster, 8, "overlapping") as sessions, ThreadPoolExecutor(len(sessions)) as pool:
        futures = []
        for session in sessions:
            futures.append(pool.submit(run_transactions, session))
            time.sleep(0.05)
        try:
            shared_cluster.swap("overlapping")
        finally:
            is_swapped = True
        assert [future.exception() for future in futures] == [None] * len(sessions)

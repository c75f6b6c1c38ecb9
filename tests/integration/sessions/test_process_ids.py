"""A session has one process id, whichever backend serves it and also while none does."""

import concurrent.futures

import psycopg
import pytest

from support.computes import wait_for_event
from support.storage import get_value
from support.waiting import wait_until


def test_activity_lists_each_idle_session_until_it_closes(shared_cluster):
    statement = """SELECT pid, application_name, state, query, usename FROM pg_stat_activity
        WHERE application_name LIKE 'idle%' AND client_addr IS NOT NULL AND wait_event = 'ClientRead'
        ORDER BY backend_start"""
    connections = [shared_cluster.connect(application_name=f"idle{index}") for index in range(5)]
    for index, connection in enumerate(connections):
        connection.execute(f"SELECT {index}")
    expected = [(c.info.backend_pid, f"idle{i}", "idle", f"SELECT {i}", c.info.user) for i, c in enumerate(connections)]

    with shared_cluster.connect() as observer:
        assert observer.execute(statement).fetchall() == expected
        for connection in connections:
            connection.close()
        wait_until(lambda: not observer.execute(statement).fetchall(), "the removal of the closed sessions")


def test_terminating_an_idle_session_leaves_the_others(shared_cluster):
    with shared_cluster.connect() as victim, shared_cluster.connect() as other:
        assert get_value(other, "SELECT pg_terminate_backend(%s, 10000)", [victim.info.backend_pid])

        with pytest.raises(psycopg.OperationalError):
            victim.execute("SELECT 1")
        assert get_value(other, "SELECT pg_backend_pid()") == other.info.backend_pid


def test_ordinary_role_cannot_terminate_an_idle_superuser_session(shared_cluster):
    with shared_cluster.connect(admin=True) as admin, shared_cluster.connect() as connection:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT pg_terminate_backend(%s)", [admin.info.backend_pid])


def test_blocked_session_is_found_and_canceled_by_its_process_id(shared_cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor, shared_cluster.connect() as waiter:
        with shared_cluster.connect() as holder:
            holder_pid, waiter_pid = holder.info.backend_pid, waiter.info.backend_pid
            holder.execute("SELECT pg_advisory_lock(1)")
            blocked = executor.submit(waiter.execute, "SELECT pg_advisory_xact_lock(1)")
            wait_for_event(holder, waiter, "advisory")

            assert get_value(holder, "SELECT pg_blocking_pids(%s)", [waiter_pid]) == [holder_pid]
            locks = holder.execute("SELECT pid, granted FROM pg_locks WHERE locktype = 'advisory'").fetchall()
            assert dict(locks) == {holder_pid: True, waiter_pid: False}
            assert get_value(holder, "SELECT pg_cancel_backend(%s)", [waiter_pid])
            with pytest.raises(psycopg.errors.QueryCanceled):
                blocked.result(timeout=30)

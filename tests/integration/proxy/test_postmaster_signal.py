"""A signal to the postmaster or a backend from outside Baton is a swap like any other."""

import contextlib
import os
import signal
import time

import psutil
from psycopg.pq import ExecStatus

from support.computes import wait_for_event
from support.libpq_requests import read_result, send_query
from support.processes import find_processes, resume_processes
from support.storage import get_value
from support.waiting import wait_until


def test_session_without_a_backend_moves_after_sigterm_to_the_postmaster(shared_cluster):
    with contextlib.closing(shared_cluster.connect()) as connection:
        tenant = shared_cluster.wait_for_primary()
        postmaster_pid = tenant["primary"]["pid"]
        for backend in find_processes(postmaster_pid, "app main"):
            backend.terminate()
            backend.wait(60)
        os.kill(postmaster_pid, signal.SIGTERM)
        wait_until(lambda: "shutdown request" in shared_cluster.read_tenant_log("main"), "the shutdown")

        assert get_value(connection, "SELECT 7") == 7
    shared_cluster.wait_for_primary(above_term=tenant["term"])


def test_request_of_a_killed_backend_is_repeated_although_the_postmaster_reacts_late(shared_cluster):
    """Memory pressure has both effects."""
    with shared_cluster.connect() as connection, shared_cluster.connect() as observer:
        tenant = shared_cluster.wait_for_primary()
        postmaster = psutil.Process(tenant["primary"]["pid"])
        send_query(connection, f"SELECT pg_sleep((baton.get_term() = {tenant['term']})::int * 600)")
        wait_for_event(observer, connection, "PgSleep")
        (backend,) = find_processes(postmaster.pid, " app main .* SELECT")
        postmaster.suspend()
        try:
            backend.kill()
            time.sleep(1)  # The postmaster's delay exceeds the proxy's kInterruptionTimeout.
        finally:
            resume_processes([postmaster])

        result = read_result(connection)
        assert result.status == ExecStatus.TUPLES_OK, result.error_message
        assert read_result(connection) is None

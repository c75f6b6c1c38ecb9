"""A signal to the postmaster from outside Baton is a swap like any other."""

import contextlib
import os
import signal

from support.processes import find_processes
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

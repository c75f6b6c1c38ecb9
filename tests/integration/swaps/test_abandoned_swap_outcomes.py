"""After an abandoned swap, a backend that does not end delays only the outcome of its own session."""

import contextlib
import os
import signal

from support.computes import pin_backend
from support.libpq_requests import has_result, read_error, start_sleeping_query


def test_interrupted_sessions_do_not_wait_for_another_sessions_backend(new_cluster):
    cluster = new_cluster
    # With one relay thread, all sessions share a link.
    cluster.start(node_options={"proxy.wait_limit": "60s", "proxy.relay_threads": "1"})
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT 1 AS id")
    with contextlib.closing(cluster.connect()) as frozen, contextlib.closing(cluster.connect()) as interrupted:
        backend_pid = pin_backend(cluster, frozen)
        interrupted.execute("BEGIN; UPDATE item SET id = 2")
        for connection in (frozen, interrupted):
            start_sleeping_query(cluster, connection)
        os.kill(backend_pid, signal.SIGSTOP)
        try:
            assert "unlogged tables" in cluster.run("tenant", "swap", "main", check=False).stderr

            assert read_error(interrupted, timeout=90)[0] == "40001"
            assert not has_result(frozen, timeout=1)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(backend_pid, signal.SIGCONT)

        assert read_error(frozen)[0] == "57P01"
        assert interrupted.pgconn.get_result() is None
        interrupted.execute("ROLLBACK")
        assert interrupted.execute("TABLE item").fetchall() == [(1,)]

"""A backend that does not end keeps a planned swap from saving the unlogged tables."""

import concurrent.futures
import contextlib
import os
import signal
import time

from support.computes import pin_backend
from support.libpq_requests import send_query, start_sleeping_query
from support.waiting import wait_until

# PostgreSQL checks for no interrupt during this comparison, which takes hours.
UNINTERRUPTIBLE_QUERY = "SELECT ARRAY(SELECT generate_series(1, 2000000)) && ARRAY(SELECT generate_series(-2000000, 0))"
ABANDONED_STOP_MESSAGE = "abandoning the clean stop"
# A proxy requests a swap after 4 s without a response of the primary.
FORCED_SWAP_DELAY_SECONDS = 6


def test_swap_fails_instead_of_emptying_unlogged_tables(cluster):
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT 1 AS id")
    term = cluster.get_tenant()["term"]
    with contextlib.closing(cluster.connect()) as connection:
        send_query(connection, UNINTERRUPTIBLE_QUERY)
        is_running = "SELECT 1 FROM pg_stat_activity WHERE query = %s AND now() - query_start > '3 s'"
        wait_until(lambda: cluster.query(is_running, (UNINTERRUPTIBLE_QUERY,)), "the comparison")

        result = cluster.run("tenant", "swap", "main", check=False)

    assert result.returncode != 0 and "unlogged tables" in result.stderr
    assert cluster.query("SELECT id, baton.get_term() FROM item") == [(1, term)]
    cluster.kill_primary()


def test_restart_for_a_setting_waits_for_the_backend_while_the_primary_serves(cluster):
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT 1 AS id")
    term = cluster.get_tenant()["term"]
    with contextlib.closing(cluster.connect()) as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        backend_pid = pin_backend(cluster, connection)
        start_sleeping_query(cluster, connection)
        os.kill(backend_pid, signal.SIGSTOP)
        try:
            executor.submit(cluster.run, "tenant", "set", "main", "shared_buffers=40MB", check=False)
            wait_until(lambda: ABANDONED_STOP_MESSAGE in cluster.read_tenant_log(), "the failure of the first stop")
            time.sleep(FORCED_SWAP_DELAY_SECONDS)

            assert cluster.query("UPDATE item SET id = 2 RETURNING baton.get_term()") == [(term,)]
            assert cluster.read_tenant_log().count(ABANDONED_STOP_MESSAGE) == 1
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(backend_pid, signal.SIGCONT)

    cluster.wait_for_primary(above_term=term)
    assert cluster.query("SELECT id, current_setting('shared_buffers') FROM item") == [(2, "40MB")]

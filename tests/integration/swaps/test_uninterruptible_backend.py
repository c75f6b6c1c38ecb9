"""A backend that does not end makes a planned swap fail or wait, and never costs the unlogged tables."""

import concurrent.futures
import contextlib
import os
import signal
import time

import pytest

from support.computes import pin_backend
from support.libpq_requests import send_query, start_sleeping_query
from support.waiting import wait_until

# PostgreSQL checks for no interrupt during this comparison, which takes hours.
UNINTERRUPTIBLE_QUERY = "SELECT ARRAY(SELECT generate_series(1, 2000000)) && ARRAY(SELECT generate_series(-2000000, 0))"
ABANDONED_STOP_MESSAGE = "abandoning the clean stop"
# A proxy requests a swap after 4 s without a response of the primary.
FORCED_SWAP_DELAY_SECONDS = 6
# A proxy fails a waiting client after 10 s. A stop waits 5 s for a process.
MAX_CLIENT_WAIT_SECONDS = 9.5


def start_uninterruptible_query(cluster, connection):
    send_query(connection, UNINTERRUPTIBLE_QUERY)
    is_running = "SELECT 1 FROM pg_stat_activity WHERE query = %s AND now() - query_start > '3 s'"
    wait_until(lambda: cluster.query(is_running, (UNINTERRUPTIBLE_QUERY,)), "the comparison")


def test_swap_fails_instead_of_emptying_unlogged_tables(cluster):
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT 1 AS id")
    term = cluster.get_tenant()["term"]
    with contextlib.closing(cluster.connect()) as connection:
        start_uninterruptible_query(cluster, connection)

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


@pytest.mark.parametrize("ending", ["agent_stop", "deletion"])
def test_final_stop_saves_the_committed_unlogged_rows(cluster, ending):
    cluster.query("CREATE UNLOGGED TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    with contextlib.closing(cluster.connect()) as connection:
        # This transaction's id is in the table, but in no WAL record.
        connection.execute("BEGIN; INSERT INTO item VALUES (2)")
        (open_id,) = connection.execute("SELECT txid_current()").fetchone()
        start_uninterruptible_query(cluster, connection)

        if ending == "agent_stop":
            cluster.stop_node(cluster.get_tenant()["primary"]["agent"])
        else:
            cluster.run("tenant", "delete", "main")
            cluster.run("tenant", "undelete", "main")

    assert cluster.query("INSERT INTO item VALUES (2) RETURNING txid_current() > %s", (open_id,)) == [(True,)]
    assert cluster.query("SELECT id FROM item ORDER BY id") == [(1,), (2,)]


def test_agent_stop_waits_for_a_backend_that_cannot_be_paused(new_cluster):
    cluster = new_cluster
    cluster.start("--agents", 1)
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT 1 AS id")
    with contextlib.closing(cluster.connect()) as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        backend_pid = pin_backend(cluster, connection)
        start_sleeping_query(cluster, connection)
        os.kill(backend_pid, signal.SIGSTOP)
        try:
            stop = executor.submit(cluster.stop_node, "agent-1")
            log_paths = cluster.list_compute_log_paths()
            wait_until(lambda: any(ABANDONED_STOP_MESSAGE in path.read_text() for path in log_paths), "a failed stop")
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(backend_pid, signal.SIGCONT)
        stop.result()

    cluster.start_node("agent-1")
    assert cluster.query("TABLE item") == [(1,)]


def test_agent_stop_beside_a_frozen_backend_fails_no_other_client(cluster):
    tenant = cluster.get_tenant()

    def has_next_term():
        start_time = time.monotonic()
        [(term,)] = cluster.query("SELECT baton.get_term()")
        assert time.monotonic() - start_time < MAX_CLIENT_WAIT_SECONDS
        return term > tenant["term"]

    with contextlib.closing(cluster.connect()) as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        backend_pid = pin_backend(cluster, connection)
        start_sleeping_query(cluster, connection)
        os.kill(backend_pid, signal.SIGSTOP)
        try:
            stop = executor.submit(cluster.stop_node, tenant["primary"]["agent"])
            wait_until(has_next_term, "the next term")
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(backend_pid, signal.SIGCONT)
        stop.result()

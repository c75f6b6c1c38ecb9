"""A slow login replaces the primary only if its gateway does not answer."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.processes import find_processes, send_signal
from support.storage import get_value
from support.waiting import wait_until

# Exceeds the time after which a proxy has an unreachable primary replaced, and is below the wait limit.
BLOCKED_SECONDS = 6


def test_login_waits_for_a_catalog_lock(cluster):
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT 1 AS id")
    cluster.query("CREATE ROLE courier LOGIN PASSWORD 'courier'", admin=True)
    term = cluster.wait_for_primary()["term"]
    with cluster.connect(admin=True) as admin, ThreadPoolExecutor() as pool:
        with admin.transaction():
            admin.execute("REINDEX TABLE pg_authid")
            login = pool.submit(cluster.query, "SELECT baton.get_term()", user="courier", password="courier")
            time.sleep(BLOCKED_SECONDS)
            assert not login.done()
        assert login.result() == [(term,)]
    assert cluster.query("TABLE item") == [(1,)]


def test_login_during_a_long_drain_keeps_the_swap_planned(cluster):
    cluster.query("CREATE TABLE counter AS SELECT 0 AS value; CREATE UNLOGGED TABLE item AS SELECT 1 AS id")
    update = "UPDATE counter SET value = value + 1; SELECT pg_sleep(0.08)"
    observer, blocker, *writers = (cluster.connect() for _ in range(2 + round(BLOCKED_SECONDS / 0.08)))
    blocker.execute("BEGIN; UPDATE counter SET value = 0")
    with ThreadPoolExecutor(len(writers) + 1) as pool:
        for writer in writers:
            pool.submit(writer.execute, update)
        count_waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: get_value(observer, count_waiters) >= len(writers), "the lock queue")
        swap = pool.submit(cluster.swap)
        blocker.execute("COMMIT")
        while not swap.done():
            cluster.connect().close()
        swap.result()
    assert cluster.query("TABLE item") == [(1,)]


def test_login_replaces_a_primary_whose_gateway_is_stopped(cluster):
    tenant = cluster.wait_for_primary()
    with cluster.connect():
        send_signal(find_processes(tenant["primary"]["pid"], "gateway"), signal.SIGSTOP)
        assert cluster.query("SELECT baton.get_term()") == [(tenant["term"] + 1,)]

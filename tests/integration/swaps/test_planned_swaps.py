"""Clients do not notice a planned swap, and automatic moves wait for a moment at which they interrupt nothing."""

import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import CLIENT_ENVIRONMENT, run_program
from support.load import WriteLoad
from support.waiting import wait_until


def test_pgbench_sees_no_error(cluster):
    url = cluster.get_url()
    run_program("pgbench", "-iq", url)
    command = ["pgbench", "--client=8", "--rate=400", "--protocol=prepared", "--time=8", "--no-vacuum", url]
    swap_count = 0
    with subprocess.Popen(command, env=CLIENT_ENVIRONMENT, stdout=subprocess.PIPE, text=True) as pgbench:
        while pgbench.poll() is None:
            cluster.swap()
            swap_count += 1
        output = pgbench.stdout.read()
    assert pgbench.returncode == 0 and swap_count >= 3 and "failed transactions: 0 " in output
    transaction_count = int(re.search(r"actually processed: (\d+)", output)[1])
    assert cluster.query("SELECT count(*) FROM pgbench_history") == [(transaction_count,)]


def test_parameter_change_and_agent_restart_cause_no_error(cluster):
    with WriteLoad(cluster.get_url()) as load:
        cluster.run("tenant", "set", "main", "shared_buffers=64MB")
        load.wait_for_progress()
        cluster.stop_node(cluster.wait_for_primary()["primary"]["agent"])
        load.wait_for_progress()
    assert load.errors == []
    assert cluster.query("SELECT count(DISTINCT term) FROM write_load") == [(3,)]
    load.check_durability()


def test_long_transaction_delays_only_the_swap_until_it_is_rolled_back(cluster):
    with WriteLoad(cluster.get_url()) as load, cluster.connect() as connection, ThreadPoolExecutor() as pool:
        connection.execute("BEGIN; CREATE TABLE unfinished ()")
        swap = pool.submit(cluster.swap)
        while not swap.done():
            assert load.wait_for_progress() < 3
        swap.result()
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("SELECT 1")
        connection.execute("ROLLBACK")
        assert connection.execute("SELECT to_regclass('unfinished')").fetchall() == [(None,)]
    assert load.errors == []


def test_slow_autocommit_write_is_applied_once(cluster):
    cluster.query("CREATE TABLE item (term bigint)")
    # It outlasts the drain in the first term only.
    statement = "INSERT INTO item SELECT baton.get_term() FROM pg_sleep(CASE baton.get_term() WHEN 1 THEN 60 END)"
    with ThreadPoolExecutor() as pool:
        write = pool.submit(cluster.query, statement)
        wait_until(lambda: cluster.query("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the write")
        cluster.swap()
        write.result()
    assert cluster.query("TABLE item") == [(2,)]


def test_drain_waits_for_a_session_that_cannot_move(cluster):
    tenant = cluster.wait_for_primary()
    with cluster.connect() as connection, ThreadPoolExecutor() as pool:
        connection.execute("SELECT pg_advisory_lock(1)")
        drain = pool.submit(cluster.run, "node", "drain", tenant["primary"]["agent"])
        wait_until(lambda: "cannot move" in cluster.run("tenant", "events", "main").stdout, "a postponed swap")
        assert connection.execute("SELECT pg_advisory_unlock(1)").fetchall() == [(True,)]
        drain.result()
        assert connection.execute("SELECT baton.get_term()").fetchall() == [(tenant["term"] + 1,)]


def test_replica_restarts_after_its_open_transaction(cluster):
    cluster.create_tenant("replicated", "--replicas=1")
    with cluster.connect("replicated", replica=True) as connection, ThreadPoolExecutor() as pool:
        connection.execute("BEGIN; SELECT 1")
        change = pool.submit(cluster.run, "tenant", "set", "replicated", "shared_buffers=40MB")
        connection.execute("SELECT pg_sleep(3); COMMIT")
        change.result()
        assert connection.execute("SHOW shared_buffers").fetchall() == [("40MB",)]


@pytest.mark.parametrize("has_long_transaction", [False, True], ids=["alone", "at-deadline"])
def test_short_transactions_queued_for_a_row_lock_see_no_error(cluster, tmp_path, has_long_transaction):
    # Each transaction holds the lock for 40 ms, so the queue of 32 takes longer than any age limit of the drain.
    cluster.query("CREATE TABLE counter AS SELECT 0 AS value")
    script = tmp_path / "script.sql"
    script.write_text("BEGIN;\nTABLE counter;\nUPDATE counter SET value = value + 1;\n\\sleep 40 ms\nCOMMIT;\n")
    command = ["pgbench", "--client=32", "--time=600", "--no-vacuum", "--file", script, cluster.get_url()]
    with subprocess.Popen(command, env=CLIENT_ENVIRONMENT, stdout=subprocess.PIPE, text=True) as pgbench:
        try:
            connection = cluster.connect()
            if has_long_transaction:
                connection.execute("BEGIN; SELECT 1")
            wait_until(lambda: cluster.query("SELECT 1 FROM counter WHERE value > 32"), "a full lock queue")
            cluster.swap()
            # pgbench does not count a failure that it handles after its end.
            [(value,)] = cluster.query("TABLE counter")
            wait_until(lambda: cluster.query(f"SELECT 1 FROM counter WHERE value > {value + 4}"), "further commits")
        finally:
            pgbench.send_signal(signal.SIGALRM)  # pgbench takes this as the end of its duration.
        output = pgbench.stdout.read()
    assert pgbench.returncode == 0 and "failed transactions: 0 " in output, output
    assert cluster.query("TABLE counter") == [(int(re.search(r"actually processed: (\d+)", output)[1]),)]

"""A stopping agent keeps what a clean shutdown of PostgreSQL keeps, or says that it has not."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from support.disks import preload_slow_disk_library, set_write_delay
from support.libpq_requests import send_query
from support.processes import freeze_tree, resume_processes
from support.storage import freeze_pageservers
from support.waiting import wait_until

STATE_QUERY = "SELECT count(*), nextval('item_id') FROM item"


def create_state(cluster):
    cluster.query(
        "CREATE UNLOGGED TABLE item AS SELECT generate_series(1, 1000) AS id;"
        "CREATE SEQUENCE item_id; SELECT nextval('item_id')"
    )


def test_down_keeps_unlogged_rows_and_sequence_values(cluster):
    create_state(cluster)

    cluster.stop()
    cluster.start()

    assert cluster.query(STATE_QUERY) == [(1000, 2)]


@pytest.mark.parametrize("has_unflushed_commit", [False, True])
def test_stop_waits_for_a_slow_clean_stop(new_cluster, has_unflushed_commit):
    new_cluster.start()
    create_state(new_cluster)
    # This exceeds what the connections to the keepers buffer.
    new_cluster.query("CREATE UNLOGGED TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 60000)")
    agent_id = new_cluster.get_tenant()["primary"]["agent"]
    connection = new_cluster.connect()
    connection.execute("CREATE TABLE event (id int); INSERT INTO event VALUES (1)")
    # The copy of the table cannot be committed while the keepers are frozen, which outlasts every fixed timeout.
    keepers = [process for node in new_cluster.list_nodes("keeper") for process in freeze_tree(node["pid"])]
    with closing(connection), ThreadPoolExecutor(1) as executor:
        # The drain, which precedes the copy, waits for this commit.
        if has_unflushed_commit:
            send_query(connection, "INSERT INTO event VALUES (2)")
        result = executor.submit(new_cluster.stop_node, agent_id)
        time.sleep(22)
        resume_processes(keepers)
        result.result()

    assert new_cluster.query(STATE_QUERY) == [(1000, 2)]


def test_stop_waits_for_stopped_keepers(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"agent.hang_timeout": "2s"})
    create_state(cluster)
    agent_id = cluster.get_tenant()["primary"]["agent"]
    for keeper_id in ("keeper-1", "keeper-2"):
        cluster.stop_node(keeper_id)

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(cluster.stop_node, agent_id)
        # This outlasts the drain and hang_timeout.
        time.sleep(14)
        for keeper_id in ("keeper-1", "keeper-2"):
            cluster.start_node(keeper_id)
        result.result()

    assert cluster.query(STATE_QUERY) == [(1000, 2)]


def test_stop_waits_for_keepers_with_stalled_disks(new_cluster, monkeypatch, tmp_path):
    cluster = new_cluster
    preload_slow_disk_library(monkeypatch, tmp_path)
    cluster.start()
    create_state(cluster)
    agent_id = cluster.get_tenant()["primary"]["agent"]

    with ThreadPoolExecutor(1) as executor:
        with ExitStack() as stack:
            for keeper_id in ("keeper-1", "keeper-2"):
                stack.callback(set_write_delay, cluster, keeper_id, 0)
                set_write_delay(cluster, keeper_id, 600_000)
            result = executor.submit(cluster.stop_node, agent_id)
            time.sleep(18)  # This outlasts the drain and hang_timeout.
        result.result()

    assert cluster.query(STATE_QUERY) == [(1000, 2)]


def test_stop_reports_the_loss_of_unlogged_rows(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"agent.stop_keeper_timeout": "1s"})
    create_state(cluster)
    agent_id = cluster.get_tenant()["primary"]["agent"]
    for keeper_id in ("keeper-1", "keeper-2"):
        cluster.stop_node(keeper_id)

    result = cluster.run("node", "stop", agent_id, check=False)

    assert result.returncode != 0
    assert "tenant main did not stop cleanly" in result.stderr and "empty unlogged tables" in result.stderr


@pytest.mark.parametrize("is_table_of_earlier_term", [False, True])
def test_stop_of_an_unresponsive_compute_is_an_error(new_cluster, is_table_of_earlier_term):
    new_cluster.start("--agents", 1)
    create_state(new_cluster)
    if is_table_of_earlier_term:
        new_cluster.swap()
    # A running agent would replace the compute after a second. `node stop` resumes it together with its SIGTERM.
    for pid in (new_cluster.get_node("agent-1")["pid"], new_cluster.get_tenant()["primary"]["pid"]):
        os.kill(pid, signal.SIGSTOP)

    result = new_cluster.run("node", "stop", "agent-1", check=False)

    assert result.returncode != 0 and "empty unlogged tables" in result.stderr


def test_copy_of_unlogged_rows_is_not_throttled(new_cluster):
    cluster = new_cluster
    cluster.start("--agents", 1)
    cluster.create_tenant("depot", settings={"baton.max_ingest_lag": "4MB"})
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT repeat('x', 1000) FROM generate_series(1, 60000)", name="depot")

    # A throttled copy would fall to 128 kB/s, at which the stop counts as stalled.
    with freeze_pageservers(cluster):
        cluster.stop_node("agent-1")

    cluster.start_node("agent-1")
    assert cluster.query("SELECT count(*) FROM item", name="depot") == [(60000,)]


def test_stop_during_a_suspension_is_clean(new_cluster):
    new_cluster.start("--agents", 1, node_options={"agent.hang_timeout": "60s", "keeper.silence_timeout": "60s"})
    tenant_names = [f"idle{index}" for index in range(4)]
    keeper_pids = [node["pid"] for node in new_cluster.list_nodes("keeper")]
    with ExitStack() as sessions:
        for name in tenant_names:
            new_cluster.run("tenant", "create", name, "--suspend-after=1s")
            session = sessions.enter_context(new_cluster.connect(name))
            session.execute("CREATE UNLOGGED TABLE item AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)")
        (idle_lsn,) = session.execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()

    def has_copy_begun():
        commit_lsn = new_cluster.get_tenant(tenant_names[-1])["commit_lsn"]
        return int(commit_lsn.removeprefix("0/"), 16) > idle_lsn + 2**20

    wait_until(has_copy_begun, "the copy of the unlogged table")
    # The frozen keepers keep the suspensions from finishing their copies.
    keepers = [process for pid in keeper_pids for process in freeze_tree(pid)]
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(new_cluster.stop_node, "agent-1")
        time.sleep(1)
        resume_processes(keepers)
        result.result()
    new_cluster.start_node("agent-1")

    for name in tenant_names:
        assert new_cluster.query("SELECT count(*) FROM item", name=name) == [(40000,)]

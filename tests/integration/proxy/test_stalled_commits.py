"""While a majority of keepers answers pings but commits nothing, requests have a wait limit and the primary stays."""

import contextlib
import time

import psycopg
import pytest

from support.disks import preload_slow_disk_library, set_write_delay
from support.libpq_requests import has_result, read_error, read_result, send_query
from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.rpc import call_node
from support.slow_flushes import MAX_ERROR_SECONDS, measure_error_behind_slow_flush
from support.waiting import wait_until

# Only the proxy can then end the requests.
NODE_OPTIONS = {"agent.hang_timeout": "600s"}
# The proxy holds the reply of the first. The second waits for its flush in the backend.
WRITES = ["INSERT INTO item VALUES (1)", "CHECKPOINT"]


@contextlib.contextmanager
def check_writes_fail(url):
    """The body stalls the log."""
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(psycopg.connect(url, autocommit=True))) for _ in WRITES]
        sessions[0].execute("CREATE TABLE item (id int)")
        yield
        for session, statement in zip(sessions, WRITES):
            send_query(session, statement)
        for session in sessions:
            sqlstate, message = read_error(session, timeout=30)
            assert sqlstate == "08007" and "quorum" in message


def wait_for_exclusion(cluster, tenant_name, keeper_id):
    request = f"timeline: 0x{cluster.get_tenant(tenant_name)['timeline']}"
    wait_until(
        lambda: f'excluded_keeper_ids: "{keeper_id}"'
        in call_node(cluster, "keeper-1", "GetLogStateRequest", request, "LogState"),
        f"the exclusion of {keeper_id} by keeper-1",
    )


@needs_namespaces
def test_writes_fail_while_one_live_keeper_excludes_the_other():
    with run_in_namespaces(NODE_OPTIONS) as cluster:
        cluster.create_tenant("depot")
        with check_writes_fail(cluster.get_url("depot", admin=True)):
            # Its markers in etcd would end the exclusion.
            add_partition(cluster, "keepers", ["keeper-2"], ["keeper-1", "keeper-3", *cluster.list_node_ids("etcd")])
            wait_for_exclusion(cluster, "depot", "keeper-2")
            cluster.kill_nodes(["keeper-3"])


def test_writes_fail_behind_a_hung_disk_of_one_live_keeper(new_cluster, monkeypatch, tmp_path):
    cluster = new_cluster
    preload_slow_disk_library(monkeypatch, tmp_path)
    cluster.start(node_options=NODE_OPTIONS)
    try:
        with check_writes_fail(cluster.get_url(admin=True)):
            cluster.kill_node("keeper-3")
            set_write_delay(cluster, "keeper-2", 600_000)
    finally:
        set_write_delay(cluster, "keeper-2", 0)


def test_slow_flush_before_a_hung_one_does_not_restart_the_wait_limit(new_cluster, monkeypatch, tmp_path):
    preload_slow_disk_library(monkeypatch, tmp_path)
    assert measure_error_behind_slow_flush(new_cluster, "INSERT INTO item VALUES (2)") < MAX_ERROR_SECONDS


@pytest.mark.parametrize("stalled_keeper_ids", [["keeper-1", "keeper-2"], ["keeper-2"]], ids=["two", "beside_dead"])
def test_stalled_disks_of_the_keepers_replace_no_primary(new_cluster, monkeypatch, tmp_path, stalled_keeper_ids):
    cluster = new_cluster
    preload_slow_disk_library(monkeypatch, tmp_path)
    cluster.start(node_options={"proxy.wait_limit": "60s"})
    cluster.query("CREATE UNLOGGED TABLE cart AS SELECT 1 AS id; CREATE TABLE item (id int)")
    expected_term = cluster.wait_for_primary()["term"]
    if len(stalled_keeper_ids) == 1:
        cluster.kill_node("keeper-3")
        wait_for_exclusion(cluster, "main", "keeper-3")
    with cluster.connect() as connection:
        connection.execute("INSERT INTO item VALUES (1)")
        with contextlib.ExitStack() as stack:
            for keeper_id in stalled_keeper_ids:
                stack.callback(set_write_delay, cluster, keeper_id, 0)
                set_write_delay(cluster, keeper_id, 600_000)
            send_query(connection, "INSERT INTO item VALUES (2)")
            assert not has_result(connection, timeout=8)  # The agent's hang_timeout is 5 s.
        assert read_result(connection).command_tuples == 1 and read_result(connection) is None

    time.sleep(3)  # An election that the stall has delayed would end in this time.
    assert cluster.query("TABLE cart") == [(1,)]
    assert cluster.wait_for_primary()["term"] == expected_term


@needs_namespaces
def test_primary_moves_to_an_agent_that_reaches_a_quorum_with_working_disks(monkeypatch, tmp_path):
    preload_slow_disk_library(monkeypatch, tmp_path)
    with run_in_namespaces({"proxy.wait_limit": "60s"}) as cluster, contextlib.ExitStack() as stack:
        cluster.create_tenant("depot")
        tenant = cluster.wait_for_primary("depot")
        connection = stack.enter_context(contextlib.closing(cluster.connect("depot")))
        add_partition(cluster, "keepers", [tenant["primary"]["agent"], "keeper-1"], ["keeper-3"])
        connection.execute("CREATE TABLE item (id int)")
        stack.callback(set_write_delay, cluster, "keeper-2", 0)
        set_write_delay(cluster, "keeper-2", 600_000)

        send_query(connection, "INSERT INTO item VALUES (1)")

        assert read_result(connection, timeout=70).command_tuples == 1
        assert cluster.wait_for_primary("depot")["primary"]["agent"] != tenant["primary"]["agent"]

"""`baton status` never reports a fenced or abandoned term, or a fenced primary."""

import contextlib
import time

import psycopg

from support.monitoring import read_flush_lsn
from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.waiting import wait_until

pytestmark = needs_namespaces


def test_lagging_keeper_does_not_lower_the_reported_term():
    with run_in_namespaces() as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int)", name="depot")
        peer_ids = [node_id for node_id in cluster.list_node_ids("keeper", "agent") if node_id != "keeper-3"]
        add_partition(cluster, "partition", ["keeper-3"], peer_ids)
        cluster.swap("depot")
        term = cluster.wait_for_primary("depot")["term"]

        cluster.kill_nodes(["keeper-2", *cluster.list_node_ids("agent")])
        tenant = cluster.get_tenant("depot")
        assert tenant["term"] in (None, term) and tenant["state"] != "no quorum", tenant

        cluster.start_node("keeper-2")
        wait_until(lambda: cluster.get_tenant("depot")["term"] == term, "the term of the quorum")


def test_fenced_primary_is_not_reported():
    with run_in_namespaces() as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int)", name="depot")
        old_agent_id = cluster.wait_for_primary("depot")["primary"]["agent"]
        peer_ids = [node_id for node_id in cluster.list_node_ids("keeper", "agent") if node_id != "keeper-3"]
        add_partition(cluster, "partition", ["keeper-3"], peer_ids)
        cluster.kill_nodes([old_agent_id])
        cluster.query("INSERT INTO item VALUES (1)", name="depot")

        cluster.kill_nodes(["keeper-2", *set(cluster.list_node_ids("agent")) - {old_agent_id}])

        primary = cluster.get_tenant("depot")["primary"]
        assert primary is None or primary["agent"] != old_agent_id


def test_abandoned_term_is_not_reported():
    """Each keeper's log ends in another term, and only the first of these terms has reached a quorum."""
    with run_in_namespaces() as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int)", name="depot")
        tenant = cluster.wait_for_primary("depot")
        agent_ids = cluster.list_node_ids("agent")
        for index, keeper_id in enumerate(cluster.list_node_ids("keeper")):
            peer_ids = [node_id for node_id in cluster.list_node_ids("keeper", "blob") if node_id != keeper_id]
            add_partition(cluster, f"peers{index}", [keeper_id], peer_ids)
        with contextlib.closing(psycopg.connect(cluster.get_url("depot"), autocommit=True)) as connection:
            add_partition(cluster, "agents3", ["keeper-3"], agent_ids)
            connection.execute("INSERT INTO item SELECT generate_series(1, 100)")
            add_partition(cluster, "agents2", ["keeper-2"], agent_ids)
            lagging_lsn = read_flush_lsn(cluster, "keeper-2", "depot")
            connection.pgconn.send_query(b"INSERT INTO item SELECT generate_series(1, 100)")
            wait_until(lambda: read_flush_lsn(cluster, "keeper-1", "depot") > lagging_lsn, "a longer log on keeper-1")
            add_partition(cluster, "writer", [tenant["primary"]["agent"]], cluster.list_node_ids("keeper"))
            cluster.kill_nodes([tenant["primary"]["agent"]])
        # Votes and heartbeats pass, but no agent can relay the WAL of 100 rows.
        cluster.network.drop_packets("tails", [(agent_ids, ["keeper-2", "keeper-3"])], min_size_bytes=1400)
        reports = []

        def record_reports(duration_seconds):
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                reports.append(cluster.get_tenant("depot"))

        cluster.network.restore_packets("agents2")
        record_reports(8)
        add_partition(cluster, "agents1", ["keeper-1"], agent_ids)
        cluster.network.restore_packets("agents3")
        record_reports(15)

        assert {report["term"] for report in reports} <= {None, tenant["term"]}

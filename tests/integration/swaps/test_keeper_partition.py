"""Swaps during a partition between keepers."""

import contextlib

import psycopg

from support.monitoring import read_flush_lsn
from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.waiting import wait_until


@needs_namespaces
def test_swap_needs_no_link_between_the_two_live_keepers():
    with run_in_namespaces() as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int)", name="depot")
        tenant = cluster.wait_for_primary("depot")
        agent_id = tenant["primary"]["agent"]
        cluster.kill_nodes(["keeper-3"])
        add_partition(cluster, "keepers", ["keeper-1"], ["keeper-2"])
        with contextlib.closing(psycopg.connect(cluster.get_url("depot"), autocommit=True)) as connection:
            connection.execute("INSERT INTO item VALUES (1)")
            add_partition(cluster, "writer", [agent_id], ["keeper-2"])
            lagging_lsn = read_flush_lsn(cluster, "keeper-2", "depot")
            connection.pgconn.send_query(b"INSERT INTO item VALUES (2)")
            wait_until(lambda: read_flush_lsn(cluster, "keeper-1", "depot") > lagging_lsn, "a longer log on keeper-1")
            cluster.kill_nodes([agent_id])

        cluster.wait_for_primary("depot", above_term=tenant["term"], timeout=10)
        assert cluster.query("SELECT id FROM item ORDER BY id", name="depot")[0] == (1,)

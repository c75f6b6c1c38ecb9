"""Swaps during a partition between keepers."""

import contextlib

import psycopg

from support.monitoring import read_flush_lsn
from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.rpc import is_refused_by_node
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


@needs_namespaces
def test_swap_skips_wal_that_the_unreachable_peer_has_trimmed():
    with run_in_namespaces({"keeper.reader_retention": "0", "keeper.upload_age": "1s"}) as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int)", name="depot")
        tenant = cluster.wait_for_primary("depot")
        agent_id = tenant["primary"]["agent"]
        lagging_lsn = read_flush_lsn(cluster, "keeper-2", "depot")
        # With etcd, the peers would exclude keeper-2 from their quorums until they reach it again.
        cluster.kill_nodes(["etcd-1"])
        add_partition(cluster, "lagging", ["keeper-1", "keeper-3", agent_id], ["keeper-2"])
        cluster.query("INSERT INTO item SELECT generate_series(1, 100000)", name="depot")
        request = f"timeline: {int(tenant['timeline'], 16)} start_lsn: {int(lagging_lsn) + 2**20} max_bytes: 1"
        wait_until(
            lambda: is_refused_by_node(cluster, "keeper-1", "FetchWalRequest", request), "keeper-1 to trim its log"
        )
        assert read_flush_lsn(cluster, "keeper-2", "depot") < lagging_lsn + 2**20

        cluster.kill_nodes(["keeper-3", agent_id])

        cluster.wait_for_primary("depot", above_term=tenant["term"], timeout=10)
        assert cluster.query("SELECT count(*) FROM item", name="depot") == [(100000,)]


@needs_namespaces
def test_keeper_that_is_cut_off_from_its_peers_forms_a_quorum_after_one_dies():
    def try_insert_item():
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url, autocommit=True) as connection:
            return connection.execute("INSERT INTO item VALUES (1) ON CONFLICT DO NOTHING")

    with run_in_namespaces() as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int PRIMARY KEY)", name="depot")
        url = cluster.get_url("depot")
        exclusion_count = cluster.read_log("keeper-1").count("keeper-2 is silent")
        add_partition(cluster, "peers", ["keeper-1", "keeper-3"], ["keeper-2"])
        wait_until(
            lambda: cluster.read_log("keeper-1").count("keeper-2 is silent") > exclusion_count,
            "the exclusion of keeper-2",
        )
        cluster.kill_node("keeper-3")

        wait_until(try_insert_item, "a commit on keeper-1 and keeper-2", timeout=30)
        assert cluster.query("SELECT id FROM item", name="depot") == [(1,)]

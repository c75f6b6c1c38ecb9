"""A page server gets new WAL through a keeper that the primary cannot reach."""

import contextlib

import psycopg

from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.processes import kill_tree
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10


def add_partitions(cluster):
    """The agents reach only pageserver-2, which reaches only the keeper that they cannot reach."""
    add_partition(cluster, "agents", cluster.list_node_ids("agent"), ["keeper-1", "pageserver-1"])
    add_partition(cluster, "pageserver", ["pageserver-2"], ["keeper-2", "keeper-3"])


@needs_namespaces
def test_swap_with_a_page_server_that_reaches_only_the_lagging_keeper():
    # Each upload makes the lagging keeper copy WAL from its peers.
    with run_in_namespaces({"keeper.upload_age": "3600s"}, pageserver=2) as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int)", name="depot")
        add_partitions(cluster)

        for row_count in (1, 2):
            tenant = cluster.wait_for_primary("depot")
            kill_tree(tenant["primary"]["pid"])
            cluster.wait_for_primary("depot", above_term=tenant["term"], timeout=RECOVERY_LIMIT_SECONDS)
            cluster.query("INSERT INTO item SELECT count(*) FROM item", name="depot")
            assert cluster.query("SELECT count(*) FROM item", name="depot") == [(row_count,)]


@needs_namespaces
def test_resume_with_a_page_server_that_reaches_only_the_idle_keeper():
    with run_in_namespaces({"keeper.upload_age": "3600s"}, pageserver=2) as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item AS SELECT 1 AS id", name="depot")
        cluster.run("tenant", "set", "depot", "--suspend-after=1s")
        wait_until(lambda: cluster.get_tenant("depot")["state"] == "suspended", "the suspension of depot")
        cluster.run("tenant", "flush", "depot")
        cluster.run("tenant", "set", "depot", "--suspend-after=1h")
        add_partitions(cluster)

        def count_rows():
            """Returns None if the connection timed out, as it can on a busy machine."""
            with contextlib.suppress(psycopg.OperationalError):
                return cluster.query("SELECT count(*) FROM item", name="depot")

        assert wait_until(count_rows, "the resume of depot", 30) == [(1,)]
        term = cluster.kill_primary("depot")
        cluster.wait_for_primary("depot", above_term=term, timeout=30)
        assert wait_until(count_rows, "the swap of depot", 30) == [(1,)]

"""A page server gets new WAL through a keeper that the primary cannot reach."""

from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.processes import kill_tree

RECOVERY_LIMIT_SECONDS = 10


@needs_namespaces
def test_swap_with_a_page_server_that_reaches_only_the_lagging_keeper():
    # Each upload makes the lagging keeper copy WAL from its peers.
    with run_in_namespaces({"keeper.upload_age": "3600s"}, pageserver=2) as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int)", name="depot")
        add_partition(cluster, "agents", cluster.list_node_ids("agent"), ["keeper-1", "pageserver-1"])
        add_partition(cluster, "pageserver", ["pageserver-2"], ["keeper-2", "keeper-3"])

        for row_count in (1, 2):
            tenant = cluster.wait_for_primary("depot")
            kill_tree(tenant["primary"]["pid"])
            cluster.wait_for_primary("depot", above_term=tenant["term"], timeout=RECOVERY_LIMIT_SECONDS)
            cluster.query("INSERT INTO item SELECT count(*) FROM item", name="depot")
            assert cluster.query("SELECT count(*) FROM item", name="depot") == [(row_count,)]

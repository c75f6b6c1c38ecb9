"""One page server that is frozen, or that cannot read the log, does not hold up a swap."""

import time

from support.load import WriteLoad
from support.namespaces import needs_namespaces, run_in_namespaces
from support.processes import kill_trees
from support.storage import freeze_pageservers
from support.waiting import wait_until

KEEPER_IDS = ("keeper-1", "keeper-2", "keeper-3")


def test_owner_is_asked_again_while_the_follower_is_frozen(cluster):
    owner = cluster.get_tenant()["pageservers"][0]
    # This gives the primary's agent a connection to the follower.
    with freeze_pageservers(cluster, [owner]):
        cluster.wait_for_primary(above_term=cluster.kill_primary())
    follower = cluster.get_tenant()["pageservers"][1]
    with freeze_pageservers(cluster, [follower]), WriteLoad(cluster.get_url()) as load:
        for _ in range(4):
            load.wait_for_progress()
            tenant = cluster.wait_for_primary()
            # The owner then refuses the first request for the archive, because it cannot ingest.
            kill_trees([tenant["primary"]["pid"], *(node["pid"] for node in cluster.list_nodes("keeper"))])
            for node_id in KEEPER_IDS:
                cluster.start_node(node_id)
            cluster.wait_for_primary(above_term=tenant["term"], timeout=30)


@needs_namespaces
def test_primary_leaves_a_machine_whose_only_pageserver_cannot_read_the_log():
    with run_in_namespaces(pageserver=2) as cluster:
        tenant = cluster.wait_for_primary("large")
        agent_id = tenant["primary"]["agent"]
        cluster.network.drop_packets("partition", [(["pageserver-1"], KEEPER_IDS), ([agent_id], ["pageserver-2"])])
        successor = cluster.wait_for_primary("large", above_term=tenant["term"], timeout=40)["primary"]
        assert successor["agent"] != agent_id


@needs_namespaces
def test_writes_resume_after_a_crash_on_a_machine_whose_only_pageserver_cannot_read_the_log():
    with run_in_namespaces(pageserver=2) as cluster:
        cluster.query("CREATE TABLE item (id int)", name="large")
        tenant = cluster.wait_for_primary("large")
        agent_id = tenant["primary"]["agent"]
        with cluster.connect("large") as connection:
            connection.execute("INSERT INTO item VALUES (1)")
            cluster.network.drop_packets("partition", [(["pageserver-1"], KEEPER_IDS), ([agent_id], ["pageserver-2"])])
            # pageserver-1 gets this WAL from object storage, which must not count as access to the log.
            connection.execute("INSERT INTO item VALUES (2)")
        time.sleep(1)  # The duration of the partitions before the crash.
        kill_trees([tenant["primary"]["pid"]])
        crash_time = time.monotonic()
        cluster.query("INSERT INTO item VALUES (3)", name="large")
        # A primary on the same machine may accept a few writes, and then lack pages.
        wait_until(lambda: cluster.wait_for_primary("large")["primary"]["agent"] != agent_id, "a handover")
        assert time.monotonic() - crash_time < 10

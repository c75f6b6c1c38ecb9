"""`baton status` never reports a term that may have been fenced."""

from support.namespaces import needs_namespaces, run_in_namespaces
from support.waiting import wait_until

pytestmark = needs_namespaces


def test_lagging_keeper_does_not_lower_the_reported_term():
    with run_in_namespaces() as cluster:
        cluster.create_tenant("depot")
        cluster.query("CREATE TABLE item (id int)", name="depot")
        peer_ids = [node_id for node_id in cluster.list_node_ids("keeper", "agent") if node_id != "keeper-3"]
        cluster.network.drop_packets("partition", [(["keeper-3"], peer_ids), (peer_ids, ["keeper-3"])])
        cluster.swap("depot")
        term = cluster.wait_for_primary("depot")["term"]

        cluster.kill_nodes(["keeper-2", *cluster.list_node_ids("agent")])
        tenant = cluster.get_tenant("depot")
        assert tenant["term"] in (None, term) and tenant["state"] != "no quorum", tenant

        cluster.start_node("keeper-2")
        wait_until(lambda: cluster.get_tenant("depot")["term"] == term, "the term of the quorum")

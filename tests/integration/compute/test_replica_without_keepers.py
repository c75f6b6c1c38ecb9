"""A replica that reaches no keeper does not serve old data beyond baton.max_replay_lag."""

from support.waiting import wait_until


def test_replica_ends_when_no_keeper_answers(cluster):
    cluster.create_tenant("depot", "--replicas=1", settings={"baton.max_replay_lag": "5s"})
    wait_until(lambda: cluster.get_tenant("depot")["replicas"], "a replica")
    assert cluster.query("SELECT pg_is_in_recovery()", name="depot", replica=True) == [(True,)]

    for node in cluster.list_nodes("keeper"):
        cluster.kill_node(node["id"])

    wait_until(lambda: not cluster.get_tenant("depot")["replicas"], "the end of the replica", timeout=30)

"""Commands that wait until their change is in effect."""

import psycopg
import pytest


def test_creation_waits_for_the_replica_of_a_serializable_tenant(cluster):
    cluster.create_tenant("strict", "--replicas=1", settings={"default_transaction_isolation": "serializable"})
    cluster.swap("strict")
    with cluster.connect("strict", replica=True) as replica:
        replica.execute("SET default_transaction_isolation = 'repeatable read'")
        assert replica.execute("SELECT 1").fetchall() == [(1,)]


def test_candidate_that_was_down_during_a_change_keeps_it_without_etcd(cluster):
    primary_agent_id = cluster.wait_for_primary()["primary"]["agent"]
    (idle_agent_id,) = {"agent-1", "agent-2"} - {primary_agent_id}
    old_url = cluster.get_url()
    cluster.kill_node(idle_agent_id)

    cluster.run("tenant", "set", "main", "--rotate-passwords")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(old_url)

    cluster.run("tenant", "set", "main", "work_mem=9MB", timeout=10)
    url = cluster.get_url()
    assert cluster.query("SHOW work_mem") == [("9MB",)]

    for node_id in ("etcd-1", "controller-1", primary_agent_id):
        cluster.kill_node(node_id)
    cluster.start_node(idle_agent_id)
    with psycopg.connect(url) as connection:
        assert connection.execute("SHOW work_mem").fetchall() == [("9MB",)]

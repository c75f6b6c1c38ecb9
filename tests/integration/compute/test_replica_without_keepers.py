"""A replica that reaches no quorum of keepers does not serve old data beyond baton.max_replay_lag."""

import time

import pytest

from support.waiting import wait_until


@pytest.mark.parametrize("remaining_count", [0, 1])
def test_replica_ends_when_no_quorum_answers(cluster, remaining_count):
    cluster.create_tenant("depot", "--replicas=1", settings={"baton.max_replay_lag": "5s"})
    wait_until(lambda: cluster.get_tenant("depot")["replicas"], "a replica")
    assert cluster.query("SELECT pg_is_in_recovery()", name="depot", replica=True) == [(True,)]

    for node in cluster.list_nodes("keeper")[remaining_count:]:
        cluster.kill_node(node["id"])

    wait_until(lambda: not cluster.get_tenant("depot")["replicas"], "the end of the replica", timeout=30)


def test_idle_replica_stays_with_a_quorum(cluster):
    cluster.create_tenant("depot", "--replicas=1", settings={"baton.max_replay_lag": "5s"})
    (replica,) = wait_until(lambda: cluster.get_tenant("depot")["replicas"], "a replica")
    cluster.kill_node("keeper-1")
    time.sleep(8)  # Exceeds the limit.

    assert [current["pid"] for current in cluster.get_tenant("depot")["replicas"]] == [replica["pid"]]

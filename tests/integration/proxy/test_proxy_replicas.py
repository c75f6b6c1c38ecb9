"""The replica port: a new connection never sees less than an earlier one."""

import psycopg
import pytest

from support import wire
from support.libpq_requests import read_error, start_sleeping_query
from support.processes import kill_tree
from support.waiting import wait_until


@pytest.fixture
def replicated_cluster(new_cluster):
    new_cluster.start(node_options={"proxy.wait_limit": "5s"})
    new_cluster.create_tenant("depot", "--replicas", 2)
    new_cluster.query("CREATE TABLE register AS SELECT 0 AS value", name="depot")
    wait_until(lambda: len(new_cluster.get_tenant("depot")["replicas"]) == 2, "both replicas")
    return new_cluster


def test_new_connection_sees_every_earlier_commit_on_each_replica(replicated_cluster):
    cluster = replicated_cluster
    replica_url, ports = cluster.get_url("depot", replica=True), set()
    for first_value in (1, 51):
        with cluster.connect("depot") as primary:
            for value in range(first_value, first_value + 50):
                primary.execute("UPDATE register SET value = %s", (value,))
                with psycopg.connect(replica_url) as replica:
                    row = replica.execute(
                        "SELECT value, pg_is_in_recovery(), inet_server_port() FROM register"
                    ).fetchone()
                assert row[:2] == (value, True)
                ports.add(row[2])
        cluster.swap("depot")
    assert len(ports) >= 2


def test_lagging_replica_refuses_connections(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"proxy.wait_limit": "3s"})
    cluster.create_tenant("depot", "--replicas", 1)
    with cluster.connect("depot", admin=True, replica=True) as replica:
        replica.execute("SELECT pg_wal_replay_pause()")
        cluster.query("CREATE TABLE register AS SELECT 1 AS value", name="depot")
        with pytest.raises(psycopg.OperationalError, match="no caught-up replica after 3 s.*did not catch up"):
            cluster.connect("depot", replica=True)
        replica.execute("SELECT pg_wal_replay_resume()")
    assert cluster.query("SELECT value FROM register", name="depot", replica=True) == [(1,)]
    assert wire.request_session(cluster, 1, user="app", database="main") == (
        "57P03",
        'tenant "main" has no replicas configured',
    )


def test_lost_replica_has_no_unknown_outcome_and_is_replaced(new_cluster):
    cluster = new_cluster
    cluster.start()
    cluster.create_tenant("depot", "--replicas", 1)
    connection = cluster.connect("depot", replica=True)
    start_sleeping_query(cluster, connection, name="depot", replica=True)
    kill_tree(cluster.get_tenant("depot")["replicas"][0]["pid"])
    assert read_error(connection)[0] == "57P01"
    assert cluster.query("SELECT pg_is_in_recovery()", name="depot", replica=True) == [(True,)]

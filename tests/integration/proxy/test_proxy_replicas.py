"""The replica port: a new connection never sees less than an earlier one."""

import socket
import time

import psutil
import psycopg
import pytest

from support import wire
from support.libpq_requests import has_result, read_error, read_result, send_query
from support.processes import freeze_tree, kill_trees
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


@pytest.mark.parametrize("replica", [False, True])
def test_backend_that_cannot_start_gives_57p03_at_the_wait_limit(new_cluster, replica):
    cluster = new_cluster
    cluster.start(node_options={"proxy.wait_limit": "3s"})
    cluster.create_tenant("depot", "--replicas", 1, settings={"shared_buffers": "1MB", "baton.file_cache_size": "0"})
    cluster.query("CREATE TABLE filler AS SELECT generate_series(1, 200000) AS id", name="depot")
    cluster.query("CREATE INDEX ON filler (id)", name="depot")
    holder, refused = (cluster.connect("depot", replica=replica) for _ in range(2))
    # An index scan evicts the catalogs that a new backend needs.
    holder.execute(
        "BEGIN; SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT max(ctid) FROM filler WHERE id > 0"
    )
    for node in cluster.list_nodes("pageserver"):
        freeze_tree(node["pid"])

    start_time = time.monotonic()
    send_query(refused, "SELECT 1")
    sqlstate, message = read_error(refused, timeout=5)
    assert time.monotonic() - start_time >= 3
    assert sqlstate == "57P03" and "could not start a backend" in message


def test_session_of_lost_replica_waits_for_a_lagging_one_instead_of_going_backward(replicated_cluster):
    cluster, statement = replicated_cluster, "SELECT inet_server_port()"
    lagging = cluster.connect("depot", admin=True, replica=True)
    lagging_port = lagging.execute(statement).fetchone()

    def connect_to_other_replica():
        connection = cluster.connect("depot", replica=True)
        return connection.execute(statement).fetchone() != lagging_port and connection

    reader = wait_until(connect_to_other_replica, "a connection to the other replica")
    reader.execute("SET work_mem = '7MB'")
    lagging.execute("SELECT pg_wal_replay_pause()")
    cluster.query("UPDATE register SET value = 1", name="depot")
    wait_until(lambda: reader.execute("SELECT value FROM register").fetchone() == (1,), "the update to be replayed")
    (port,) = reader.execute(statement).fetchone()
    [agent_id] = [
        replica["agent"]
        for replica in cluster.get_tenant("depot")["replicas"]
        if any(entry.laddr.port == port for entry in psutil.Process(replica["pid"]).connections())
    ]

    agent_pid = cluster.get_node(agent_id)["pid"]
    sleep = f"pg_sleep((inet_server_port() = {port})::int * 600)"
    send_query(reader, f"SELECT value, current_setting('work_mem') FROM register, {sleep}")
    kill_trees([agent_pid])
    assert not has_result(reader, timeout=2)
    lagging.execute("SELECT pg_wal_replay_resume()")
    result = read_result(reader)
    assert (result.get_value(0, 0), result.get_value(0, 1)) == (b"1", b"7MB")


def test_wait_limit_includes_the_opening_of_a_moved_session(replicated_cluster):
    cluster, statement = replicated_cluster, "SELECT inet_server_port()"
    connections = {}

    def connect_to_both_replicas():
        connection = cluster.connect("depot", replica=True)
        connections[connection.execute(statement).fetchone()[0]] = connection
        return len(connections) == 2

    wait_until(connect_to_both_replicas, "a link to each replica")
    lost_pid, frozen_pid = (replica["pid"] for replica in cluster.get_tenant("depot")["replicas"])
    [port] = {entry.laddr.port for entry in psutil.Process(lost_pid).connections()} & set(connections)
    for agent in cluster.list_nodes("agent"):
        psutil.Process(agent["pid"]).suspend()
    freeze_tree(frozen_pid)
    kill_trees([lost_pid])

    send_query(connections[port], "SELECT 1")
    assert read_error(connections[port], timeout=7)[0] == "57P03"


def test_outside_effect_of_lost_replica_is_not_repeated(replicated_cluster):
    cluster = replicated_cluster
    with socket.create_server((cluster.host, 0)) as listener:
        listener.settimeout(20)
        cluster.query("CREATE EXTENSION dblink", name="depot", admin=True)
        connection = cluster.connect("depot", admin=True, replica=True)
        send_query(connection, f"SELECT dblink_exec('host={cluster.host} port={listener.getsockname()[1]}', '')")
        with listener.accept()[0]:
            kill_trees([replica["pid"] for replica in cluster.get_tenant("depot")["replicas"]])
            sqlstate, message = read_error(connection, timeout=20)
    assert sqlstate == "08007"
    assert "outside the database" in message

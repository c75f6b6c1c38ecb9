"""Restoring a tenant under its own URL, and undeleting one."""

import contextlib
import itertools
import re
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.addresses import ETCD_PORT_OFFSET
from support.control_plane import call_etcd, encode_base64, list_etcd_keys
from support.waiting import wait_until


def run_sql(url, statement):
    with psycopg.connect(url, autocommit=True) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchone()[0] if cursor.description else None


def list_items(url):
    return run_sql(url, "SELECT array_agg(id ORDER BY id) FROM item")


@pytest.mark.parametrize("function", ["clock_timestamp", "pg_current_wal_insert_lsn"])
def test_restore_keeps_url_options_and_restore_points_and_can_be_undone(shared_cluster, function):
    shared_cluster.create_tenant(function, "--replicas=1", settings={"work_mem": "7MB"})
    url = shared_cluster.get_url(function)
    run_sql(url, "CREATE TABLE item (id int)")
    points = []
    for item in (1, 2, 3):
        run_sql(url, f"INSERT INTO item VALUES ({item})")
        points.append(run_sql(url, f"SELECT {function}()::text"))

    with psycopg.connect(url, autocommit=True) as old_session:
        shared_cluster.run("tenant", "restore", function, "--at", points[1])
        with pytest.raises(psycopg.OperationalError):
            old_session.execute("INSERT INTO item VALUES (0)")
    assert list_items(url) == list_items(shared_cluster.get_url(function, replica=True)) == [1, 2]
    assert run_sql(url, "SHOW work_mem") == "7MB"
    run_sql(url, "INSERT INTO item VALUES (4)")

    shared_cluster.run("tenant", "restore", function, "--at", points[0])
    assert list_items(url) == [1]
    shared_cluster.run("tenant", "restore", function, "--undo")
    assert list_items(url) == [1, 2, 4]
    if function == "clock_timestamp":
        shared_cluster.run("tenant", "restore", function, "--at", points[2])
        assert list_items(url) == [1, 2, 3]


@pytest.mark.parametrize(
    "flags, status, message",
    [("--at=2001-01-01", 1, "before"), ("--at=FF/0", 1, "beyond"), ("--undo", 1, "no restore"), ("--json", 2, "--at")],
)
def test_invalid_restore_changes_nothing(shared_cluster, flags, status, message):
    with shared_cluster.connect() as connection:
        result = shared_cluster.run("tenant", "restore", "main", flags, check=False)
        assert (result.returncode, message in result.stderr) == (status, True), result.stderr
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_deleted_tenant_can_be_undeleted_until_it_is_purged_or_expires(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item AS SELECT 1 AS id")
    time = run_sql(url, "SELECT clock_timestamp()::text")
    run_sql(url, "INSERT INTO item VALUES (2)")
    for flags, expected_items in (([], [1, 2]), (["--at", time], [1])):
        cluster.run("tenant", "delete", "main")
        cluster.run("tenant", "undelete", "main", *flags)
        assert list_items(url) == expected_items

    cluster.run("tenant", "delete", "main")
    cluster.run("tenant", "delete", "main", "--purge")
    cluster.create_tenant("expiring", "--retention=1s")
    cluster.run("tenant", "delete", "expiring")
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/deletions/"), "every history to be deleted")
    for name in ("main", "expiring"):
        assert "no deleted tenant" in cluster.run("tenant", "undelete", name, check=False).stderr


@pytest.mark.parametrize("command", ["restore", "delete"])
def test_undo_has_every_commit_acknowledged_during_the_command(shared_cluster, command):
    name = f"busy_{command}"
    shared_cluster.create_tenant(name)
    url = shared_cluster.get_url(name)
    run_sql(url, "CREATE TABLE item (id int)")
    lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    acknowledged_items = []

    def insert_until_disconnected():
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url, autocommit=True) as connection:
            for item in itertools.count():
                connection.execute("INSERT INTO item VALUES (%s)", (item,))
                acknowledged_items.append(item)

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(insert_until_disconnected)
        wait_until(lambda: acknowledged_items, "the first commit")
        shared_cluster.run("tenant", command, name, *(["--at", lsn] if command == "restore" else []))
        writer.result()
    shared_cluster.run("tenant", *(["restore", name, "--undo"] if command == "restore" else ["undelete", name]))
    assert list_items(url)[: len(acknowledged_items)] == acknowledged_items


def restart_serving_nodes(cluster, etcd_port):
    """Restarts the proxy, the agents and the page servers with etcd_port as the port of their etcd endpoint."""
    node_ids = [node["id"] for role in ("proxy", "agent", "pageserver") for node in cluster.list_nodes(role)]
    for node_id in node_ids:
        cluster.kill_node(node_id)
    for node_id in node_ids:
        path = cluster.directory / "nodes" / f"{node_id}.toml"
        path.write_text(re.sub("(?m)^etcd = .*", f'etcd = "https://{cluster.host}:{etcd_port}"', path.read_text()))
        cluster.start_node(node_id)


@pytest.fixture
def partitioned_cluster(cluster):
    """A cluster whose proxy, agents and page servers cannot reach etcd, and serve from their cached catalogs."""
    cluster.query("CREATE TABLE item (id int)")
    with socket.socket() as refusing_socket:
        refusing_socket.bind((cluster.host, 0))
        restart_serving_nodes(cluster, refusing_socket.getsockname()[1])
        yield cluster


@pytest.mark.parametrize("command", ["restore", "delete"])
def test_undo_has_every_commit_acknowledged_by_nodes_without_etcd(partitioned_cluster, command):
    cluster = partitioned_cluster
    url = cluster.get_url()
    lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    acknowledged_items = []
    is_finished = threading.Event()

    def insert_until_finished():
        for item in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            with contextlib.suppress(psycopg.OperationalError):
                run_sql(url, f"INSERT INTO item VALUES ({item})")
                acknowledged_items.append(item)

    def is_log_deleted():
        # The deletion record is written when it begins, with the history's end, and after the log's deletion.
        entries = call_etcd(cluster, "kv/range", {"key": encode_base64(deletion_key)})["kvs"]
        return int(entries[0]["version"]) >= 3

    with ThreadPoolExecutor(2) as pool:
        writer = pool.submit(insert_until_finished)
        try:
            wait_until(lambda: acknowledged_items, "the first commit")
            cluster.run("blob", "fault", "--latency-ms=300")
            request = pool.submit(cluster.run, "tenant", command, "main", *["--at", lsn] * (command == "restore"))
            [deletion_key] = wait_until(lambda: list_etcd_keys(cluster, "/baton/v1/deletions/"), "the deletion record")
            # The uploads between the fence and the log's deletion then take longer than an election.
            cluster.run("blob", "fault", "--latency-ms=3000")
            wait_until(is_log_deleted, "the log's deletion")
        finally:
            is_finished.set()
        cluster.run("blob", "fault", "--clear")
        restart_serving_nodes(cluster, cluster.base_port + ETCD_PORT_OFFSET)
        writer.result()
        request.result()
    cluster.run("tenant", *(["restore", "main", "--undo"] if command == "restore" else ["undelete", "main"]))
    assert set(acknowledged_items) <= set(list_items(url))


def test_restore_fails_while_the_replaced_timeline_may_accept_writes(partitioned_cluster):
    cluster = partitioned_cluster
    url = cluster.get_url()
    lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    run_sql(url, "INSERT INTO item VALUES (1)")
    cluster.run("tenant", "flush", "main")
    for node_id in ("keeper-1", "keeper-2"):
        cluster.kill_node(node_id, wipe=True)
    for node_id in ("keeper-1", "keeper-2"):
        cluster.start_node(node_id)
    result = cluster.run("tenant", "restore", "main", "--at", lsn, check=False)
    assert result.returncode == 1 and re.search("proxy-1.* may still acknowledge writes", result.stderr), result.stderr
    restart_serving_nodes(cluster, cluster.base_port + ETCD_PORT_OFFSET)
    assert list_items(url) is None

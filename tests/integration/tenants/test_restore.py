"""Restoring a tenant under its own URL, and undeleting one."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.control_plane import list_etcd_keys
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

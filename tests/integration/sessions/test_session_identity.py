"""A session keeps its database, and stays visible to the others, through renames, swaps and restarts."""

import contextlib

import psycopg
import pytest

from support.computes import crash_primary
from support.processes import freeze_tree, kill_trees, resume_processes
from support.waiting import wait_until

SELECT_DATABASE = "SELECT current_database()"


def connect(cluster, name, database, **options):
    return cluster.connect(name, dbname=database, options=f"-c baton.tenant={name}", **options)


def create_replicated_tenant(cluster, name):
    cluster.create_tenant(name, "--replicas", 1)
    for database in ("blue", "green"):
        cluster.query(f"CREATE DATABASE {database}", name=name)


def exchange_databases(cluster, name):
    cluster.query("ALTER DATABASE blue RENAME TO retired; ALTER DATABASE green RENAME TO blue", name=name)


def kill_replica(cluster, name):
    kill_trees([replica["pid"] for replica in wait_until(lambda: cluster.get_tenant(name)["replicas"], "a replica")])


def test_replica_login_reaches_the_database_that_has_the_name_now(shared_cluster):
    create_replicated_tenant(shared_cluster, "renamed")
    with connect(shared_cluster, "renamed", "blue", replica=True):
        exchange_databases(shared_cluster, "renamed")
        with connect(shared_cluster, "renamed", "blue", replica=True) as connection:
            assert connection.execute(SELECT_DATABASE).fetchone() == ("blue",)
    with pytest.raises(psycopg.OperationalError, match='database "green" does not exist'):
        connect(shared_cluster, "renamed", "green", replica=True)


def test_moved_replica_session_stays_in_its_database(shared_cluster):
    create_replicated_tenant(shared_cluster, "moved")
    with connect(shared_cluster, "moved", "blue", replica=True) as connection:
        exchange_databases(shared_cluster, "moved")
        shared_cluster.query("CHECKPOINT", name="moved", admin=True)
        kill_replica(shared_cluster, "moved")
        assert connection.execute(SELECT_DATABASE).fetchone() == ("retired",)


def test_restarted_replica_replays_the_creation_of_a_sessions_database(shared_cluster):
    shared_cluster.create_tenant("recent", "--replicas", 1)
    shared_cluster.query("CREATE TABLE filler AS SELECT generate_series(1, 500000)", name="recent")
    shared_cluster.query("CREATE DATABASE report", name="recent")
    with connect(shared_cluster, "recent", "report", replica=True) as connection:
        kill_replica(shared_cluster, "recent")
        assert connection.execute(SELECT_DATABASE).fetchone() == ("report",)


@pytest.mark.parametrize("name", ["swapped", "crashed"])
def test_first_statements_after_a_swap_see_idle_sessions(shared_cluster, name):
    cluster, session_count = shared_cluster, 450
    cluster.create_tenant(name)
    cluster.query(f"CREATE ROLE limited LOGIN PASSWORD 'secret' CONNECTION LIMIT {session_count}", name=name)
    url = psycopg.conninfo.make_conninfo(cluster.get_url(name), user="limited", password="secret", sslmode="disable")
    with contextlib.ExitStack() as connections:
        observer = connections.enter_context(cluster.connect(name, admin=True))
        for _ in range(session_count):
            connections.enter_context(psycopg.connect(url))

        def replace_primary():
            cluster.swap(name) if name == "swapped" else crash_primary(cluster, name)

        replace_primary()
        statement = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'limited'"
        assert observer.execute(statement).fetchone() == (session_count,)
        replace_primary()
        with pytest.raises(psycopg.OperationalError, match="too many connections for role"):
            psycopg.connect(url)


def test_new_sessions_do_not_evict_those_that_move_later(new_cluster):
    cluster, session_limit = new_cluster, 10
    cluster.start("--proxies", 2)
    cluster.create_tenant("crowded", settings={"baton.max_sessions": session_limit})
    url = cluster.get_url("crowded")
    hosts, ports = (psycopg.conninfo.conninfo_to_dict(url)[key].split(",") for key in ("host", "port"))
    late_proxy = next(proxy for proxy in cluster.list_nodes("proxy") if proxy["id"] == "proxy-1")
    late_index = ports.index(str(cluster.base_port))
    with contextlib.ExitStack() as connections:

        def open_sessions(index):
            options = {"host": hosts[index], "port": ports[index], "autocommit": True}
            return [connections.enter_context(psycopg.connect(url, **options)) for _ in range(session_limit - 2)]

        idle_sessions = open_sessions(late_index)
        frozen_processes = freeze_tree(late_proxy["pid"])
        try:
            crash_primary(cluster, "crowded")
            open_sessions(1 - late_index)
        finally:
            resume_processes(frozen_processes)

        assert [session.execute("SELECT 1").fetchone() for session in idle_sessions] == [(1,)] * len(idle_sessions)
        with pytest.raises(psycopg.OperationalError, match=f"baton.max_sessions is {session_limit}"):
            cluster.connect("crowded")

"""A branch's URL reaches the database that its source's URL reached, and the source's passwords do not open it."""

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict


def query_database(cluster, name, database, statement):
    return cluster.query(statement, name=name, admin=True, dbname=database, options=f"-c baton.tenant={name}")


def can_log_in(cluster, name, user, password, **options):
    try:
        return cluster.query("SELECT 1", name=name, user=user, password=password, **options) == [(1,)]
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error)
        return False


def get_password(cluster, name):
    return conninfo_to_dict(cluster.get_url(name))["password"]


REPLACEMENTS = {
    "renamed": [
        "CREATE DATABASE staged",
        "ALTER DATABASE renamed RENAME TO retired",
        "ALTER DATABASE staged RENAME TO renamed",
    ],
    "recreated": ["DROP DATABASE recreated (FORCE)", "CREATE DATABASE recreated"],
}


@pytest.mark.parametrize("name", REPLACEMENTS)
def test_branches_reach_a_replaced_database(shared_cluster, name):
    shared_cluster.create_tenant(name)
    for statement in REPLACEMENTS[name]:
        query_database(shared_cluster, name, "postgres", statement)
    shared_cluster.query("CREATE TABLE release AS SELECT 'current' AS label", name=name, admin=True)

    shared_cluster.run("tenant", "branch", name, f"{name}_child", "--no-start")
    shared_cluster.run("tenant", "branch", f"{name}_child", f"{name}_grandchild", "--no-start")

    for branch in (f"{name}_grandchild", f"{name}_child"):
        assert shared_cluster.query("TABLE release", name=branch, admin=True) == [("current",)]


def test_database_with_the_branchs_name_is_renamed(shared_cluster):
    shared_cluster.query("CREATE DATABASE staging")
    for database in ("main", "staging"):
        query_database(shared_cluster, "main", database, "CREATE TABLE origin AS SELECT current_database()::text")

    shared_cluster.run("tenant", "branch", "main", "staging")

    assert shared_cluster.query("TABLE origin", name="staging", admin=True) == [("main",)]
    [(renamed,)] = shared_cluster.query("SELECT datname FROM pg_database WHERE datname ~ '^staging_'", name="staging")
    assert query_database(shared_cluster, "staging", renamed, "TABLE origin") == [("staging",)]


@pytest.mark.parametrize("keeps_passwords", [False, True])
def test_sources_passwords_open_a_branch_only_on_request(shared_cluster, keeps_passwords):
    source, branch = f"shop{keeps_passwords:d}", f"copy{keeps_passwords:d}"
    shared_cluster.create_tenant(source)
    shared_cluster.query("CREATE ROLE report LOGIN PASSWORD 'source'", name=source)

    shared_cluster.run("tenant", "branch", source, branch, "--replicas=1", *["--keep-passwords"] * keeps_passwords)

    for login in [("report", "source"), ("app", get_password(shared_cluster, source))]:
        assert can_log_in(shared_cluster, source, *login)
        for replica in (False, True):
            assert can_log_in(shared_cluster, branch, *login, replica=replica) == keeps_passwords
    shared_cluster.query("ALTER ROLE report PASSWORD 'branch'", name=branch)
    shared_cluster.run("tenant", "set", branch, "--rotate-passwords")
    shared_cluster.swap(branch)
    assert can_log_in(shared_cluster, branch, "report", "branch")

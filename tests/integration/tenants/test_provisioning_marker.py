"""Neither a loaded dump nor an ordinary role changes what the agent has recorded about a tenant."""

import psycopg
import pytest

from support.cluster import run_program
from support.waiting import wait_until

SELECT_MARKER = "SELECT shobj_description(oid, 'pg_tablespace') FROM pg_tablespace WHERE spcname = 'pg_global'"


def load_dump(cluster, source_name, target_name, *arguments):
    dump = run_program("pg_dumpall", "--no-role-passwords", *arguments, "-d", cluster.get_url(source_name, admin=True))
    url = psycopg.conninfo.make_conninfo(
        cluster.get_url(target_name, admin=True), options=f"-c baton.tenant={target_name}"
    )
    run_program("psql", "-Xq", "-d", url, input=dump.stdout)


def test_branch_after_a_loaded_dump_serves_its_own_database(shared_cluster):
    for name in ("north", "south"):
        shared_cluster.create_tenant(name)
        shared_cluster.query(f"CREATE TABLE parcel AS SELECT '{name}' AS label", name=name)
    load_dump(shared_cluster, "north", "south")

    shared_cluster.run("tenant", "branch", "south", "staging")
    assert shared_cluster.query("TABLE parcel", name="staging") == [("south",)]


def test_ordinary_role_cannot_suppress_a_rotation(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("forged")
    url = cluster.get_url("forged")
    [(marker,)] = cluster.query(SELECT_MARKER, name="forged")
    cluster.query("ALTER ROLE baton_agent RENAME TO former_agent", name="forged", admin=True)
    forged_marker = marker.replace("credentials_version ", "credentials_version 1000")
    cluster.query(f"CREATE ROLE baton_agent; COMMENT ON ROLE baton_agent IS '{forged_marker}'", name="forged")

    cluster.run("tenant", "set", "forged", "--rotate-passwords")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(url)


def test_rotation_replaces_the_password_of_a_renamed_role(shared_cluster):
    shared_cluster.create_tenant("renamed")
    url = shared_cluster.get_url("renamed")
    shared_cluster.query("ALTER ROLE app RENAME TO courier", name="renamed", admin=True)

    shared_cluster.run("tenant", "set", "renamed", "--rotate-passwords")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(url, user="courier")
    assert shared_cluster.query("SELECT current_user", name="renamed", user="courier") == [("courier",)]


def test_rotation_leaves_a_renamed_role_whose_name_is_taken(shared_cluster):
    shared_cluster.create_tenant("replaced")
    shared_cluster.query(
        "ALTER ROLE app RENAME TO schema_owner; ALTER ROLE schema_owner PASSWORD 'own'; CREATE ROLE app LOGIN",
        name="replaced",
        admin=True,
    )

    shared_cluster.run("tenant", "set", "replaced", "--rotate-passwords")
    assert shared_cluster.query("SELECT current_user", name="replaced") == [("app",)]
    assert shared_cluster.query("SELECT 1", name="replaced", user="schema_owner", password="own") == [(1,)]


@pytest.mark.parametrize("role", ["app", "postgres"])
def test_rotation_removes_the_generated_password_of_a_role_whose_name_is_taken(shared_cluster, role):
    name = f"taken_{role}"
    shared_cluster.create_tenant(name)
    url = shared_cluster.get_url(name, admin=role == "postgres")
    shared_cluster.query("CREATE ROLE operator LOGIN SUPERUSER PASSWORD 'own'", name=name, admin=True)
    statement = f"ALTER ROLE {role} RENAME TO legacy; CREATE ROLE {role} LOGIN"
    shared_cluster.query(statement, name=name, user="operator", password="own")
    psycopg.connect(url, user="legacy").close()

    shared_cluster.run("tenant", "set", name, "--rotate-passwords")
    new_url = shared_cluster.get_url(name, admin=role == "postgres")
    psycopg.connect(new_url).close()
    for refused_url in (url, new_url):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(refused_url, user="legacy")


def test_next_term_writes_the_marker_that_an_earlier_release_omitted(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("upgraded")
    [(marker,)] = cluster.query(SELECT_MARKER, name="upgraded")
    assert marker.endswith("database upgraded")
    cluster.query("COMMENT ON TABLESPACE pg_global IS NULL; ALTER ROLE app PASSWORD 'own'", name="upgraded", admin=True)
    load_dump(cluster, "main", "upgraded", "--globals-only")

    cluster.swap("upgraded")
    wait_until(lambda: cluster.query(SELECT_MARKER, name="upgraded", password="own") == [(marker,)], "the marker")

"""Moving a database in and out."""

import contextlib

import psycopg
import pytest

from support.cluster import run_program
from support.storage import get_value

SOURCE_SCHEMA = """
    CREATE EXTENSION earthdistance CASCADE;
    CREATE SCHEMA depot;
    CREATE TABLE depot.parcel (id serial PRIMARY KEY, label text UNIQUE);
    INSERT INTO depot.parcel (label) SELECT unnest(ARRAY['a', 'B', 'c']);
    CREATE TABLE depot.scan AS SELECT number, md5(number::text) FROM generate_series(1, 200000) AS number;
    CREATE INDEX ON depot.scan (md5);
    CREATE ROLE "Night Courier";
    GRANT SELECT ON depot.parcel TO "Night Courier";
    ALTER DATABASE legacy SET search_path = depot, public;
"""
CHECKSUM_QUERY = "SELECT count(*), sum(hashtext(md5)) FROM depot.scan"


@pytest.fixture(scope="module")
def source_url(shared_cluster):
    shared_cluster.query("CREATE DATABASE legacy TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en'", admin=True)
    url = shared_cluster.get_url(admin=True) + "?dbname=legacy&options=-c%20baton.tenant%3Dmain"
    with psycopg.connect(url) as connection:
        connection.execute(SOURCE_SCHEMA)
    return url


def get_checksum(url):
    with psycopg.connect(url) as connection:
        return connection.execute(CHECKSUM_QUERY).fetchall()


def test_import_keeps_data_sort_order_grants_and_settings(shared_cluster, source_url):
    result = shared_cluster.run("tenant", "import", "imported", "--from", source_url)
    assert "pg_restore:" in result.stderr
    shared_cluster.swap("imported")

    assert get_checksum(shared_cluster.get_url("imported")) == get_checksum(source_url)
    with shared_cluster.connect("imported") as connection:
        assert connection.execute("SELECT label FROM parcel ORDER BY label").fetchall() == [("a",), ("B",), ("c",)]
        assert connection.execute("INSERT INTO parcel (label) VALUES ('d') RETURNING id").fetchone() == (4,)
        assert (
            connection.execute(
                """SELECT has_table_privilege('Night Courier', 'parcel', 'SELECT'), current_setting('is_superuser'),
                      baton.get_term() > 1, earth() > 0"""
            ).fetchone()
            == (True, "off", True, True)
        )


def test_failed_import_leaves_no_tenant(shared_cluster, source_url):
    unreadable_url = shared_cluster.get_url() + "?dbname=legacy&options=-c%20baton.tenant%3Dmain"
    for url, expected_text in [
        (unreadable_url, "needs SELECT on depot.parcel"),
        (source_url + "&password=x", "password"),
    ]:
        result = shared_cluster.run("tenant", "import", "failed", "--from", url, check=False)
        assert result.returncode == 1
        assert expected_text in result.stderr
        assert "failed" not in shared_cluster.run("tenant", "list").stdout


def test_parallel_dump_and_restore_pass_through_the_proxy(shared_cluster, source_url, tmp_path):
    shared_cluster.create_tenant("restored")
    url = shared_cluster.get_url("restored", admin=True)
    run_program("pg_dump", "--jobs=4", "--format=directory", "--file", tmp_path / "dump", source_url)
    run_program("pg_restore", "--jobs=4", "--exit-on-error", "--no-acl", "--dbname", url, tmp_path / "dump")
    assert get_checksum(url) == get_checksum(source_url)


SECURED_SCHEMA = """
    CREATE TABLE parcel AS SELECT generate_series(1, 100) AS id;
    ALTER TABLE parcel ENABLE ROW LEVEL SECURITY;
    CREATE POLICY first_parcels ON parcel USING (id <= coalesce(current_setting('depot.limit', true)::int, 1));
    GRANT SELECT ON parcel TO PUBLIC;
    CREATE VIEW all_parcel AS TABLE parcel;
    GRANT SELECT ON all_parcel TO PUBLIC;
"""
ROLE_SCHEMA = """
    CREATE ROLE limited;
    CREATE ROLE readers;
    CREATE ROLE clerk LOGIN CONNECTION LIMIT 7 VALID UNTIL '2999-01-01' IN ROLE readers;
    CREATE ROLE trainee NOINHERIT IN ROLE readers;
    CREATE ROLE auditor BYPASSRLS IN ROLE pg_read_all_data;
    CREATE ROLE operator SUPERUSER;
    CREATE ROLE deputy IN ROLE operator;
    CREATE VIEW visible_parcel AS TABLE parcel;
    CREATE FUNCTION list_parcels() RETURNS SETOF parcel SECURITY DEFINER LANGUAGE sql AS 'TABLE public.parcel';
    CREATE MATERIALIZED VIEW stored_parcel AS TABLE parcel WITH NO DATA;
    ALTER VIEW visible_parcel OWNER TO limited;
    ALTER FUNCTION list_parcels OWNER TO limited;
    ALTER MATERIALIZED VIEW stored_parcel OWNER TO limited;
    REFRESH MATERIALIZED VIEW stored_parcel;
    GRANT SELECT ON visible_parcel, stored_parcel TO readers;
    CREATE TABLE roster (name text);
    ALTER TABLE roster OWNER TO deputy;
    ALTER DATABASE secured OWNER TO limited;
    REVOKE TEMPORARY ON DATABASE secured FROM PUBLIC;
    GRANT CREATE ON DATABASE secured TO clerk;
    ALTER ROLE clerk SET search_path = "a,b", public;
    ALTER ROLE clerk IN DATABASE secured SET depot."limit" = 5;
"""
ROLE_QUERIES = [
    """SELECT rolname, rolsuper, rolinherit, rolcanlogin, rolbypassrls, rolconnlimit, rolvaliduntil, rolconfig,
              has_database_privilege(oid, current_database(), 'CREATE'),
              has_database_privilege(oid, current_database(), 'TEMPORARY')
       FROM pg_roles WHERE rolname <> 'app' ORDER BY 1""",
    "SELECT relname, relowner::regrole::text FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1",
    "SELECT setrole::regrole::text, setconfig FROM pg_db_role_setting ORDER BY 2",
]


def describe_access(cluster, name):
    """Returns the roles and owners, and the number of rows that each role gets from each relation."""
    with cluster.connect(name, admin=True) as connection:
        results = {query: connection.execute(query).fetchall() for query in ROLE_QUERIES}
        for role in ("limited", "clerk", "trainee", "auditor"):
            connection.execute(f"SET ROLE {role}")
            for relation in ("parcel", "all_parcel", "visible_parcel", "stored_parcel", "list_parcels()"):
                with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
                    results[role, relation] = get_value(connection, f"SELECT count(*) FROM {relation}")
    return results


def import_schema(cluster, source_name, schema):
    cluster.create_tenant(source_name)
    cluster.query(SECURED_SCHEMA + schema, name=source_name, admin=True)
    url = cluster.get_url(source_name, admin=True)
    cluster.run("tenant", "import", f"{source_name}_copy", "--from", url)


def test_import_keeps_owners_roles_and_row_security(shared_cluster):
    import_schema(shared_cluster, "secured", ROLE_SCHEMA)

    expected = describe_access(shared_cluster, "secured")
    assert expected["clerk", "visible_parcel"] == 1 and ("trainee", "visible_parcel") not in expected
    assert describe_access(shared_cluster, "secured_copy") == expected
    with shared_cluster.connect("secured_copy") as connection:
        connection.execute("INSERT INTO roster VALUES ('a'); DROP VIEW visible_parcel; ALTER ROLE clerk PASSWORD 'new'")
        assert not get_value(connection, "SELECT bool_or(pg_has_role(oid, 'MEMBER')) FROM pg_roles WHERE rolsuper")


def test_import_gives_the_sources_role_app_no_further_rows(shared_cluster):
    schema = 'ALTER DATABASE shared OWNER TO postgres; ALTER ROLE app IN DATABASE shared SET depot."limit" = 5'
    import_schema(shared_cluster, "shared", schema)

    query = "SELECT count(*), has_table_privilege('parcel', 'TRUNCATE') FROM parcel"
    assert shared_cluster.query(query, name="shared_copy") == [(5, False)]


def test_import_makes_no_owner_a_superuser(shared_cluster):
    shared_cluster.create_tenant("managed")
    shared_cluster.query("ALTER ROLE app SUPERUSER", name="managed", admin=True)
    rename = "ALTER ROLE postgres RENAME TO provider; CREATE ROLE postgres; ALTER VIEW all_parcel OWNER TO postgres"
    shared_cluster.query(SECURED_SCHEMA + rename, name="managed")

    result = shared_cluster.run("tenant", "import", "renamed", "--from", shared_cluster.get_url("managed"))

    assert "the role postgres is named source_postgres" in result.stderr
    query = "SELECT rolname, rolsuper FROM pg_class JOIN pg_roles r ON relowner = r.oid WHERE relname = 'all_parcel'"
    assert shared_cluster.query(query, name="renamed") == [("source_postgres", False)]

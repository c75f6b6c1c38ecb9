"""PostgreSQL's tests for an empty tablespace see relations that have no files."""

import psycopg
import pytest


def test_tablespace_with_a_table_of_the_template_is_not_empty(shared_cluster):
    cluster, name = shared_cluster, "archiving"
    cluster.create_tenant(name)

    def query(statement, database=name):
        return cluster.query(statement, name=name, admin=True, dbname=database)

    with cluster.connect(name, admin=True) as connection:
        connection.execute("SET allow_in_place_tablespaces = on")
        for tablespace in ("archive", "unused"):
            connection.execute(f"CREATE TABLESPACE {tablespace} LOCATION ''")
    query("CREATE DATABASE first")
    query("CREATE TABLE item TABLESPACE archive AS SELECT generate_series(1, 1000) AS id", "first")
    query("CREATE TABLE dropped () TABLESPACE unused; DROP TABLE dropped", "first")
    databases = """SELECT spcname, datname FROM pg_tablespace space, pg_tablespace_databases(space.oid) AS id
                   JOIN pg_database ON pg_database.oid = id WHERE spcname IN ('archive', 'unused')"""

    for _ in range(2):
        assert query(databases) == [("archive", "first")]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="cannot assign new default tablespace"):
            query("CREATE DATABASE second TEMPLATE first TABLESPACE archive")
        cluster.swap(name)

    query("CREATE DATABASE second TEMPLATE first TABLESPACE unused")
    assert query("SELECT count(*) FROM item", "second") == [(1000,)]

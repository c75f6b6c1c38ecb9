"""Moving a database in and out."""

import psycopg
import pytest

from support.cluster import run_program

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
    for url, expected_text in [(unreadable_url, "permission denied"), (source_url + "&password=x", "password")]:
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

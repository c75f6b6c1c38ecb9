"""The open bugs of imports."""

import psycopg
import pytest

from support.imports import DepotImport, start_source
from support.known_issues import expect_bug, mark_open_bug
from support.pgbench_tables import execute_on
from support.waiting import wait_until


@mark_open_bug()
@pytest.mark.parametrize(
    "is_superuser, statement",
    [(True, "SELECT lo_create(0)"), (False, "CREATE TABLE invoice ()")],
    ids=["large_object", "schema_change"],
)
def test_closed_source_refuses_every_write_of_a_superuser(shared_cluster, is_superuser, statement):
    with start_source(shared_cluster, is_superuser) as depot:
        execute_on(depot.url, "CREATE TABLE parcel (id int PRIMARY KEY)")
        depot.run("import", "--follow")
        depot.run("cutover")

        with psycopg.connect(depot.superuser_url, autocommit=True) as connection, expect_bug():
            result = connection.pgconn.exec_(f"BEGIN READ WRITE; {statement}; COMMIT".encode())
            assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"25006"


def make_invalid_view_script(delay_seconds=0):
    """Returns statements that create a view whose next refresh divides by zero after `delay_seconds`."""
    return f"""
        CREATE TABLE rate AS SELECT 7 AS divisor, 0 AS delay_seconds;
        CREATE MATERIALIZED VIEW tax AS SELECT 1 / (divisor + length(pg_sleep(delay_seconds)::text)) FROM rate;
        UPDATE rate SET divisor = 0, delay_seconds = {delay_seconds};"""


def assert_check_refuses_view(depot):
    result = depot.cluster.run(*depot.make_arguments("import", "--check"), check=False)
    assert "no obstacle" in result.stderr or "division by zero" in result.stderr, result.stderr
    with expect_bug():
        assert result.returncode == 1


@mark_open_bug()
@pytest.mark.parametrize(
    "schema",
    [make_invalid_view_script(delay_seconds=11), make_invalid_view_script() + "CREATE EXTENSION cube"],
    ids=["slow_query", "extension"],
)
def test_check_finds_a_view_that_cannot_be_refreshed(shared_cluster, schema):
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, schema)
        assert_check_refuses_view(depot)


@mark_open_bug()
def test_check_finds_a_view_of_a_standby_that_cannot_be_refreshed(shared_cluster):
    shared_cluster.create_tenant("origin", "--replicas=1", settings={"shared_buffers": "32MB"})
    execute_on(shared_cluster.get_url("origin"), make_invalid_view_script())
    url = shared_cluster.get_url("origin", admin=True, replica=True)
    wait_until(lambda: execute_on(url, "SELECT 1 FROM pg_class WHERE relname = 'tax'"), "the replica's replay")

    assert_check_refuses_view(DepotImport(shared_cluster, url, url))

"""The open bugs of imports."""

import psycopg
import pytest

from support.imports import start_source
from support.known_issues import expect_bug, mark_open_bug
from support.pgbench_tables import execute_on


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

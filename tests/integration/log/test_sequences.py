"""A sequence value that was committed or sent to a client never recurs."""

import contextlib

import psycopg
import pytest

from support.computes import crash_primary
from support.storage import get_value

FETCH_SILENTLY = "INSERT INTO item VALUES (nextval('numbers'))"


def receive_from_query(*statements):
    def receive_value(connection):
        for statement in statements[:-1]:
            connection.execute(statement)
        return get_value(connection, statements[-1])

    return receive_value


def receive_from_copy(connection):
    with connection.cursor().copy("COPY (SELECT nextval('numbers')) TO STDOUT") as copy:
        return int(b"".join(copy))


def receive_from_error(connection):
    with pytest.raises(psycopg.errors.RaiseException) as error:
        connection.execute("DO $$ BEGIN RAISE '%', nextval('numbers'); END $$")
    return int(error.value.diag.message_primary)


RECEIVERS = {
    "execute": receive_from_query("PREPARE get_id AS SELECT nextval('numbers')", "EXECUTE get_id"),
    "fetch": receive_from_query("DECLARE ids CURSOR FOR SELECT nextval('numbers')", "FETCH ids"),
    "cache": receive_from_query(FETCH_SILENTLY, "SELECT nextval('numbers')"),
    "lastval": receive_from_query(FETCH_SILENTLY, "SELECT lastval()"),
    "own_row": receive_from_query(FETCH_SILENTLY, "SELECT id FROM item"),
    "returning": receive_from_query(FETCH_SILENTLY + " RETURNING id"),
    "setval": receive_from_query("SELECT setval('numbers', 1000)"),
    "copy": receive_from_copy,
    "error": receive_from_error,
}


@pytest.fixture(scope="module")
def tenant_name(shared_cluster):
    """A tenant whose WAL writer does not flush in the background."""
    shared_cluster.create_tenant("sequences", settings={"wal_writer_delay": "10s", "shared_buffers": "32MB"})
    return "sequences"


@pytest.mark.parametrize("receiver", RECEIVERS)
def test_received_value_does_not_recur(shared_cluster, tenant_name, receiver):
    with contextlib.closing(shared_cluster.connect(tenant_name)) as connection:
        connection.execute("DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers CACHE 10")
        connection.execute("CREATE TABLE IF NOT EXISTS item (id bigint)")
        connection.execute("BEGIN")
        value = RECEIVERS[receiver](connection)
        crash_primary(shared_cluster, tenant_name)
    assert shared_cluster.query("SELECT nextval('numbers')", name=tenant_name)[0][0] > value


@pytest.mark.parametrize(
    "persistence, change", [("UNLOGGED", "SET LOGGED"), ("", "START WITH 1"), ("", "AS bigint"), ("", "CACHE 1")]
)
def test_committed_value_does_not_recur_after_a_rewrite(shared_cluster, tenant_name, persistence, change):
    with shared_cluster.connect(tenant_name) as connection:
        connection.execute(f"DROP SEQUENCE IF EXISTS numbers; CREATE {persistence} SEQUENCE numbers")
        connection.execute(f"SELECT nextval('numbers'); ALTER SEQUENCE numbers {change}")
        value = get_value(connection, "SELECT max(nextval('numbers')) FROM generate_series(1, 20)")
    crash_primary(shared_cluster, tenant_name)
    assert shared_cluster.query("SELECT nextval('numbers')", name=tenant_name)[0][0] > value


def test_committed_value_does_not_recur_in_a_copied_database(shared_cluster, tenant_name):
    def query(database, statement):
        return shared_cluster.query(
            statement, name=tenant_name, dbname=database, options=f"-c baton.tenant={tenant_name}"
        )

    query(tenant_name, "CREATE DATABASE original")
    query("original", "CREATE SEQUENCE numbers; SELECT nextval('numbers')")
    query(tenant_name, "CREATE DATABASE copied TEMPLATE original")
    [(value,)] = query("copied", "SELECT max(nextval('numbers')) FROM generate_series(1, 20)")
    crash_primary(shared_cluster, tenant_name)
    assert query("copied", "SELECT nextval('numbers')")[0][0] > value

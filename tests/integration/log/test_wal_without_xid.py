"""WAL that is written without a transaction id counts toward the log quota."""

import pytest
from psycopg import errors

from support.storage import get_value

MAX_BACKLOG_BYTES = 64 * 2**20


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE INDEX CONCURRENTLY ON item (lower(payload))",
        "SELECT count(pg_logical_emit_message(false, 'p', repeat('x', 100000))) FROM generate_series(1, 1000)",
    ],
    ids=["index", "messages"],
)
def test_statement_is_rejected_near_the_quota_and_reads_continue(cluster, statement):
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE item AS SELECT md5(id::text) || repeat('x', 200) payload FROM generate_series(1, 400000) id"
        )
        cluster.run("tenant", "flush", "main")
        cluster.run("tenant", "set", "main", "--log-quota=16MB")
        cluster.run("blob", "fault", "--outage")
        start_lsn = get_value(connection, "SELECT pg_current_wal_insert_lsn()")

        with pytest.raises(errors.DiskFull):
            connection.execute(statement)
        with pytest.raises(errors.DiskFull):
            connection.execute("SELECT pg_logical_emit_message(false, 'p', repeat('x', 50000000))")

        assert get_value(connection, "SELECT pg_current_wal_insert_lsn() - %s::pg_lsn", [start_lsn]) < MAX_BACKLOG_BYTES
        assert get_value(connection, "SELECT count(*) FROM item") == 400000


def test_message_beyond_the_quota_is_rejected_before_it_is_written(cluster):
    cluster.create_tenant("limited", "--log-quota=16MB")
    with cluster.connect("limited") as connection:
        cluster.run("blob", "fault", "--outage")
        start_lsn = get_value(connection, "SELECT pg_current_wal_insert_lsn()")

        with pytest.raises(errors.DiskFull):
            connection.execute("SELECT pg_logical_emit_message(false, 'p', repeat('x', 50000000))")

        assert get_value(connection, "SELECT pg_current_wal_insert_lsn() - %s::pg_lsn", [start_lsn]) < 2**20
        connection.execute("SELECT pg_logical_emit_message(false, 'p', repeat('x', 1000000))")

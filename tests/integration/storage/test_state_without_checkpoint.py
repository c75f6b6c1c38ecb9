"""What PostgreSQL leaves to a checkpoint or to local files reaches the next primary."""

import pytest
from psycopg import errors

from support.computes import crash_primary
from support.storage import get_value


def test_unlogged_bloom_index_is_usable_after_a_crash(cluster):
    cluster.query("CREATE EXTENSION bloom", admin=True)
    cluster.query("CREATE UNLOGGED TABLE item (id int); CREATE INDEX ON item USING bloom (id)")

    crash_primary(cluster)

    with cluster.connect() as connection:
        connection.execute("INSERT INTO item VALUES (7); SET enable_seqscan = off")
        assert get_value(connection, "SELECT count(*) FROM item WHERE id = 7") == 1


def test_invalid_unlogged_index_has_storage_after_a_swap(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE UNLOGGED TABLE item AS SELECT 1 AS id FROM generate_series(1, 2)")
        with pytest.raises(errors.UniqueViolation):
            connection.execute("CREATE UNIQUE INDEX CONCURRENTLY invalid_index ON item (id)")
        connection.execute("CREATE INDEX CONCURRENTLY valid_index ON item (id)")

        cluster.swap()

        assert get_value(connection, "SELECT pg_relation_size('valid_index', 'init')") > 0
    cluster.query("CREATE DATABASE copy TEMPLATE main", admin=True, dbname="postgres", options="-c baton.tenant=main")


def test_space_that_vacuum_has_freed_is_reused_after_a_crash(cluster):
    insert = "INSERT INTO item SELECT id, repeat('x', 200) FROM generate_series(1, %s::int) AS id"
    with cluster.connect(admin=True) as connection:
        connection.execute("CREATE TABLE item (id int, padding text) WITH (autovacuum_enabled = off)")
        connection.execute(insert, [40000])
        for statement in ("CHECKPOINT", "DELETE FROM item WHERE id % 10 <> 0", "VACUUM item", "CREATE TABLE later ()"):
            connection.execute(statement)
        initial_bytes = get_value(connection, "SELECT pg_relation_size('item')")

    crash_primary(cluster)

    with cluster.connect(admin=True) as connection:
        connection.execute("VACUUM item")
        connection.execute(insert, [30000])
        assert get_value(connection, "SELECT pg_relation_size('item')") == initial_bytes

"""A swap drops the relations of the transactions that it interrupts, and no other relation."""

import pytest

from support.computes import crash_primary
from support.storage import get_value, wipe_compute_and_pageservers

ROW_COUNT = 50_000
# Each of the tables and indexes of these tests is larger.
TOLERANCE_BYTES = 1 << 19
DATABASE_SIZE = "SELECT pg_database_size(current_database())"


@pytest.fixture
def shop(cluster):
    cluster.create_tenant("shop", settings={"max_prepared_transactions": 5, "autovacuum": "off"})
    cluster.query(format_creation("item"), name="shop")
    return cluster


def format_creation(table_name):
    return f"CREATE TABLE {table_name} AS SELECT generate_series(1, {ROW_COUNT}) AS id"


def flush_and_crash(cluster, wipes_pageservers):
    """A wipe makes the page servers take the open transactions from an uploaded snapshot."""
    cluster.query("CHECKPOINT", name="shop", admin=True)
    if wipes_pageservers:
        cluster.run("tenant", "flush", "shop")
        wipe_compute_and_pageservers(cluster, "shop")
    else:
        crash_primary(cluster, "shop")


@pytest.mark.parametrize("wipes_pageservers", [False, True])
def test_relations_of_open_transactions_are_dropped(shop, wipes_pageservers):
    [(initial_bytes,)] = shop.query(DATABASE_SIZE, name="shop")
    statements = [
        format_creation("created"),
        "CREATE INDEX ON item (id)",
        f"SAVEPOINT first; {format_creation('released')}; RELEASE first",
    ]
    connections = [shop.connect("shop") for _ in statements]
    for connection, statement in zip(connections, statements):
        connection.execute(f"BEGIN; {statement}")
    assert shop.query(DATABASE_SIZE, name="shop")[0][0] > initial_bytes + len(statements) * TOLERANCE_BYTES
    flush_and_crash(shop, wipes_pageservers)
    assert shop.query(DATABASE_SIZE, name="shop")[0][0] < initial_bytes + TOLERANCE_BYTES
    for connection in connections:
        connection.close()


def test_catalog_rewrite_keeps_no_relation_of_another_transaction(shop):
    shop.query("VACUUM FULL pg_proc", name="shop")
    [(initial_bytes,)] = shop.query(DATABASE_SIZE, name="shop")
    connection = shop.connect("shop")
    connection.execute("BEGIN; CREATE INDEX ON item (id)")
    shop.query("VACUUM FULL pg_proc", name="shop")
    flush_and_crash(shop, wipes_pageservers=False)
    connection.close()
    assert shop.query(DATABASE_SIZE, name="shop")[0][0] < initial_bytes + TOLERANCE_BYTES
    assert shop.query("SELECT count(*) > 3000 FROM pg_proc", name="shop") == [(True,)]


@pytest.mark.parametrize("wipes_pageservers", [False, True])
def test_committed_prepared_and_rewritten_relations_survive(shop, wipes_pageservers):
    with shop.connect("shop", admin=True) as connection:
        connection.execute("VACUUM FULL pg_class")
        connection.execute(f"BEGIN; SAVEPOINT first; {format_creation('committed')}; RELEASE first; COMMIT")
        connection.execute(f"BEGIN; {format_creation('prepared')}; SAVEPOINT first; {format_creation('nested')}")
        connection.execute("PREPARE TRANSACTION 'pending'")
        connection.execute("BEGIN; TRUNCATE item")
        flush_and_crash(shop, wipes_pageservers)
        connection.close()
    crash_primary(shop, "shop")
    with shop.connect("shop", admin=True) as connection:
        connection.execute("COMMIT PREPARED 'pending'")
        for table_name in ("item", "committed", "prepared", "nested"):
            assert get_value(connection, f"SELECT count(*) FROM {table_name}") == ROW_COUNT

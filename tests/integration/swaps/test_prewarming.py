"""The workers that load hot pages after a swap do not count as users of their database."""

import struct

from support.storage import get_value
from support.waiting import wait_until

HOT_PAGE_LIST_VERSION = 2
# Loading these takes far longer than the 5 s for which PostgreSQL waits for the other users of a database.
EXTENT_COUNT = 2_000_000


def test_prewarming_ends_for_a_statement_that_needs_its_database(shared_cluster):
    shared_cluster.create_tenant("shop", settings={"autovacuum": "off"})
    options = {"name": "shop", "admin": True, "options": "-c baton.tenant=shop"}
    shared_cluster.query("CREATE DATABASE reports", name="shop")
    with shared_cluster.connect(dbname="reports", **options) as connection:
        connection.execute("CREATE TABLE item WITH (fillfactor = 10) AS SELECT generate_series(1, 2000) AS id")
        locator = connection.execute(
            "SELECT dattablespace, oid, pg_relation_filenode('item') FROM pg_database WHERE datname = 'reports'"
        ).fetchone()
    extent = struct.pack("<IIIHHIIQ", *locator, 0, 0, 0, 64, 2**64 - 1)

    with shared_cluster.connect(dbname="postgres", **options) as connection:
        wait_until(lambda: get_value(connection, "SELECT to_regproc('baton_agent.import_hot_pages')"), "the function")
        for statement in (
            "CREATE DATABASE copy TEMPLATE reports",
            "ALTER DATABASE reports RENAME TO archive",
            "DROP DATABASE archive WITH (FORCE)",
        ):
            connection.execute(
                "SELECT baton_agent.import_hot_pages(%s || string_agg(%s, ''::bytea), 1) FROM generate_series(1, %s)",
                [struct.pack("<I", HOT_PAGE_LIST_VERSION), extent, EXTENT_COUNT],
            )
            query = """SELECT count(*) FROM pg_stat_activity JOIN pg_locks USING (pid)
                       WHERE backend_type = 'baton prewarm' AND database = %s AND relation = %s"""
            wait_until(lambda: get_value(connection, query, list(locator[1:])), "the worker's lock on the table")

            shared_cluster.query(statement, name="shop")

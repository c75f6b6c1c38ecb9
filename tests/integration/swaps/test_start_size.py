"""What a compute reads and writes at its start does not grow with the tenant's age or relation count."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.computes import crash_primary
from support.storage import get_value
from support.wal_injector import XIDS_PER_PAGE, install_wal_injector, skip_to_xid

# More than one segment of multixact offsets.
ROW_COUNT = 70_000


@pytest.fixture
def cluster(shared_suite_cluster):
    return shared_suite_cluster


def list_files(cluster, name, pattern):
    return sorted(path.name for path in Path(cluster.get_tenant(name)["primary"]["data_dir"]).glob(pattern))


def test_old_transaction_statuses_and_multixacts_are_fetched_on_demand(cluster, suite_directory):
    cluster.create_tenant("aged", settings={"autovacuum": "off", "shared_buffers": "64MB"})
    with cluster.connect("aged", admin=True) as connection:
        install_wal_injector(connection, suite_directory)
    cluster.query(f"CREATE TABLE item AS SELECT generate_series(1, {ROW_COUNT}) AS id, 0 AS value", name="aged")
    cluster.query("CREATE INDEX ON item (id)", name="aged")
    # The subtransactions continue in the next segment. Each creates a multixact.
    skip_to_xid(cluster, "aged", 63 * XIDS_PER_PAGE)
    cluster.query(
        f"""BEGIN; SELECT count(*) FROM (SELECT FROM item FOR KEY SHARE);
            DO $$ BEGIN FOR row_id IN 1..{ROW_COUNT} LOOP
              BEGIN UPDATE item SET value = 1 WHERE id = row_id; EXCEPTION WHEN division_by_zero THEN END;
            END LOOP; END $$; PREPARE TRANSACTION 'old'""",
        name="aged",
    )
    skip_to_xid(cluster, "aged", 100_000_000)

    assert len(list_files(cluster, "aged", "pg_multixact/*/*")) == 3  # The newest two and the oldest offsets.
    assert not {"0001", "0002"} & set(list_files(cluster, "aged", "pg_xact/*"))
    assert len(list_files(cluster, "aged", "pg_subtrans/*")) <= 3
    cluster.run("tenant", "set", "aged", "--replicas=1")
    assert cluster.query("SELECT value FROM item WHERE id = 1", name="aged", replica=True) == [(0,)]
    cluster.query("COMMIT PREPARED 'old'", name="aged")
    for is_replica in (False, True):
        totals = cluster.query("SELECT count(*), sum(value) FROM item", name="aged", replica=is_replica)
        assert totals == [(ROW_COUNT, ROW_COUNT)]
        assert len(cluster.query("SELECT pg_ls_dir('pg_xact')", name="aged", admin=True, replica=is_replica)) <= 4


def test_vacuum_truncates_segments_that_were_never_fetched(cluster, suite_directory):
    cluster.create_tenant("frozen", settings={"autovacuum": "off", "shared_buffers": "64MB"})
    with cluster.connect("frozen", admin=True) as connection:
        install_wal_injector(connection, suite_directory)
        connection.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    for xid in (10_000_000, 20_000_000):
        skip_to_xid(cluster, "frozen", xid)
        for (database,) in cluster.query("SELECT datname FROM pg_database", name="frozen"):
            cluster.query("VACUUM FREEZE", name="frozen", admin=True, dbname=database, options="-c baton.tenant=frozen")

    assert cluster.query("SELECT pg_xact_status('15000000')", name="frozen") == [(None,)]
    assert list_files(cluster, "frozen", "pg_xact/*") == ["0013"]


def test_unlogged_relations_get_their_files_at_first_use(cluster):
    cluster.create_tenant("unlogged", settings={"shared_buffers": "64MB"})
    with cluster.connect("unlogged") as connection:
        for table in ("used", "dropped", "truncated", "logged", "unused"):
            connection.execute(f"CREATE UNLOGGED TABLE {table} (id serial PRIMARY KEY, note text)")
            connection.execute(f"CREATE INDEX ON {table} USING hash (note); INSERT INTO {table} (note) VALUES ('old')")
    crash_primary(cluster, "unlogged")
    assert list_files(cluster, "unlogged", "base/*/*_init") == []

    connections = [cluster.connect("unlogged") for _ in range(8)]
    with ThreadPoolExecutor(len(connections)) as executor:
        list(executor.map(lambda connection: connection.execute("INSERT INTO used (note) VALUES ('new')"), connections))
    for connection in connections:
        connection.close()
    assert 4 <= len(list_files(cluster, "unlogged", "base/*/*_init")) <= 6
    with cluster.connect("unlogged") as connection:
        connection.execute("DROP TABLE dropped; TRUNCATE truncated; ALTER TABLE logged SET LOGGED")
        connection.execute("SET enable_seqscan = off")
        assert get_value(connection, "SELECT array_agg(id ORDER BY id) FROM used WHERE note = 'new'") == [*range(1, 9)]
        for table in ("truncated", "logged"):
            assert get_value(connection, f"INSERT INTO {table} (note) VALUES ('new') RETURNING id") == 1
    crash_primary(cluster, "unlogged")
    for table, row_count in {"used": 0, "truncated": 0, "logged": 1, "unused": 0}.items():
        assert cluster.query(f"SELECT count(*) FROM {table}", name="unlogged") == [(row_count,)]

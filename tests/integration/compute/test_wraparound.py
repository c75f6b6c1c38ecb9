"""Transaction ids, multixact ids and member offsets pass 2^32 on a cluster, with swaps, a replica and a branch."""

import psycopg
import pytest

from support.computes import crash_primary
from support.processes import kill_tree
from support.storage import get_value
from support.waiting import wait_until
from support.wal_injector import CLOG_ZEROPAGE, XIDS_PER_PAGE, insert_wal_record, install_wal_injector

EPOCH = 2**32
MULTIXACTS_PER_PAGE, MEMBERS_PER_PAGE = 2048, 1636
# (resource manager, info)
CLOG_TRUNCATE = (3, 0x10)
MULTIXACT_ZERO_OFF_PAGE, MULTIXACT_ZERO_MEM_PAGE = (6, 0x00), (6, 0x10)
MULTIXACT_CREATE_ID, MULTIXACT_TRUNCATE_ID = (6, 0x20), (6, 0x30)
TEMPLATE1_OID = 1
ROW_COUNT = 4000
TENANT = "wrapping"


def connect_to_database(cluster, database):
    return cluster.connect(TENANT, admin=True, dbname=database, options=f"-c baton.tenant={TENANT}")


def freeze_databases(cluster):
    for (database,) in cluster.query("SELECT datname FROM pg_database", name=TENANT):
        with connect_to_database(cluster, database) as connection:
            connection.execute("VACUUM FREEZE")


def advance_counters(cluster, xid, multixact):
    """Starts a term after these values, each less than 2^31 ahead. Member offsets follow `multixact`."""
    freeze_databases(cluster)
    records = [
        (CLOG_ZEROPAGE, "q", xid // XIDS_PER_PAGE),
        (CLOG_TRUNCATE, "qII", xid // XIDS_PER_PAGE, xid, TEMPLATE1_OID),
        (MULTIXACT_ZERO_OFF_PAGE, "q", multixact // MULTIXACTS_PER_PAGE),
        (MULTIXACT_ZERO_MEM_PAGE, "q", multixact // MEMBERS_PER_PAGE),
        (MULTIXACT_CREATE_ID, "IIIII", multixact, multixact, 1, xid, 0),
        (MULTIXACT_TRUNCATE_ID, "IIIII", TEMPLATE1_OID, 0, multixact, 0, multixact),
    ]
    with cluster.connect(TENANT, admin=True) as connection:
        for record in records:
            insert_wal_record(connection, *record)
    cluster.swap(TENANT)


@pytest.fixture
def wrapping_cluster(suite_cluster, suite_directory):
    """The tenant has about 3,000 transaction ids and 700 multixact ids left before they wrap around."""
    suite_cluster.create_tenant(TENANT, "--shards", "2", settings={"shared_buffers": "2MB", "autovacuum": "off"})
    with suite_cluster.connect(TENANT, admin=True) as connection:
        install_wal_injector(connection, suite_directory)
        connection.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    # An update of these rows between the freezing and the swap would leave an id without a commit log page.
    with connect_to_database(suite_cluster, "postgres") as connection:
        wait_until(lambda: get_value(connection, "SELECT to_regclass('baton_agent.saved_state')"), "the agent's table")
        connection.execute("DELETE FROM baton_agent.saved_state")
    for counter in (EPOCH // 3, 2 * EPOCH // 3):
        advance_counters(suite_cluster, counter, counter)
    advance_counters(suite_cluster, EPOCH - 3000, EPOCH - 700)
    freeze_databases(suite_cluster)
    return suite_cluster


def update_rows(connection, first_id, last_id):
    """Per row: one transaction, one subtransaction and one multixact. Every third transaction aborts."""
    connection.execute(
        f"""DO $$ DECLARE xid xid8; BEGIN FOR row_id IN {first_id}..{last_id} LOOP
              PERFORM FROM items WHERE id = row_id FOR KEY SHARE;
              xid := pg_current_xact_id();
              BEGIN UPDATE items SET writer = xid WHERE id = row_id; EXCEPTION WHEN division_by_zero THEN END;
              IF row_id % 3 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
            END LOOP; END $$"""
    )


def read_items(cluster, name=TENANT, **options):
    return cluster.query("SELECT id, writer::text FROM items ORDER BY id", name=name, **options)


def replace_replica(cluster):
    def get_pids():
        return {replica["pid"] for replica in cluster.get_tenant(TENANT)["replicas"]} - {None}

    (pid,) = wait_until(get_pids, "a replica")
    kill_tree(pid)
    wait_until(lambda: get_pids() - {pid}, "a new replica")


def test_rows_and_outcomes_survive_wraparound(wrapping_cluster):
    cluster = wrapping_cluster
    cluster.run("tenant", "set", TENANT, "--replicas=1")
    with cluster.connect(TENANT) as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, writer xid8, padding char(500) DEFAULT '')")
        connection.execute(f"INSERT INTO items SELECT generate_series(1, {ROW_COUNT})")
        connection.execute("BEGIN; UPDATE items SET writer = pg_current_xact_id() WHERE id = 1")
        prepared_xid = int(get_value(connection, "SELECT pg_current_xact_id()::text"))
        connection.execute("PREPARE TRANSACTION 'before wraparound'")
        update_rows(connection, 2, 200)
    crash_primary(cluster, TENANT)
    with cluster.connect(TENANT) as connection:
        assert int(get_value(connection, "SELECT pg_current_xact_id()::text")) < EPOCH
        update_rows(connection, 201, 1500)
        connection.execute("BEGIN")
        lost_xid = int(get_value(connection, "SELECT pg_current_xact_id()::text"))
        crash_primary(cluster, TENANT)
        connection.close()
    assert prepared_xid < EPOCH < lost_xid

    cluster.query("COMMIT PREPARED 'before wraparound'", name=TENANT)
    cluster.query("CHECKPOINT", name=TENANT, admin=True)
    expected_items = read_items(cluster)
    assert [row_id for row_id, writer in expected_items if writer] == [i for i in range(1, 1501) if i % 3]
    (counters,) = cluster.query("SELECT next_multixact_id, next_multi_offset FROM pg_control_checkpoint()", name=TENANT)
    assert all(int(counter) < 10_000 for counter in counters)
    assert read_items(cluster, replica=True) == expected_items
    replace_replica(cluster)
    cluster.run("tenant", "branch", TENANT, "branch")
    status_query = f"SELECT DISTINCT pg_xact_status(writer), pg_xact_status('{lost_xid}') FROM items WHERE writer > '0'"
    for options in ({"name": TENANT}, {"name": TENANT, "replica": True}, {"name": "branch"}):
        assert read_items(cluster, **options) == expected_items
        assert cluster.query(status_query, **options) == [("committed", "aborted")]

    # PostgreSQL now truncates the segments of the previous epoch, and the next archives omit them.
    freeze_databases(cluster)
    crash_primary(cluster, TENANT)
    replace_replica(cluster)
    for directory in ("pg_xact", "pg_multixact/offsets", "pg_multixact/members"):
        assert cluster.query("SELECT pg_ls_dir(%s)", [directory], name=TENANT, admin=True) == [("0000",)]
    assert read_items(cluster) == read_items(cluster, replica=True) == expected_items
    with cluster.connect(TENANT) as connection:
        update_rows(connection, 1501, 1600)
    assert read_items(cluster) == read_items(cluster, replica=True) != expected_items
    # Shard 1 stores no SLRU page, and has to ingest past the truncations too.
    cluster.run("tenant", "flush", TENANT, timeout=60)


def test_branch_of_a_tenant_at_the_stop_limit_has_a_primary(suite_cluster, suite_directory):
    cluster = suite_cluster
    cluster.create_tenant("stopped", settings={"max_prepared_transactions": 1, "autovacuum": "off"})
    with cluster.connect("stopped", admin=True) as connection:
        install_wal_injector(connection, suite_directory)
        connection.execute("CREATE TABLE item AS SELECT 1")
        connection.execute("BEGIN; INSERT INTO item VALUES (2); PREPARE TRANSACTION 'forgotten'")
        xid = get_value(connection, "SELECT transaction::text::bigint FROM pg_prepared_xacts") + EPOCH // 2 - 3_000_000
        insert_wal_record(connection, CLOG_ZEROPAGE, "q", xid // XIDS_PER_PAGE)
        insert_wal_record(connection, MULTIXACT_CREATE_ID, "IIIII", 1, 1, 1, xid, 0)
    cluster.swap("stopped")

    cluster.run("tenant", "branch", "stopped", "rehearsal", timeout=120)

    assert cluster.query("TABLE item", name="rehearsal", admin=True) == [(1,)]
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        cluster.query("INSERT INTO item VALUES (3)", name="rehearsal", admin=True)
    cluster.query("ROLLBACK PREPARED 'forgotten'", name="rehearsal", admin=True)

"""The storage manager fails where PostgreSQL's does, and page servers store everything that a compute logs."""

import psycopg
import pytest

from support.cluster import BUILD_DIRECTORY, run_program
from support.computes import crash_primary
from support.storage import get_value
from support.waiting import wait_until

PAGE_SIZE = 8192
RESOURCE_MANAGER_SOURCE = """
    #include "postgres.h"
    #include "access/xlog_internal.h"
    #include "fmgr.h"
    PG_MODULE_MAGIC;
    static const RmgrData manager = {.rm_name = "example"};
    void _PG_init(void) { RegisterCustomRmgr(RM_EXPERIMENTAL_ID, &manager); }
"""


def connect_to_database(cluster, database):
    return cluster.connect(admin=True, dbname=database, options="-c baton.tenant=main")


@pytest.mark.parametrize("is_replica", [False, True])
def test_read_beyond_the_end_fails(shared_cluster, is_replica):
    name = f"bounds-{is_replica:d}"
    shared_cluster.create_tenant(name, f"--replicas={is_replica:d}")
    with shared_cluster.connect(name, admin=True) as connection:
        connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 2000)")
        # Vacuum skips an index that is not ready, so its entries then point beyond the truncated table.
        connection.execute("UPDATE pg_index SET indisready = false WHERE indrelid = 'item'::regclass")
        connection.execute("DELETE FROM item WHERE id > 10")

        def is_truncated():
            connection.execute("VACUUM item")
            return get_value(connection, "SELECT pg_relation_size('item')") == PAGE_SIZE

        wait_until(is_truncated, "the truncation of the table")
        connection.execute("UPDATE pg_index SET indisready = true WHERE indrelid = 'item'::regclass")
        connection.execute("UPDATE pg_class SET relhasindex = true WHERE oid = 'item'::regclass")

    with shared_cluster.connect(name, admin=True, replica=is_replica) as connection:
        connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
        assert get_value(connection, "SELECT count(*) FROM item WHERE id = 10") == 1
        with pytest.raises(psycopg.errors.DataCorrupted, match="could not read blocks 8..8"):
            connection.execute("SELECT count(*) FROM item WHERE id = 2000")


def test_large_extension_hides_the_pages_of_a_dropped_relation(shared_cluster):
    """Both copies have the same OID and relation numbers. The second has unwritten buckets in its hash index."""
    shared_cluster.query("CREATE DATABASE original", admin=True)
    with connect_to_database(shared_cluster, "original") as connection:
        connection.execute(
            """CREATE EXTENSION pageinspect;
               CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 5000);
               CREATE TABLE item (id int);
               CREATE INDEX item_index ON item USING hash (id) WITH (fillfactor = 10)"""
        )
    zero_page_counts = []
    for row_count in (83_000, 100_000, 83_000):
        shared_cluster.query("DROP DATABASE IF EXISTS copied (FORCE)", admin=True)
        shared_cluster.query("CREATE DATABASE copied TEMPLATE original OID 500000", admin=True)
        with connect_to_database(shared_cluster, "copied") as connection:
            connection.execute("INSERT INTO item SELECT generate_series(1, %s)", [row_count])
        crash_primary(shared_cluster)
        with connect_to_database(shared_cluster, "copied") as connection:
            assert get_value(connection, "SELECT count(*) FROM filler") == 5000
            zero_page_counts.append(
                get_value(
                    connection,
                    f"""SELECT count(*) FROM generate_series(0, pg_relation_size('item_index') / {PAGE_SIZE} - 1) block
                        WHERE (page_header(get_raw_page('item_index', block))).upper = 0""",
                )
            )
    assert zero_page_counts[0] == zero_page_counts[2] > zero_page_counts[1] + 256


def test_total_state_of_prepared_transactions_is_limited(shared_cluster):
    create_tables = (
        "DO $$ BEGIN FOR id IN 1..30 LOOP EXECUTE format('CREATE TABLE {}%s (id text)', id); END LOOP; END $$"
    )
    with shared_cluster.connect(admin=True) as connection:
        connection.execute("SET baton.max_prepared_state = '64kB'")
        connection.execute(f"BEGIN; {create_tables.format('first')}; PREPARE TRANSACTION 'first'")
        prepare_second = f"BEGIN; {create_tables.format('second')}; PREPARE TRANSACTION 'second'"
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="baton.max_prepared_state"):
            connection.execute(prepare_second)
        connection.execute("COMMIT PREPARED 'first'")
        connection.execute(prepare_second)
    crash_primary(shared_cluster)
    shared_cluster.query("COMMIT PREPARED 'second'", admin=True)
    assert shared_cluster.query("TABLE first30 UNION TABLE second30", admin=True) == []


def test_custom_resource_manager_is_refused(shared_cluster):
    # Apart from installed libraries, the controller's validation can read only its own data directory.
    shared_cluster.create_tenant("validated", "--no-start", settings={"work_mem": "8MB"})
    (spec_path,) = shared_cluster.directory.glob("data/controller-1/**/baton.spec")
    flags = ["-shared", "-fPIC", f"-I{BUILD_DIRECTORY}/postgres/include/server", "-xc"]
    run_program("gcc", *flags, "-", "-o", spec_path.with_name("manager.so"), input=RESOURCE_MANAGER_SOURCE)

    result = shared_cluster.run(
        "tenant", "set", "validated", "shared_preload_libraries=/proc/self/cwd/manager.so", check=False
    )

    assert result.returncode == 1 and "custom resource manager" in result.stderr

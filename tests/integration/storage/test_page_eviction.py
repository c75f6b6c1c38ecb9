"""State that PostgreSQL keeps only in pages or files must survive eviction and swaps."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.computes import crash_primary
from support.computes import wait_for_event
from support.postgres_suites import get_conninfo
from support.storage import evict_pages, freeze_pageservers, get_storage_statistics, get_value

TENANT = "evicting"
SETTINGS = {"shared_buffers": "4MB", "baton.file_cache_size": "0", "autovacuum": "off"}


@pytest.fixture(scope="module")
def tenant_cluster(shared_cluster):
    shared_cluster.create_tenant(TENANT, settings=SETTINGS)
    for extension in ("pg_buffercache", "pg_visibility"):
        shared_cluster.query(f"CREATE EXTENSION {extension}", name=TENANT, admin=True)
    return shared_cluster


@pytest.fixture
def connect(tenant_cluster):
    connections = []

    def open_connection(name=TENANT):
        connections.append(tenant_cluster.connect(name, admin=True, prepare_threshold=None))
        return connections[-1]

    yield open_connection
    for connection in connections:
        connection.close()


def count_rows(connection, table, condition, use_index):
    with connection.transaction():
        connection.execute(f"SET LOCAL enable_seqscan = {not use_index}")
        for scan in ("indexscan", "indexonlyscan", "bitmapscan"):
            connection.execute(f"SET LOCAL enable_{scan} = {use_index}")
        statement = f"SELECT count(*) FROM {table} WHERE {condition}"
        assert ("Index" in str(connection.execute(f"EXPLAIN {statement}").fetchall())) == use_index
        return get_value(connection, statement)


@pytest.mark.parametrize("second_write", ["insert", "copy", "lock", "update"])
def test_cursor_ignores_later_command_after_eviction(connect, second_write):
    connection, table = connect(), f"command_id_{second_write}"
    connection.execute(f"CREATE TABLE {table} (id int)")
    with connection.transaction():
        connection.execute(f"INSERT INTO {table} VALUES (1)")
        connection.execute(f"DECLARE earlier CURSOR FOR SELECT id FROM {table}")
        if second_write == "copy":
            with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                copy.write("2\n3\n")
        elif second_write == "update":
            connection.execute(f"UPDATE {table} SET id = 2")
        else:
            connection.execute(f"INSERT INTO {table} VALUES (2)")
        if second_write == "lock":
            connection.execute(f"SELECT FROM {table} WHERE id = 2 FOR UPDATE")
        evict_pages(connection, table)
        assert connection.execute("FETCH ALL FROM earlier").fetchall() == [(1,)]


def test_cursor_sees_row_with_combo_command_id_after_eviction(connect):
    connection = connect()
    connection.execute("CREATE TABLE combo_id (id int)")
    with connection.transaction():
        connection.execute("INSERT INTO combo_id VALUES (1)")
        connection.execute("DECLARE earlier CURSOR FOR SELECT id FROM combo_id")
        connection.execute("DELETE FROM combo_id")
        evict_pages(connection, "combo_id")
        assert connection.execute("FETCH ALL FROM earlier").fetchall() == [(1,)]
        assert get_value(connection, "SELECT count(*) FROM combo_id") == 0


def test_speculative_insertion_aborts_after_eviction(connect):
    controller, inserter = connect(), connect()
    # The index expression blocks the inserter between its heap insertion and the unique index's.
    controller.execute(
        """CREATE FUNCTION wait_for_controller(writer text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
           BEGIN
             IF writer = 'blocked' THEN PERFORM pg_advisory_xact_lock(1); END IF;
             RETURN writer;
           END $$;
           CREATE TABLE speculative (id int, writer text);
           CREATE INDEX ON speculative (wait_for_controller(writer));
           CREATE UNIQUE INDEX ON speculative (id);
           SELECT pg_advisory_lock(1)"""
    )
    upsert = "INSERT INTO speculative VALUES (1, %s) ON CONFLICT (id) DO UPDATE SET writer = 'merged'"
    with ThreadPoolExecutor() as executor:
        blocked_upsert = executor.submit(inserter.execute, upsert, ["blocked"])
        wait_for_event(controller, inserter, "advisory")
        controller.execute(upsert, ["first"])
        evict_pages(controller, "speculative")
        controller.execute("SELECT pg_advisory_unlock(1)")
        blocked_upsert.result()
    assert controller.execute("SELECT * FROM speculative").fetchall() == [(1, "merged")]


def test_all_visible_flag_survives_eviction_while_pageservers_lag(tenant_cluster, connect):
    # VACUUM runs without page servers here, so shared buffers must be large enough to keep its pages.
    connection, observer = connect("main"), connect("main")
    connection.execute("CREATE EXTENSION pg_buffercache; CREATE EXTENSION pg_visibility; CREATE EXTENSION pageinspect")
    connection.execute("CREATE TABLE visible (id int PRIMARY KEY) WITH (autovacuum_enabled = off)")
    connection.execute("INSERT INTO visible SELECT generate_series(1, 100)")
    # The first pass caches the catalogs, so that the second needs no page server until it deletes.
    lsn_query = "SELECT lsn FROM page_header(get_raw_page('visible', %s, 0))"
    for row_id in (1, 2):
        connection.execute("VACUUM visible")
        # A read waits only for the page's LSN, which must therefore cover the record that set the flag.
        assert get_value(connection, lsn_query, ["main"]) == get_value(connection, lsn_query, ["vm"])
        evict_pages(connection, "visible", last_fork=0)
        connection.execute("DELETE FROM visible WHERE id = %s", [row_id])
    wait_for_event(observer, connection, "ClientRead")
    with ThreadPoolExecutor() as executor:
        with freeze_pageservers(tenant_cluster):
            connection.execute("VACUUM visible")
            evict_pages(connection, "visible", last_fork=0)
            deletion = executor.submit(connection.execute, "DELETE FROM visible WHERE id = 3")
            wait_for_event(observer, connection, "DataFileRead")
        deletion.result()
    assert count_rows(connection, "visible", "id > 0", use_index=True) == 97
    assert get_value(connection, "SELECT count(*) FROM pg_check_visible('visible')") == 0


def test_vacuum_follows_btree_split_after_eviction(connect):
    connection, reader, vacuum = connect(), connect(), connect()
    connection.execute(
        """CREATE TABLE cycle (id int);
           INSERT INTO cycle SELECT generate_series(10, 200000, 10);
           CREATE INDEX cycle_index ON cycle (id) WITH (fillfactor = 100);
           DELETE FROM cycle WHERE id < 50000"""
    )
    # Deleted index pages become reusable after later transactions.
    for _ in range(3):
        connection.execute("VACUUM cycle")
        connection.execute("SELECT pg_current_xact_id()")
    connection.execute("DELETE FROM cycle WHERE id > 150000 AND id % 20 = 0")
    index_bytes = get_value(connection, "SELECT pg_relation_size('cycle_index')")

    reader.execute("BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off")
    reader.execute("DECLARE pinning CURSOR FOR SELECT id FROM cycle WHERE id > 100000; FETCH pinning")
    with ThreadPoolExecutor() as executor:
        blocked_vacuum = executor.submit(vacuum.execute, "VACUUM (INDEX_CLEANUP ON) cycle")
        wait_for_event(connection, vacuum, "BufferPin")
        connection.execute("INSERT INTO cycle SELECT generate_series(160001, 190001, 5000)")
        evict_pages(connection, "cycle_index")
        reader.execute("COMMIT")
        blocked_vacuum.result()

    assert get_value(connection, "SELECT pg_relation_size('cycle_index')") == index_bytes, "no page was reused"
    assert count_rows(connection, "cycle", "id > 0", True) == count_rows(connection, "cycle", "id > 0", False)


def test_index_builds_larger_than_shared_buffers(tenant_cluster, connect):
    indexes = {
        "gin (tags)": "tags @> ARRAY[77]",
        "gist (area) WITH (buffering = on)": "area && box '(100,100),(200,200)'",
        "gist (location)": "location <@ box '(300,300),(400,400)'",
        "spgist (label)": "label ^@ 'ab'",
        "hash (id)": "id = 4242",
    }
    connection = connect()
    connection.execute(
        """CREATE TABLE built AS
           SELECT id, ARRAY[id % 1000, id] AS tags, box(location, location + point(3, 3)) AS area, location,
                  md5(id::text) AS label
           FROM generate_series(1, 150000) id, point(id % 997, id % 991) location"""
    )
    for number, definition in enumerate(indexes):
        connection.execute(f"CREATE INDEX built_{number} ON built USING {definition}")
        assert get_value(connection, f"SELECT pg_relation_size('built_{number}')") > 4 << 20
    assert get_storage_statistics(connection)["pages_spilled"] > 0
    expected = [count_rows(connection, "built", condition, use_index=False) for condition in indexes.values()]
    assert min(expected) > 0

    assert [count_rows(connection, "built", condition, True) for condition in indexes.values()] == expected
    tenant_cluster.swap(TENANT)
    connection = connect()
    assert [count_rows(connection, "built", condition, True) for condition in indexes.values()] == expected


def test_concurrent_copy_with_single_entry_size_cache(shared_cluster):
    shared_cluster.create_tenant("sizes", settings={**SETTINGS, "baton.size_cache_entries": "1"})
    shared_cluster.query("CREATE TABLE copied (id int PRIMARY KEY, payload text)", name="sizes")

    def copy_rows(first_id):
        with shared_cluster.connect("sizes") as connection:
            with connection.cursor().copy("COPY copied FROM STDIN") as copy:
                copy.write("".join(f"{first_id + offset}\t{'x' * 200}\n" for offset in range(20000)))

    with ThreadPoolExecutor() as executor:
        list(executor.map(copy_rows, range(0, 80000, 20000)))
    size_query = "SELECT count(*), pg_relation_size('copied') FROM copied"
    ((row_count, size_bytes),) = shared_cluster.query(size_query, name="sizes")
    assert row_count == 80000
    with shared_cluster.connect("sizes") as connection:
        assert get_storage_statistics(connection)["sizes_fetched"] > 100
    shared_cluster.swap("sizes")
    assert shared_cluster.query(size_query, name="sizes") == [(row_count, size_bytes)]


@pytest.mark.parametrize("kept_row_count", [0, 500])
def test_truncated_pages_stay_empty(connect, kept_row_count):
    connection, table = connect(), f"truncated_{kept_row_count}"
    connection.execute(f"CREATE TABLE {table} AS SELECT generate_series(1, 20000) AS id")
    connection.execute(f"VACUUM {table}")
    evict_pages(connection, table)
    connection.execute(f"DELETE FROM {table} WHERE id > {kept_row_count}")
    connection.execute(f"VACUUM {table}")
    assert get_value(connection, f"SELECT pg_relation_size('{table}')") <= 3 * 8192
    evict_pages(connection, table)
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write("-1\n" * 10000)
    evict_pages(connection, table)
    assert get_value(connection, f"SELECT count(*) FROM {table} WHERE id > 0") == kept_row_count
    assert get_value(connection, f"SELECT count(*) FROM {table}") == kept_row_count + 10000
    assert get_value(connection, f"SELECT count(*) FROM pg_check_visible('{table}')") == 0


def test_dead_index_entries_stay_marked_after_eviction(connect):
    connection = connect()
    connection.execute("CREATE TABLE hot_row (id int PRIMARY KEY, version int UNIQUE, payload text STORAGE PLAIN)")
    connection.execute("INSERT INTO hot_row VALUES (1, 0, repeat('x', 1500))")
    connection.execute("DO $$ BEGIN FOR step IN 1..1500 LOOP UPDATE hot_row SET version = step; END LOOP; END $$")
    connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")

    def count_lookup_reads():
        evict_pages(connection, "hot_row", "hot_row_pkey")
        statement = "EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) SELECT version FROM hot_row WHERE id = 1"
        return get_value(connection, statement)[0]["Plan"]["Shared Read Blocks"]

    assert count_lookup_reads() > 250
    assert count_lookup_reads() < 30
    connection.execute("CREATE EXTENSION IF NOT EXISTS amcheck; UPDATE hot_row SET version = -1")
    evict_pages(connection, "hot_row", "hot_row_pkey")
    connection.execute("SELECT bt_index_parent_check('hot_row_pkey', true)")
    assert connection.execute("SELECT version FROM hot_row WHERE id = 1").fetchall() == [(-1,)]


def test_parallel_scan_fetches_each_page_once(connect):
    connection = connect()
    connection.execute("CREATE TABLE wide AS SELECT id, repeat('x', 1000) FROM generate_series(1, 50000) id")
    connection.execute("ALTER TABLE wide SET (parallel_workers = 2); SET parallel_setup_cost = 0")
    page_count = get_value(connection, "SELECT pg_relation_size('wide') / 8192")
    assert "Gather" in str(connection.execute("EXPLAIN SELECT sum(id) FROM wide").fetchall())
    evict_pages(connection, "wide")
    prefetched_count = get_storage_statistics(connection)["pages_prefetched"]

    assert get_value(connection, "SELECT sum(id) FROM wide") == 50000 * 50001 // 2

    assert 0.8 < (get_storage_statistics(connection)["pages_prefetched"] - prefetched_count) / page_count < 1.02


def test_page_that_was_prefetched_twice_is_read_in_its_current_version(connect):
    reader, writer = connect(), connect()
    writer.execute("CREATE EXTENSION IF NOT EXISTS pg_prewarm")
    writer.execute("CREATE TABLE twice (version int, payload text STORAGE PLAIN) WITH (fillfactor = 10)")
    writer.execute("INSERT INTO twice SELECT 0, repeat('x', 1000) FROM generate_series(0, 99) id")
    sum_versions = "SELECT sum(version) FROM twice WHERE ctid < '(10,0)'"
    assert get_value(reader, sum_versions) == 0
    evict_pages(writer, "twice")

    with reader.transaction():
        # Earlier requests are outstanding, so consecutive prefetches join one request.
        reader.execute("SELECT pg_prewarm('twice', 'prefetch', 'main', 50, 79)")
        reader.execute("SELECT pg_prewarm('twice', 'prefetch', 'main', n / 5, n / 5) FROM generate_series(0, 49) n")
        reader.execute("SELECT pg_prewarm('twice', 'prefetch', 'main', 80, 99)")
        writer.execute("UPDATE twice SET version = 1 WHERE ctid < '(10,0)'")
        evict_pages(writer, "twice")

        assert get_value(reader, sum_versions) == 10


def test_bulk_write_stays_in_free_buffers(tenant_cluster, connect):
    tenant_cluster.create_tenant("loading", settings={"shared_buffers": "128MB", "autovacuum": "off"})
    connection = connect("loading")
    connection.execute(
        "CREATE TABLE item WITH (fillfactor = 10) AS SELECT repeat('x', 1000) FROM generate_series(1, 6000)"
    )
    read_count = get_storage_statistics(connection)["pages_read"]

    assert get_value(connection, "SELECT count(*) FROM item") == 6000

    assert get_storage_statistics(connection)["pages_read"] - read_count < 500


def test_sequence_skips_no_value_after_eviction(connect):
    connection = connect()
    connection.execute("CREATE SEQUENCE counter")
    for expected in range(1, 40):
        assert get_value(connection, "SELECT nextval('counter')") == expected
        evict_pages(connection, "counter")


def test_free_space_is_reused_after_swap(tenant_cluster, connect):
    connection = connect()
    connection.execute(
        "CREATE TABLE reused AS SELECT generate_series(1, 50000) AS id; DELETE FROM reused WHERE id % 2 = 0"
    )
    connection.execute("VACUUM reused")
    connection.execute("CHECKPOINT")
    size_bytes = get_value(connection, "SELECT pg_relation_size('reused')")
    tenant_cluster.swap(TENANT)
    connection = connect()
    connection.execute("INSERT INTO reused SELECT generate_series(1, 20000)")
    assert get_value(connection, "SELECT pg_relation_size('reused')") == size_bytes


@pytest.mark.parametrize("strategy", ["wal_log", "file_copy"])
def test_databases_and_mapped_and_unlogged_relations_open_after_swap(tenant_cluster, connect, strategy):
    connect().execute(f"CREATE DATABASE {strategy} STRATEGY {strategy}")
    conninfo = get_conninfo(tenant_cluster, TENANT, strategy)
    with psycopg.connect(conninfo, autocommit=True) as connection:
        connection.execute(
            """CREATE TABLE logged AS SELECT generate_series(1, 1000) AS id;
               CREATE UNLOGGED TABLE unlogged (id serial PRIMARY KEY, tags int[]);
               CREATE INDEX ON unlogged USING gin (tags);
               INSERT INTO unlogged (tags) SELECT ARRAY[id] FROM generate_series(1, 100000) id"""
        )
        connection.execute("VACUUM FULL pg_class, pg_database")
        assert get_value(connection, "SELECT count(*) FROM unlogged") == 100000
    crash_primary(tenant_cluster, TENANT)
    with psycopg.connect(conninfo, autocommit=True) as connection:
        assert get_value(connection, "SELECT count(*) FROM logged") == 1000
        assert get_value(connection, "SELECT count(*) FROM unlogged") == 0
        connection.execute("INSERT INTO unlogged (tags) VALUES ('{1}')")
        assert count_rows(connection, "unlogged", "tags @> '{1}'", use_index=True) == 1
        assert get_value(connection, "SELECT pg_database_size(current_database())") > 5 << 20
    connect().execute(f"DROP DATABASE {strategy}")


def test_tablespace_with_relation_cannot_be_dropped_after_swap(tenant_cluster, connect):
    connection = connect()
    connection.execute("SET allow_in_place_tablespaces = on")
    connection.execute("CREATE TABLESPACE extra LOCATION ''")
    connection.execute("CREATE TABLE placed (id serial) TABLESPACE extra")
    tenant_cluster.swap(TENANT)
    connection = connect()
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is not empty"):
        connection.execute("DROP TABLESPACE extra")
    connection.execute("INSERT INTO placed DEFAULT VALUES; DROP TABLE placed")
    connection.execute("DROP TABLESPACE extra")


def test_directory_operations_are_refused(connect):
    connection = connect()
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="tablespaces with a location"):
        connection.execute("CREATE TABLESPACE located LOCATION '/proc/self/cwd'")
    connection.execute("SET allow_in_place_tablespaces = on")
    connection.execute("CREATE TABLESPACE target LOCATION ''")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="moving a database"):
        connection.execute("ALTER DATABASE template1 SET TABLESPACE target")

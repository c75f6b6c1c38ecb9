"""A cold compute needs few serial round trips to page servers, and prefetching changes no result."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.access_paths import ACCESS_PATHS, DISABLED_PLANS, KEYS, SCHEMA, AccessPath
from support.computes import crash_primary
from support.storage import evict_user_pages, get_storage_statistics, get_value

READER_COUNT = 32


@pytest.fixture
def restart_with(shared_cluster, request):
    """Runs statements in a new tenant, crashes its primary and returns a connection to the next one."""
    name = f"tenant-{len(shared_cluster.get_status()['tenants'])}"
    shared_cluster.create_tenant(
        name, settings={"shared_buffers": "128MB", "baton.cold_read_blocks": 0, "autovacuum": "off"}
    )

    def restart(*statements):
        with shared_cluster.connect(name, admin=True) as connection:
            for statement in statements:
                connection.execute(statement)
        crash_primary(shared_cluster, name)
        connection = shared_cluster.connect(name, admin=True)
        request.addfinalizer(connection.close)
        return connection

    return restart


def count_round_trips(connection, statement, expected_value):
    """The result includes up to about 50 round trips of the agent's connection."""
    previous_count = get_storage_statistics(connection)["round_trips"]
    assert get_value(connection, statement) == expected_value
    return get_storage_statistics(connection)["round_trips"] - previous_count


def test_first_connection_loads_catalogs_in_batches(restart_with):
    connection = restart_with("CREATE TABLE item (id serial PRIMARY KEY)")
    connection.execute("INSERT INTO item DEFAULT VALUES")

    assert get_storage_statistics(connection)["round_trips"] < 100


def test_rewritten_catalogs_are_not_preloaded_from_their_old_files(restart_with):
    connection = restart_with("VACUUM FULL", "CREATE TABLE item AS SELECT 7 AS id")

    assert get_value(connection, "TABLE item") == 7


@pytest.mark.parametrize("direction", ["ASC", "DESC"])
def test_index_scan_prefetches_heap_pages(restart_with, direction):
    connection = restart_with(
        "CREATE TABLE item AS SELECT id, repeat('x', 1500) AS note FROM generate_series(1, 20000) id ORDER BY random()",
        "CREATE INDEX ON item (id)",
    )
    connection.execute("SET enable_sort = off")
    scan = f"SELECT sum(length(note)) FROM (SELECT note FROM item ORDER BY id {direction} LIMIT 2000)"

    assert count_round_trips(connection, scan, 2000 * 1500) < 150
    assert get_storage_statistics(connection)["pages_prefetched"] < 3000


def count_prefetches_of_concurrent_reads(connection):
    conninfo = {**connection.info.get_parameters(), "password": connection.info.password}
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(READER_COUNT) as executor:
        readers = [stack.enter_context(psycopg.connect(**conninfo)) for _ in range(READER_COUNT)]
        for reader in readers:
            reader.execute("SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT FROM item WHERE id = 0")
        previous_count = get_storage_statistics(connection)["pages_prefetched"]
        versions = executor.map(lambda reader: get_value(reader, "SELECT version FROM item WHERE id = 1"), readers)
        assert list(versions) == [1000] * READER_COUNT
        return get_storage_statistics(connection)["pages_prefetched"] - previous_count


def test_concurrent_index_scans_share_prefetched_pages(restart_with):
    """Each of the row's 1,000 versions has a heap page of its own. The count varies with the order of the backends."""
    connection = restart_with(
        "CREATE TABLE item (id int PRIMARY KEY, version int, note text STORAGE PLAIN)",
        "INSERT INTO item VALUES (1, 0, repeat('x', 5000))",
        "DO $$ BEGIN FOR step IN 1..1000 LOOP UPDATE item SET version = step WHERE id = 1;"
        " INSERT INTO item VALUES (-step, 0, repeat('x', 5000)); END LOOP; END $$",
    )
    counts = [count_prefetches_of_concurrent_reads(connection)]
    counts += [count_prefetches_of_concurrent_reads(restart_with()) for _ in range(2)]

    assert 500 < min(counts) < 4000


@pytest.mark.parametrize("worker_count", [0, 2])
def test_query_on_many_partitions_batches_sizes_and_first_pages(restart_with, worker_count):
    connection = restart_with(
        "CREATE TABLE event (day int PRIMARY KEY) PARTITION BY LIST (day)",
        ";".join(f"CREATE TABLE event_{day} PARTITION OF event FOR VALUES IN ({day})" for day in range(500)),
        "INSERT INTO event SELECT generate_series(0, 499)",
    )
    connection.execute(f"SET max_parallel_workers_per_gather = {worker_count}; SET parallel_setup_cost = 0")
    connection.execute("SET parallel_leader_participation = off")

    assert count_round_trips(connection, "SELECT sum(day) FROM event", sum(range(500))) < 200


def test_dead_index_entries_stay_marked_after_a_checkpoint_and_a_crash(restart_with):
    first_row = "SELECT id FROM queue ORDER BY due_time LIMIT 1"
    connection = restart_with(
        "CREATE TABLE queue AS SELECT id, random() AS due_time FROM generate_series(1, 100000) id",
        "CREATE INDEX ON queue (due_time)",
        "DELETE FROM queue WHERE due_time < 0.5",
        first_row,
        "CHECKPOINT",
    )

    plan = get_value(connection, f"EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) {first_row}")[0]["Plan"]
    assert plan["Shared Hit Blocks"] + plan["Shared Read Blocks"] < 600


@pytest.fixture(scope="module")
def path_connection(shared_cluster):
    settings = {"shared_buffers": "128MB", "baton.cold_read_blocks": 0, "baton.file_cache_size": 0, "autovacuum": "off"}
    shared_cluster.create_tenant("paths", settings=settings)
    with shared_cluster.connect("paths", admin=True) as connection:
        for statement in ["CREATE EXTENSION pg_buffercache", *SCHEMA]:
            connection.execute(statement)
        yield connection


def count_cold_reads(connection, path):
    path.prepare_data(connection)
    evict_user_pages(connection)
    previous_counts = get_storage_statistics(connection)
    path.run_statement(connection)
    return {key: count - previous_counts[key] for key, count in get_storage_statistics(connection).items()}


def test_gist_scan_prefetches_the_rows_of_its_next_leaves_only_if_most_match(path_connection):
    assert count_cold_reads(path_connection, ACCESS_PATHS["gist_scan"])["round_trips"] < 100

    one_line = AccessPath("SELECT count(value) FROM item WHERE location <@ box '((0, 7), (199, 7))'", 200)
    counts = count_cold_reads(path_connection, one_line)

    assert counts["pages_prefetched"] < 1.2 * counts["pages_read"]


@pytest.mark.parametrize("name", ACCESS_PATHS)
def test_access_path_reads_its_pages_in_batches(path_connection, name):
    counts = count_cold_reads(path_connection, ACCESS_PATHS[name])

    assert counts["pages_read"] > 500
    assert counts["round_trips"] < counts["pages_read"] / 8
    assert counts["pages_prefetched"] < 2 * counts["pages_read"]


JOIN_ITEM = "LEFT JOIN item USING (id)"
FAILING_ROWS = f"(SELECT id + 0 / (id - {KEYS[100]}) AS id FROM reference OFFSET 0)"
DUPLICATE_ID = f"CASE id WHEN {KEYS[100]} THEN 0 ELSE -1 - id END"


def handle_unique_violation(query):
    return f"DO $$ BEGIN INSERT INTO inserted (id, value) {query}; EXCEPTION WHEN unique_violation THEN NULL; END $$"


# Each result would change if the join's or the insertion's input were computed ahead.
ORDER_DEPENDENT_STATEMENTS = {
    "limit": [f"SELECT sum(value) = {sum(KEYS[:100])} FROM (SELECT value FROM {FAILING_ROWS} {JOIN_ITEM} LIMIT 100)"],
    "cursor": [
        f"DECLARE joined CURSOR FOR SELECT value = {KEYS[99]} FROM {FAILING_ROWS} {JOIN_ITEM}",
        "MOVE 99 joined",
        "FETCH joined",
    ],
    "volatile_input": [
        f"""SELECT bool_and(number = currval('counter') AND value = id)
            FROM (SELECT id, nextval('counter') AS number FROM reference OFFSET 0) {JOIN_ITEM}"""
    ],
    "changed_setting": [
        "SET test.previous = '0'",
        f"""SELECT sum(previous::int) + {KEYS[-1]} = sum(set_config('test.previous', value::text, true)::int)
            FROM (SELECT id, current_setting('test.previous') AS previous FROM reference OFFSET 0) {JOIN_ITEM}""",
    ],
    "rescan": [
        f"""SELECT sum((SELECT sum(value) FROM reference {JOIN_ITEM} WHERE reference.id % 5 = part)) = {sum(KEYS)}
            FROM generate_series(0, 4) part"""
    ],
    "returned_sequence_value": [
        """WITH result AS (INSERT INTO inserted (id, value) SELECT -nextval('counter'), id FROM reference
                           RETURNING id = -currval('counter') AS is_current)
           SELECT bool_and(is_current) FROM result"""
    ],
    "trigger_reads_sequence": [
        """CREATE FUNCTION store_number() RETURNS trigger LANGUAGE plpgsql
           AS $$ BEGIN NEW.note = -currval('counter'); RETURN NEW; END $$""",
        "CREATE TRIGGER store_number BEFORE INSERT ON inserted FOR EACH ROW EXECUTE FUNCTION store_number()",
        "INSERT INTO inserted (id, value) SELECT -nextval('counter'), id FROM reference",
        "SELECT bool_and(note = id::text) FROM inserted WHERE id < 0",
    ],
    "volatile_subquery": [
        "CREATE FUNCTION count_rows() RETURNS int LANGUAGE plpgsql"
        " AS 'BEGIN RETURN (SELECT count(*) FROM inserted WHERE id < 0); END'",
        "INSERT INTO inserted (id, value, note) VALUES "
        + ", ".join(f"({-1 - index}, {KEYS[index]}, (SELECT count_rows()::text))" for index in range(100)),
        "SELECT bool_and(note::int = -1 - id) FROM inserted WHERE id < 0",
    ],
    "error_of_later_inserted_row": [
        handle_unique_violation(f"SELECT {DUPLICATE_ID}, id + 0 / (id - {KEYS[101]}) FROM reference"),
        "SELECT count(*) = 0 FROM inserted WHERE id < 0",
    ],
    "sequence_after_failed_insertion": [
        handle_unique_violation(f"SELECT {DUPLICATE_ID}, id + 0 * nextval('counter') FROM reference"),
        "SELECT currval('counter') = 101",
    ],
    "error_of_later_outer_row": [
        f"""DO $$ BEGIN PERFORM sqrt(CASE value WHEN {KEYS[99]} THEN -1 ELSE value END) FROM {FAILING_ROWS} {JOIN_ITEM};
            EXCEPTION WHEN invalid_argument_for_power_function THEN PERFORM nextval('counter'); END $$""",
        "SELECT currval('counter') = 1",
    ],
}


@pytest.mark.parametrize("name", ORDER_DEPENDENT_STATEMENTS)
def test_lookahead_keeps_the_order_of_evaluation_where_it_is_visible(path_connection, name):
    evict_user_pages(path_connection)
    *statements, check = ORDER_DEPENDENT_STATEMENTS[name]
    with path_connection.transaction(force_rollback=True):
        for statement in [f"RESET ALL; {DISABLED_PLANS}; CREATE SEQUENCE counter", *statements]:
            path_connection.execute(statement)

        assert get_value(path_connection, check) is True

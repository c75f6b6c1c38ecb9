"""Generated work runs while no WAL is flushed. After a crash, each released reply must match the surviving data.

BATON_LOST_COMMIT_SEED_COUNT selects a longer run.
"""

import contextlib
import itertools
import os
import random
import time

import psycopg
import pytest

from support.computes import stall_log
from support.libpq_requests import has_result, read_result, send_query
from support.processes import kill_tree
from support.storage import get_value

SEED_COUNT = int(os.environ.get("BATON_LOST_COMMIT_SEED_COUNT", 2))
# Held replies must not expire while the log is stalled.
SHARED_NODE_OPTIONS = {"proxy.wait_limit": "60s"}
# Seconds between steps. The end of a statement is not observable, because its reply is held and the agent is frozen.
STEP_INTERVAL = 1
CONTROL_READ = "TABLE control"
# An index, and a condition on it that selects the ids 151 to 154.
INDEXES = [
    ("btree (number)", "number BETWEEN 151 AND 154"),
    ("hash (number)", "number = 152"),
    ("gist (location)", "location <@ box '(151,0),(154,0)'"),
    ("spgist (location)", "location <@ box '(151,0),(154,0)'"),
    ("gin (tags)", "tags && '{151,152,153,154}'"),
    ("gin (tags) WITH (fastupdate = off)", "tags && '{151,152,153,154}'"),
    ("brin (number) WITH (pages_per_range = 1)", "number BETWEEN 151 AND 154"),
    ("bloom (number)", "number = 152"),
]
KEY_CONDITION = "id BETWEEN 151 AND 154"
INSERT = "INSERT INTO $table SELECT id, id, point(id, 0), ARRAY[id], 0 FROM generate_series({}) AS id"
# The commits of these are lost.
CHANGES = [
    INSERT.format("153, 153"),
    "DELETE FROM $table WHERE id = 152",
    "DELETE FROM $table WHERE id > 100",
    "DELETE FROM $table WHERE id = 156",
    "UPDATE $table SET value = 1 WHERE id = 152",
    "UPDATE $table SET id = -id, number = -id, location = point(-id, 0), tags = '{}' WHERE id = 152",
    "SELECT FROM $table WHERE id = 152 FOR SHARE; SAVEPOINT nested; DELETE FROM $table WHERE id = 152",
]
PRUNE = "VACUUM (INDEX_CLEANUP off, TRUNCATE off) $table"
VACUUM = "VACUUM (INDEX_CLEANUP on, TRUNCATE off, PARALLEL 0) $table"
FREEZE = "VACUUM (FREEZE, INDEX_CLEANUP off, TRUNCATE off) $table"
# This advances a page's LSN without observing the lost commit, after which plain PostgreSQL sets hint bits.
LOCK_NEIGHBORS = "BEGIN; SET LOCAL enable_indexscan = on; SELECT FROM $table WHERE id IN (150, 400) FOR SHARE; ROLLBACK"
CLEANUPS = [
    LOCK_NEIGHBORS,
    PRUNE,
    VACUUM,
    FREEZE,
    "VACUUM (INDEX_CLEANUP on, TRUNCATE off, PARALLEL 2) $table",
    "SELECT count(*) FROM $table",
    f"BEGIN; {INSERT.format('-1000, -300')}; ROLLBACK",
    "BEGIN; UPDATE $table SET number = number + 1000; ROLLBACK",
]
# These wait for the flush, or make later reads do so.
BLOCKING_STATEMENTS = [
    "VACUUM (INDEX_CLEANUP on, TRUNCATE on) $table",
    "VACUUM FULL $table",
    "ANALYZE $table",
    "REINDEX TABLE $table",
    "CREATE INDEX ON $table (id, value)",
    "ALTER TABLE $table ALTER value TYPE bigint",
    """SELECT count(pg_buffercache_evict(bufferid)) >= 0 FROM pg_buffercache
       WHERE relfilenode IN (pg_relation_filenode('$table'), pg_relation_filenode('$table_pkey'))""",
]
# Each of these runs with the named kind of scan.
BASIC_READS = [
    ("seqscan", "SELECT count(*), sum(value) FROM $table WHERE {}"),
    ("indexscan", "SELECT count(*), sum(value) FROM $table WHERE {}"),
    ("indexscan", "SELECT count(*) FROM $table WHERE {}"),
]
OTHER_READS = [
    "SELECT id, value FROM $table WHERE {} ORDER BY id",
    "SELECT id, value FROM $table WHERE {} ORDER BY id FOR KEY SHARE",
    "UPDATE $table SET value = 2 WHERE value = 0 AND {}",
    "DELETE FROM $table WHERE value = 0 AND {}",
    INSERT.format("152, 153") + " ON CONFLICT DO NOTHING",
    "DECLARE result CURSOR FOR SELECT count(*), sum(value) FROM $table WHERE {}; FETCH ALL result",
    "SET LOCAL debug_parallel_query = on; SELECT count(*), sum(value) FROM $table WHERE {}",
]
ISOLATION_LEVELS = ["READ COMMITTED"] * 5 + ["REPEATABLE READ"] * 4 + ["SERIALIZABLE"]
# A partitioned table with TOAST values, and a table that references it.
CREATE_RELATED_TABLES = f"""
CREATE TABLE $table (id int PRIMARY KEY, number int, location point, tags int[], value int, body text STORAGE EXTERNAL)
  PARTITION BY RANGE (id);
CREATE TABLE $table_low PARTITION OF $table FOR VALUES FROM (MINVALUE) TO (100) WITH (autovacuum_enabled = off);
CREATE TABLE $table_high PARTITION OF $table DEFAULT WITH (autovacuum_enabled = off, fillfactor = 70);
{INSERT.format('2, 400, 2')}; UPDATE $table SET body = repeat('a', 3000) WHERE {KEY_CONDITION};
CREATE TABLE $table_child (id int PRIMARY KEY REFERENCES $table ON UPDATE CASCADE) WITH (autovacuum_enabled = off);
INSERT INTO $table_child VALUES (152)
"""
RELATED_CHANGES = [
    "UPDATE $table SET body = repeat('b', 3000) WHERE id = 152",
    "UPDATE $table SET id = 1 WHERE id = 152",
    "DELETE FROM $table_child",
    INSERT.format("153, 153") + "; INSERT INTO $table_child VALUES (154)",
    # The old version's xmax is a multixact.
    "SELECT FROM $table WHERE id = 152 FOR KEY SHARE; SAVEPOINT nested; UPDATE $table SET value = 1 WHERE id = 152",
]
# A handled error sends no message, so only the stamps can delay the reply.
CATCH_VIOLATION = """SET LOCAL test.result = 'ok'; DO $$ BEGIN {}; EXCEPTION WHEN integrity_constraint_violation
                     THEN SET LOCAL test.result = 'violation'; END $$; SHOW test.result"""
RELATED_READS = [
    f"SELECT id, value, md5(body) FROM $table WHERE {KEY_CONDITION} ORDER BY id",
    "SELECT count(*) FROM $table WHERE id < 100",
    "SELECT id FROM $table_child ORDER BY id",
]
RELATED_LOCKING_READS = [
    "SELECT value, md5(body) FROM $table WHERE id = 152 FOR UPDATE SKIP LOCKED",
    CATCH_VIOLATION.format("DELETE FROM $table WHERE id = 152"),
    CATCH_VIOLATION.format("INSERT INTO $table_child VALUES (152)"),
    CATCH_VIOLATION.format("INSERT INTO $table_child VALUES (153)"),
    "MERGE INTO $table USING (VALUES (152)) source (key) ON id = key WHEN MATCHED AND value = 0"
    " THEN UPDATE SET number = 0 RETURNING md5(body)",
]

table_counter = itertools.count()


def generate_reads(generator, index_condition):
    reads = [(scan, query.format(KEY_CONDITION)) for scan, query in BASIC_READS]
    reads.append((generator.choice(["indexscan", "bitmapscan"]), generator.choice(OTHER_READS).format(index_condition)))
    return [
        f"BEGIN ISOLATION LEVEL {generator.choice(ISOLATION_LEVELS)}; SET LOCAL enable_{scan} = on; {query}; ROLLBACK"
        for scan, query in reads
    ]


def generate_scenarios(generator):
    """Yields each table's definition, its lost change and its steps, which are lists of concurrent statements."""
    for change, cleanups in itertools.product(CHANGES, [[LOCK_NEIGHBORS], [PRUNE], [VACUUM], [FREEZE, FREEZE], None]):
        index, index_condition = generator.choice(INDEXES)
        if cleanups is None:
            cleanups = generator.choices(CLEANUPS, k=3)
        steps = [cleanups[step_index : step_index + 1] for step_index in range(3)]
        # The first reads leave hints for the second.
        steps += [generate_reads(generator, index_condition)] * 2
        if generator.random() < 0.25:
            steps += [[generator.choice(BLOCKING_STATEMENTS)], generate_reads(generator, index_condition)]
        definition = f"""CREATE TABLE $table (id int PRIMARY KEY, number int, location point, tags int[], value int)
                           WITH (autovacuum_enabled = off, fillfactor = 70);
                         {INSERT.format('2, 400, 2')}; CREATE INDEX ON $table USING {index}"""
        yield definition, change, steps


def generate_related_scenarios(generator):
    """Like generate_scenarios, for CREATE_RELATED_TABLES."""
    for change, locking_read in itertools.product(RELATED_CHANGES, RELATED_LOCKING_READS):
        scan = generator.choice(["seqscan", "indexscan", "bitmapscan"])
        reads = [f"BEGIN; SET LOCAL enable_{scan} = on; {query}; ROLLBACK" for query in [*RELATED_READS, locking_read]]
        cleanups = [LOCK_NEIGHBORS, *(f"{vacuum}, $table_child" for vacuum in (PRUNE, VACUUM, FREEZE))]
        yield CREATE_RELATED_TABLES, change, [[generator.choice(cleanups)], [generator.choice(cleanups)], reads, reads]


def is_maintenance(statement):
    """VACUUM and DDL stamp pages of pg_class, which then hold most replies, also those about other tables."""
    return statement.startswith("VACUUM") or statement in BLOCKING_STATEMENTS


def read_reply(connection):
    return [
        (
            result.command_status or result.error_message,
            [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)],
        )
        for result in iter(lambda: read_result(connection), None)
    ]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("generate_cases", [generate_scenarios, generate_related_scenarios])
@pytest.mark.parametrize("has_maintenance", [True, False])
def test_released_replies_agree_with_the_surviving_history(shared_cluster, generate_cases, has_maintenance, seed):
    url = shared_cluster.get_url(admin=True)
    options = "-c jit=off -c min_parallel_index_scan_size=0"
    options += " -c enable_seqscan=off -c enable_indexscan=off -c enable_bitmapscan=off"
    with contextlib.ExitStack() as stack:

        def connect():
            return stack.enter_context(contextlib.closing(psycopg.connect(url, autocommit=True, options=options)))

        client, writers, requests_by_step = connect(), [], {}
        for extension in ("bloom", "pg_buffercache", "pg_prewarm"):
            client.execute(f"CREATE EXTENSION IF NOT EXISTS {extension}")
        client.execute("CREATE TABLE IF NOT EXISTS control AS SELECT 1 AS id")
        for definition, change, steps in generate_cases(random.Random(seed)):
            table = f"items_{next(table_counter)}"
            client.execute(definition.replace("$table", table))
            writers.append((connect(), change.replace("$table", table)))
            for step_index, statements in enumerate(steps):
                requests_by_step.setdefault(step_index, []).extend(
                    (connect(), statement.replace("$table", table))
                    for statement in statements
                    if has_maintenance or not is_maintenance(statement)
                )
            # An index build bypasses shared buffers, and a later read of its pages could wait for the flush.
            client.execute(f"SELECT pg_prewarm(oid) FROM pg_class WHERE relkind = 'i' AND oid > '{table}'::regclass")
        for writer, change in writers:
            writer.execute(f"BEGIN; {change}")
        xids = [get_value(writer, "SELECT pg_current_xact_id()") for writer, _ in writers]
        term = get_value(client, "SELECT baton.get_term()")
        client.execute(CONTROL_READ)

        with stall_log(shared_cluster) as postmaster_pid:
            for writer, _ in writers:
                send_query(writer, "COMMIT")
            time.sleep(STEP_INTERVAL)
            send_query(client, CONTROL_READ)
            assert has_result(client, 30), "the stall holds every reply, so the run checks nothing"
            released_replies = [(CONTROL_READ, read_reply(client))]
            for requests in requests_by_step.values():
                for connection, statement in requests:
                    send_query(connection, statement)
                time.sleep(STEP_INTERVAL)
            released_replies += [
                (statement, read_reply(connection))
                for connection, statement in itertools.chain(*requests_by_step.values())
                if has_result(connection, 0)
            ]
            kill_tree(postmaster_pid)
            # The next primary need not repeat the held requests.
            stack.close()

        shared_cluster.wait_for_primary(above_term=term)
        client = connect()
        assert {get_value(client, f"SELECT pg_xact_status('{xid}')") for xid in xids} == {"aborted"}
        assert has_maintenance or len(released_replies) > 1, "no generated reply was released"
        for statement, reply in released_replies:
            send_query(client, statement)
            assert reply == read_reply(client), statement

"""A commit releases its locks before it is durable, and no client observes it until then."""

import contextlib
import select
import signal
import socket

import pytest

from support.computes import connect_to_compute, stall_log
from support.libpq_requests import has_result, read_error, read_result, send_query
from support.processes import find_processes, kill_tree, send_signal
from support.storage import get_value
from support.waiting import wait_until

# After a stall that exceeds these timeouts, an agent that resumes would replace the primary.
SHARED_NODE_OPTIONS = {"keeper.silence_timeout": "60s", "agent.hang_timeout": "60s"}
# A reply that was wrongly released arrives within this many seconds.
HOLD_TIME = 0.2
SEQUENTIAL_SCAN = "SELECT count(*) FROM items WHERE id + 0 = 1"
INDEX_SCAN = "SELECT count(value) FROM items WHERE id = 1"
PARALLEL_SCAN = "SELECT count_in_worker()"
PRUNE = "VACUUM (INDEX_CLEANUP off, TRUNCATE off) items"
VACUUM = "VACUUM (INDEX_CLEANUP on, TRUNCATE off) items"


@pytest.fixture(scope="module", autouse=True)
def disable_autovacuum(shared_cluster):
    """During a stall, a worker would keep its locks on catalogs, and could stamp their pages."""
    shared_cluster.run("tenant", "set", "main", "autovacuum=off")


@pytest.fixture
def connect(shared_cluster):
    shared_cluster.query(
        f"""DROP TABLE IF EXISTS items, others, events, unlogged_events;
            CREATE TABLE items (id int PRIMARY KEY, value int) WITH (autovacuum_enabled = off);
            INSERT INTO items VALUES (1, 0), (2, 0);
            CREATE TABLE others AS SELECT 1 AS id;
            CREATE OR REPLACE FUNCTION count_in_worker() RETURNS bigint LANGUAGE plpgsql SET debug_parallel_query = on
              AS $$ BEGIN RETURN ({SEQUENTIAL_SCAN}); END $$"""
    )
    # Loads every page, because a read from a page server can wait for the flush.
    shared_cluster.query("VACUUM (FREEZE)", admin=True)
    with contextlib.ExitStack() as stack:

        def open_connection(**options):
            connection = stack.enter_context(contextlib.closing(shared_cluster.connect(**options)))
            connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off")
            return connection

        yield open_connection


def wait_for_condition(postmaster_pid, observer, condition):
    """Waits until the SQL condition holds. The observer's reply is held, so its process title reports that."""

    def list_failed_backends():
        try:
            return set(find_processes(postmaster_pid, r"idle in transaction \(aborted\)"))
        except AssertionError:
            return set()

    previous_backends = list_failed_backends()
    # Only the division fails the transaction. Any other error makes the wait time out.
    send_query(
        observer,
        f"""BEGIN;
            DO $$ DECLARE holds boolean; BEGIN
              LOOP
                EXECUTE $condition$SELECT {condition} FROM pg_sleep(0.01)$condition$ INTO holds;
                EXIT WHEN holds;
              END LOOP;
            EXCEPTION WHEN OTHERS OR query_canceled THEN PERFORM pg_sleep(600);
            END $$;
            SELECT 1 / 0""",
    )
    wait_until(lambda: list_failed_backends() - previous_backends, condition)


def start_commit(postmaster_pid, writer, observer, xid, query="COMMIT"):
    send_query(writer, query)
    wait_for_condition(postmaster_pid, observer, f"pg_visible_in_snapshot('{xid}', pg_current_snapshot())")


@pytest.mark.parametrize(
    "statements",
    [
        [SEQUENTIAL_SCAN, SEQUENTIAL_SCAN, PARALLEL_SCAN, PRUNE, SEQUENTIAL_SCAN, INDEX_SCAN, INDEX_SCAN],
        [VACUUM, INDEX_SCAN],
    ],
    ids=["hint_bits_and_pruning", "index_vacuum"],
)
def test_no_reader_misses_a_row_whose_deletion_is_lost(shared_cluster, connect, statements):
    writer, observer, status_reader, *readers = [connect() for _ in range(len(statements) + 3)]
    writer.execute("BEGIN; DELETE FROM items WHERE id = 1")
    xid = get_value(writer, "SELECT pg_current_xact_id()")
    with stall_log(shared_cluster) as postmaster_pid:
        start_commit(postmaster_pid, writer, observer, xid)
        for reader, statement in zip(readers, statements):
            send_query(reader, statement)
            assert not has_result(reader, HOLD_TIME), statement
        send_query(status_reader, f"SELECT pg_xact_status('{xid}')")
        assert not has_result(status_reader, HOLD_TIME) and not has_result(writer, 0)
        kill_tree(postmaster_pid)

    assert read_error(writer)[0] == "40001"
    assert read_result(status_reader).get_value(0, 0) == b"aborted"
    for reader, statement in zip(readers, statements):
        if statement.startswith("SELECT"):
            assert read_result(reader).get_value(0, 0) == b"1"


def test_no_reader_sees_a_frozen_row_whose_insertion_is_lost(shared_cluster, connect):
    writer, observer, reader, snapshot_reader, *cleaners = [connect() for _ in range(6)]
    writer.execute("BEGIN; INSERT INTO items VALUES (3, 0)")
    xid = get_value(writer, "SELECT pg_current_xact_id()")
    with stall_log(shared_cluster) as postmaster_pid:
        start_commit(postmaster_pid, writer, observer, xid)
        # The first run freezes the row, and the second sets its page's bit in the visibility map.
        for cleaner in cleaners:
            send_query(cleaner, "VACUUM (FREEZE, INDEX_CLEANUP off, TRUNCATE off) items")
            assert not has_result(cleaner, HOLD_TIME)
        send_query(reader, "SELECT count(id) FROM items WHERE id = 3")
        send_query(snapshot_reader, f"SELECT pg_visible_in_snapshot('{xid}', pg_current_snapshot())")
        assert not has_result(reader, HOLD_TIME) and not has_result(snapshot_reader, HOLD_TIME)
        kill_tree(postmaster_pid)
    assert read_error(writer)[0] == "40001"
    assert read_result(reader).get_value(0, 0) == b"0"


def test_only_untracked_statements_wait_for_an_unrelated_commit(shared_cluster, connect):
    tracked_statements = [
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "ROLLBACK",
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "SET LOCAL app.name = 'a'",
        "SELECT value, to_char(now(), 'YYYY'), gen_random_uuid() FROM items WHERE id = 2 FOR UPDATE",
        "SAVEPOINT nested",
        "UPDATE items SET value = value + 1 WHERE id = 2",
        "INSERT INTO items VALUES (3, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO events VALUES (2) RETURNING to_jsonb(events)",
        "RELEASE nested",
        "DO 'BEGIN PERFORM sum(item_id) FROM events, generate_series(1, 2); END'",
        "ROLLBACK",
        "BEGIN; SELECT * FROM others",
        "COMMIT",
    ]
    untracked_statements = [
        "SELECT pg_current_snapshot()",
        "SELECT count(*) FROM pg_locks",
        "SELECT n_live_tup FROM pg_stat_user_tables",
        "SELECT pg_try_advisory_xact_lock(1)",
        "SELECT baton.get_session_lsn()",
        "SELECT * FROM unlogged_events",
        "SELECT * FROM others TABLESAMPLE system (100)",
        "SELECT 1 / 0",
        "EXPLAIN SELECT 1",
        "DO 'DECLARE snapshot text := pg_current_snapshot(); BEGIN END'",
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM others; COMMIT",
    ]
    writer, observer, client, cursor_reader, *readers = [connect() for _ in range(len(untracked_statements) + 4)]
    client.execute(
        """CREATE TABLE events (item_id int REFERENCES items) PARTITION BY LIST (item_id);
           CREATE TABLE all_events PARTITION OF events DEFAULT;
           CREATE UNLOGGED TABLE unlogged_events ()"""
    )
    cursor_reader.execute("BEGIN; DECLARE snapshots CURSOR FOR SELECT pg_current_snapshot()")
    writer.execute("BEGIN; UPDATE items SET value = 1 WHERE id = 1")
    xid = get_value(writer, "SELECT pg_current_xact_id()")
    with stall_log(shared_cluster) as postmaster_pid:
        start_commit(postmaster_pid, writer, observer, xid)
        for statement in tracked_statements:
            send_query(client, statement)
            assert has_result(client, 30), statement
            while result := read_result(client):
                assert not result.error_message, statement
        for reader, statement in zip([cursor_reader, *readers], ["FETCH snapshots", *untracked_statements]):
            send_query(reader, statement)
            assert not has_result(reader, HOLD_TIME), statement


def test_updates_of_one_row_do_not_wait_for_each_others_flush(shared_cluster, connect):
    reader, writers, observers = connect(), [connect() for _ in range(3)], [connect() for _ in range(3)]
    xids = []
    for writer in writers:
        writer.execute("BEGIN")
        xids.append(get_value(writer, "SELECT pg_current_xact_id()"))
    with stall_log(shared_cluster) as postmaster_pid:
        for writer, observer, xid in zip(writers, observers, xids):
            start_commit(
                postmaster_pid, writer, observer, xid, "UPDATE items SET value = value + 1 WHERE id = 1; COMMIT"
            )
        # pg_current_wal_flush_lsn() would wait for these commits.
        durable_lsn = shared_cluster.get_tenant()["commit_lsn"]
        wait_for_condition(postmaster_pid, reader, f"baton.get_session_lsn() > '{durable_lsn}'")
        assert not any(has_result(connection, HOLD_TIME) for connection in [reader, *writers])
    for writer in writers:
        assert [read_result(writer).command_status for _ in range(2)] == [b"UPDATE 1", b"COMMIT"]
    assert shared_cluster.query("SELECT value FROM items WHERE id = 1") == [(len(writers),)]


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT dblink_exec('host=127.0.0.1 port={port}', 'SELECT')",
        "SELECT * FROM remote_items",
        "COPY others TO PROGRAM 'bash -c \"read < /dev/tcp/127.0.0.1/{port}\"'",
    ],
    ids=["dblink", "foreign_table", "program"],
)
def test_outside_effect_waits_for_the_log_and_is_not_repeated(shared_cluster, connect, statement):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        shared_cluster.query(
            f"""CREATE EXTENSION IF NOT EXISTS dblink; CREATE EXTENSION IF NOT EXISTS postgres_fdw;
                DROP SERVER IF EXISTS remote CASCADE;
                CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{port}');
                CREATE USER MAPPING FOR PUBLIC SERVER remote;
                CREATE FOREIGN TABLE remote_items (id int) SERVER remote""",
            admin=True,
        )
        connection = connect(admin=True)
        with stall_log(shared_cluster):
            send_query(connection, statement.format(port=port))
            listener.settimeout(HOLD_TIME)
            with pytest.raises(TimeoutError):
                listener.accept()
        listener.settimeout(60)
        with listener.accept()[0]:
            shared_cluster.kill_primary()
        assert read_error(connection)[0] == "08007"


@pytest.mark.parametrize("cleanup", [SEQUENTIAL_SCAN, PRUNE, VACUUM], ids=["hint_bits", "pruning", "index_vacuum"])
def test_running_outside_effect_waits_for_a_commit_that_it_observes(shared_cluster, connect, cleanup):
    writer, observer, cleaner, blocker, exporter = *(connect() for _ in range(4)), connect(admin=True)
    blocker.execute(
        f"""CREATE OR REPLACE FUNCTION count_after_lock() RETURNS bigint LANGUAGE plpgsql
              AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN ({INDEX_SCAN}); END';
            SELECT pg_advisory_lock(1)"""
    )
    writer.execute("BEGIN; DELETE FROM items WHERE id = 1")
    xid = get_value(writer, "SELECT pg_current_xact_id()")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        program = f'bash -c "cat > /dev/tcp/127.0.0.1/{listener.getsockname()[1]}"'
        send_query(exporter, f"COPY (SELECT count_after_lock()) TO PROGRAM '{program}'")
        listener.settimeout(60)
        with listener.accept()[0] as output:
            with stall_log(shared_cluster) as postmaster_pid:
                start_commit(postmaster_pid, writer, observer, xid)
                send_query(cleaner, cleanup)
                assert not has_result(cleaner, HOLD_TIME)
                send_query(blocker, "SELECT pg_advisory_unlock(1)")
                assert not select.select([output], [], [], HOLD_TIME)[0]
            assert output.recv(16) == b"0\n"


def test_sequence_value_is_held_until_its_record_is_durable(shared_cluster, connect):
    connection = connect()
    connection.execute("CREATE SEQUENCE numbers OWNED BY items.id")
    connection.execute("BEGIN")
    with stall_log(shared_cluster):
        send_query(connection, "SELECT nextval('numbers')")
        assert not has_result(connection, HOLD_TIME)
    assert read_result(connection).get_value(0, 0) == b"1"


def test_commit_whose_reply_is_lost_gets_its_result_from_the_log(shared_cluster, connect):
    writer = connect()
    primary = shared_cluster.wait_for_primary()["primary"]
    with contextlib.closing(connect_to_compute(shared_cluster, primary)) as observer:
        observer.execute("BEGIN; LOCK items")
        send_query(
            writer,
            "UPDATE items SET value = value + 7 WHERE id = 1 RETURNING set_config('app.value', value::text, false)",
        )
        wait_until(lambda: get_value(observer, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "the update to wait")
        send_signal(find_processes(primary["pid"], "baton gateway"), signal.SIGSTOP)
        observer.execute("ROLLBACK")
        wait_until(lambda: get_value(observer, "SELECT value FROM items WHERE id = 1") == 7, "the update to commit")
        assert not has_result(writer, 0)
        kill_tree(primary["pid"])
    assert read_result(writer).get_value(0, 0) == b"7" and read_result(writer) is None
    assert writer.execute("SELECT value, current_setting('app.value') FROM items WHERE id = 1").fetchall() == [(7, "7")]

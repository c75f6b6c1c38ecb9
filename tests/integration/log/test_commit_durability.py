"""What a client has seen survives a crash, and nothing is acknowledged without a quorum."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.computes import connect_to_compute, crash_primary, wait_for_event
from support.processes import freeze_tree, resume_processes
from support.storage import get_value

XIDS_PER_CLOG_PAGE = 32768
MULTIXACTS_PER_OFFSETS_PAGE = 2048


def get_xid(connection):
    return int(get_value(connection, "SELECT pg_current_xact_id()"))


def get_xid_status(connection, xid):
    return get_value(connection, "SELECT pg_xact_status(%s::xid8)", [str(xid)])


@contextlib.contextmanager
def freeze_keeper_majority(cluster):
    processes = [process for node in cluster.list_nodes("keeper")[:2] for process in freeze_tree(node["pid"])]
    try:
        yield
    finally:
        resume_processes(processes)


def test_commit_without_other_wal_survives_a_crash(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("SET synchronous_commit = off")
        term = get_value(connection, "SELECT baton.get_term()")
        xid = get_xid(connection)
        crash_primary(shared_cluster)
    with shared_cluster.connect() as connection:
        assert get_xid_status(connection, xid) == "committed"
        assert get_value(connection, "SELECT baton.get_term()") == shared_cluster.get_tenant()["term"] > term


@pytest.mark.parametrize("distance", [1200, 300, 1])
def test_seen_xid_is_not_reused_near_a_clog_page_boundary(shared_cluster, distance):
    with contextlib.closing(shared_cluster.connect(admin=True)) as connection:
        connection.execute("CREATE TEMPORARY TABLE consumer (id int)")
        xid_count = (-get_xid(connection) - distance) % XIDS_PER_CLOG_PAGE
        connection.execute(
            f"""DO $$ BEGIN FOR index IN 3..{xid_count} LOOP
                  BEGIN INSERT INTO consumer VALUES (1); EXCEPTION WHEN division_by_zero THEN END;
                END LOOP; END $$"""
        )
        connection.execute("BEGIN")
        xid = get_xid(connection)
        crash_primary(shared_cluster)
    with shared_cluster.connect() as connection:
        assert get_xid_status(connection, xid) == "aborted"
        new_xid = get_xid(connection)
        assert new_xid > xid
        assert get_xid_status(connection, xid) == "aborted"
        assert get_xid_status(connection, new_xid) == "committed"


@pytest.mark.parametrize("prefix", ["", "BEGIN; "], ids=["autocommit", "open_transaction"])
def test_selected_sequence_value_does_not_recur(shared_cluster, prefix):
    shared_cluster.query("DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers")
    with contextlib.closing(shared_cluster.connect()) as first, contextlib.closing(shared_cluster.connect()) as second:
        # Only this unflushed record covers the value that the second connection fetches.
        first.execute("BEGIN; DO $$ BEGIN PERFORM nextval('numbers'); END $$")
        second.execute(prefix + "SELECT")
        value = get_value(second, "SELECT nextval('numbers')")
        crash_primary(shared_cluster)
    assert shared_cluster.query("SELECT nextval('numbers')")[0][0] > value


def test_prepared_transactions_finish_at_once_after_a_checkpoint_and_after_a_crash(shared_cluster):
    with shared_cluster.connect(admin=True) as connection:
        connection.execute("CREATE TABLE prepared (name text)")
        for name in ("at once", "after checkpoint", "after crash", "rolled back"):
            connection.execute(f"BEGIN; SAVEPOINT point; INSERT INTO prepared VALUES ('{name}')")
            connection.execute(f"PREPARE TRANSACTION '{name}'")
        connection.execute("COMMIT PREPARED 'at once'")
        connection.execute("CHECKPOINT")
        connection.execute("COMMIT PREPARED 'after checkpoint'")
    for statement in ("SELECT", "COMMIT PREPARED 'after crash'", "ROLLBACK PREPARED 'rolled back'"):
        shared_cluster.query(statement, admin=True)
        crash_primary(shared_cluster)

    rows = shared_cluster.query("SELECT name FROM prepared ORDER BY 1", admin=True)
    assert rows == [("after checkpoint",), ("after crash",), ("at once",)]
    assert shared_cluster.query("SELECT * FROM pg_prepared_xacts") == []


def test_multixacts_across_an_offsets_page_survive_a_crash(shared_cluster):
    row_count = MULTIXACTS_PER_OFFSETS_PAGE + 100
    shared_cluster.query(f"CREATE TABLE locked AS SELECT generate_series(1, {row_count}) AS id, 0 AS version")
    shared_cluster.query("CREATE INDEX ON locked (id)")
    with contextlib.closing(shared_cluster.connect()) as holder, shared_cluster.connect() as locker:
        holder.execute("BEGIN; SELECT FROM locked FOR KEY SHARE")
        # Each transaction forms a new multixact with the holder, and its update is visible only through it.
        locker.execute(
            f"""DO $$ BEGIN FOR index IN 1..{row_count} LOOP
                  UPDATE locked SET version = 1 WHERE id = index; COMMIT;
                END LOOP; END $$"""
        )
        assert get_value(locker, "SELECT mxid_age(relminmxid) FROM pg_class WHERE relname = 'locked'") >= row_count
        crash_primary(shared_cluster)
    shared_cluster.query("UPDATE locked SET version = version + 1")
    shared_cluster.query("VACUUM FREEZE locked")
    assert shared_cluster.query("SELECT version, count(*) FROM locked GROUP BY 1") == [(2, row_count)]


@pytest.mark.parametrize("wal_buffers", ["32kB", "64MB"])
def test_concurrent_large_writes_survive_with_extreme_wal_buffers(shared_cluster, wal_buffers):
    name = f"buffers-{wal_buffers.lower()}"
    shared_cluster.create_tenant(name, settings={"wal_buffers": wal_buffers})
    shared_cluster.query("CREATE TABLE blobs (payload text STORAGE EXTERNAL)", name=name)
    size_bytes = 2 * 1024 * 1024
    statement = f"""SELECT pg_logical_emit_message(true, 'large', repeat('x', {size_bytes}));
                    INSERT INTO blobs VALUES (repeat('y', {size_bytes}))"""
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda _: shared_cluster.query(statement, name=name), range(8)))
    crash_primary(shared_cluster, name)
    assert shared_cluster.query(f"SELECT count(*) FROM blobs WHERE payload = repeat('y', {size_bytes})", name=name) == [
        (8,)
    ]


def test_keeper_that_fell_behind_the_retained_wal_rejoins_the_quorum(cluster):
    first, second, _ = cluster.list_nodes("keeper")
    with cluster.connect() as connection:
        processes = freeze_tree(first["pid"])
        connection.execute("SELECT pg_logical_emit_message(true, 'large', repeat('x', 80 << 20))")
        resume_processes(processes)
        cluster.kill_node(second["id"])
        connection.execute("CREATE TABLE later AS SELECT 1 AS id")
        crash_primary(cluster)
    assert cluster.query("SELECT id FROM later") == [(1,)]


WAITING_STATEMENTS = [
    "INSERT INTO pending VALUES ('canceled')",
    "INSERT INTO pending VALUES ('terminated')",
    "SET LOCAL synchronous_commit = off; INSERT INTO pending VALUES ('asynchronous')",
    "SET LOCAL statement_timeout = 100; INSERT INTO pending VALUES ('timed out')",
    "BEGIN; INSERT INTO pending VALUES ('prepared'); PREPARE TRANSACTION 'pending'",
    "SELECT pg_current_xact_id()",
    "NOTIFY channel",
    "SELECT nextval('pending_numbers')",
    "SELECT nextval('pending_numbers')",
    "SELECT baton.get_outcome('pending')",
]


def test_compute_acknowledges_nothing_without_a_quorum(cluster):
    primary = cluster.wait_for_primary()["primary"]
    observer, *connections = [connect_to_compute(cluster, primary) for _ in range(len(WAITING_STATEMENTS) + 1)]
    observer.execute("CREATE TABLE pending (name text); CREATE SEQUENCE pending_numbers")
    # Caches every page that the statements need, because page reads also depend on the keepers.
    for connection, statement in zip(connections, WAITING_STATEMENTS):
        connection.execute(statement.replace("'pending'", "'warm-up'"))
    observer.execute("ROLLBACK PREPARED 'warm-up'")
    observer.execute("DELETE FROM pending; SELECT setval('pending_numbers', 100); SELECT * FROM pg_stat_activity")
    observer.execute("SELECT count(*), pg_cancel_backend(NULL), pg_terminate_backend(NULL), pg_sleep(0) FROM pending")

    with ThreadPoolExecutor(len(connections)) as executor:
        with freeze_keeper_majority(cluster):
            results = []
            for connection, statement in zip(connections, WAITING_STATEMENTS):
                results.append(executor.submit(connection.execute, statement))
                wait_for_event(observer, connection, "WalSync")
            observer.execute("SELECT pg_cancel_backend(%s)", [connections[0].info.backend_pid])
            observer.execute("SELECT pg_terminate_backend(%s)", [connections[1].info.backend_pid])
            observer.execute("SELECT pg_sleep(1)")
            assert [result.done() for result in results] == [False] * len(results)
            assert get_value(observer, "SELECT count(*) FROM pending") == 0

        acknowledged = set()
        for result, statement in zip(results, WAITING_STATEMENTS):
            with contextlib.suppress(psycopg.OperationalError):
                result.result()
                acknowledged.add(statement)
    stored = {name for (name,) in cluster.query("SELECT name FROM pending", admin=True)}
    for name in ("canceled", "asynchronous", "timed out"):
        assert name in stored or not any(name in statement for statement in acknowledged)

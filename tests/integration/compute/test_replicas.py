"""Read replicas: consistency, ordering across connections, and survival of faults."""

import contextlib
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from support.cluster import run_program
from support.computes import crash_primary
from support.processes import freeze_tree, kill_tree, resume_processes
from support.protocol_client import ProtocolClient, encode_execution, encode_parse
from support.storage import get_value
from support.waiting import wait_until
from support.wire import encode_message

ACCOUNT_COUNT = 20000
SETTINGS = {"shared_buffers": "2MB", "baton.file_cache_size": "0", "wal_keep_size": "1GB"}


class Tenant:
    """A tenant with one replica."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        self.connections = []
        cluster.create_tenant(name, "--replicas=1", settings=SETTINGS)

    def connect(self, **options):
        self.connections.append(self.cluster.connect(self.name, **options))
        return self.connections[-1]

    def get_replica_pids(self):
        return [replica["pid"] for replica in self.cluster.get_tenant(self.name)["replicas"]]

    def replace_replica(self):
        (pid,) = self.get_replica_pids()
        kill_tree(pid)
        wait_until(lambda: set(self.get_replica_pids()) - {pid, None}, "a new replica")

    def crash_primary(self):
        crash_primary(self.cluster, self.name)


@pytest.fixture
def tenant(shared_cluster):
    tenant = Tenant(shared_cluster, f"replicated-{random.SystemRandom().randrange(10**9)}")
    yield tenant
    for connection in tenant.connections:
        connection.close()
    shared_cluster.run("tenant", "delete", tenant.name)


def carry_position(source, target):
    target.execute("SELECT baton.wait_for_lsn(%s)", [get_value(source, "SELECT baton.get_session_lsn()")])


def test_new_connection_sees_every_earlier_commit(tenant):
    primary = tenant.connect()
    primary.execute("CREATE TABLE counter AS SELECT 0 AS value")
    url = tenant.cluster.get_url(tenant.name, replica=True)
    for expected in range(1, 100):
        primary.execute("UPDATE counter SET value = value + 1")
        with psycopg.connect(url) as replica:
            assert replica.execute("SELECT value, pg_is_in_recovery() FROM counter").fetchall() == [(expected, True)]


def test_new_replica_admits_connections_when_no_record_follows_its_checkpoint(tenant):
    # Without these rows, the agent writes no WAL in the next term.
    with tenant.connect(admin=True, dbname="postgres", options=f"-c baton.tenant={tenant.name}") as primary:
        wait_until(lambda: get_value(primary, "SELECT to_regclass('baton_agent.saved_state')"), "the agent's table")
        primary.execute("DELETE FROM baton_agent.saved_state")
        primary.execute("VACUUM FREEZE")
    tenant.crash_primary()
    tenant.replace_replica()

    assert get_value(tenant.connect(replica=True), "SELECT pg_is_in_recovery()")


def test_session_position_carries_in_both_directions(tenant):
    primary, replica = tenant.connect(), tenant.connect(replica=True)
    primary.execute("CREATE TABLE counter AS SELECT 0 AS value")
    for expected in range(1, 300):
        # Record sizes vary, so that some commit records span WAL pages.
        primary.execute(f"UPDATE counter SET value = value + 1; SELECT baton.tag_transaction(repeat('x', {expected}))")
        carry_position(primary, replica)
        assert get_value(replica, "SELECT value FROM counter") == expected
        carry_position(replica, primary)

    with pytest.raises(errors.InvalidParameterValue, match="beyond the end"):
        primary.execute("SELECT baton.wait_for_lsn('FF/0')")
    with pytest.raises(errors.ActiveSqlTransaction):
        replica.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT baton.wait_for_lsn('0/0')")


def encode_pipeline(*statements, first_row_limit=0):
    requests = [encode_parse("", statement) + encode_execution("") for statement in statements]
    requests[0] = requests[0][:-4] + first_row_limit.to_bytes(4, "big")
    return b"".join(requests) + encode_message(b"S", b"")


def query_behind_change(tenant, replica, change, wait_form, read):
    """Pipelines the wait and `read` to the replica while it lacks `change`, and returns the last row."""
    primary, admin = tenant.connect(), tenant.connect(replica=True, admin=True)
    admin.execute("SELECT pg_wal_replay_pause()")
    wait_until(lambda: primary.execute("SELECT pg_current_xact_id()") and is_replay_paused(admin), "the pause")
    primary.execute(change)
    call = f"baton.wait_for_lsn('{get_value(primary, 'SELECT baton.get_session_lsn()')}')"
    with ThreadPoolExecutor() as pool:
        rows = pool.submit(replica.query, encode_pipeline(wait_form.format(call), read))
        is_waiting = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'RecoveryWalStream' AND usename = 'app'"
        wait_until(lambda: admin.execute(is_waiting).fetchall(), "the wait")
        admin.execute("SELECT pg_wal_replay_resume()")
        return rows.result()[-1]


def test_statement_after_the_wait_uses_the_current_catalog(tenant):
    definition = "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql RETURN {}"
    tenant.connect().execute(definition.format(1))
    with contextlib.closing(ProtocolClient(tenant.cluster.get_url(tenant.name, replica=True))) as replica:
        assert replica.query("BEGIN; SELECT get_rate()") == [("1",)]
        assert query_behind_change(tenant, replica, definition.format(2), "SELECT {}", "SELECT get_rate()") == ("2",)


def test_no_statement_after_the_wait_uses_an_older_snapshot(tenant):
    tenant.connect().execute("CREATE TABLE counter AS SELECT 0 AS value")
    replica = ProtocolClient(tenant.cluster.get_url(tenant.name, replica=True))
    replica.query("SET default_transaction_isolation = 'repeatable read'")
    call, read = "baton.wait_for_lsn('0/0')", "SELECT value FROM counter"

    for value, form in enumerate(["SELECT {}", "SELECT * FROM {}", "SELECT {}::text"], start=1):
        assert query_behind_change(tenant, replica, f"UPDATE counter SET value = {value}", form, read) == (str(value),)

    for request in (
        encode_pipeline(read, f"SELECT {call}", read),
        encode_pipeline(f"SELECT {call}", read, first_row_limit=1),
        encode_pipeline(f"SELECT {call}", "COPY counter TO STDOUT", first_row_limit=1),
        f"DO $$BEGIN PERFORM {call}; PERFORM FROM counter; END$$",
    ):
        assert [message[2] for message in replica.execute(request) if message[0] == "E"] == ["25001"], request
    replica.close()


def test_lagging_replica_reports_57p03(tenant):
    primary, replica = tenant.connect(), tenant.connect(replica=True, admin=True)
    replica.execute("SELECT pg_wal_replay_pause()")
    wait_until(lambda: primary.execute("SELECT pg_current_xact_id()") and is_replay_paused(replica), "the pause")
    primary.execute("CREATE TABLE later AS SELECT 1 AS id")

    replica.execute("SET baton.wait_timeout_ms = 200")
    with pytest.raises(errors.CannotConnectNow):
        carry_position(primary, replica)
    with pytest.raises(psycopg.OperationalError, match="replica"):
        tenant.connect(replica=True)

    replica.execute("SELECT pg_wal_replay_resume()")
    assert get_value(tenant.connect(replica=True), "SELECT id FROM later") == 1


def is_replay_paused(replica):
    return get_value(replica, "SELECT pg_get_wal_replay_pause_state()") == "paused"


def test_replica_refuses_writes_and_verdicts(tenant):
    replica = tenant.connect(replica=True)
    for statement in ("CREATE TABLE refused ()", "SELECT baton.get_outcome('a')", "SELECT baton.tag_transaction('a')"):
        with pytest.raises(errors.ReadOnlySqlTransaction):
            replica.execute(statement)


def test_replica_session_survives_twenty_primary_crashes(tenant):
    tenant.connect().execute("CREATE TABLE terms (term bigint)")
    replica = tenant.connect(replica=True)
    for crash_count in range(1, 21):
        writer = tenant.connect()
        writer.execute("BEGIN; INSERT INTO terms VALUES (-1)")
        xid = get_value(writer, "SELECT pg_current_xact_id()")
        tenant.crash_primary()
        primary = tenant.connect()
        primary.execute("INSERT INTO terms VALUES (baton.get_term())")
        carry_position(primary, replica)
        assert replica.execute("SELECT count(DISTINCT term), min(term) > 0 FROM terms").fetchone() == (
            crash_count,
            True,
        )
        assert get_value(replica, "SELECT pg_xact_status(%s::xid8)", [xid]) == "aborted"


def crash_during_statement(tenant, statement):
    """Kills the primary once the statement has flushed a megabyte. Returns whether it was still running."""
    observer, writer = tenant.connect(), tenant.connect(admin=True)
    status = tenant.cluster.wait_for_primary(tenant.name)
    start_lsn = get_value(observer, "SELECT pg_current_wal_flush_lsn()")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(writer.execute, statement)
        flushed = "SELECT pg_current_wal_flush_lsn() - %s::pg_lsn > 1e6"
        wait_until(lambda: get_value(observer, flushed, [start_lsn]), "the first megabyte of WAL", interval=0)
        os.kill(status["primary"]["pid"], signal.SIGKILL)
        was_running = result.exception() is not None
    tenant.cluster.wait_for_primary(tenant.name, above_term=status["term"])
    return was_running


@pytest.mark.parametrize(
    "statement, expected_record",
    [
        ("SELECT pg_logical_emit_message(true, 'large', repeat('x', 100 << 20))", "OVERWRITE_CONTRECORD"),
        ("SELECT pg_logical_emit_message(true, 'small', 'x'), pg_switch_wal() FROM generate_series(1, 9)", "SWITCH"),
    ],
    ids=["large_record", "segment_switch"],
)
def test_replica_and_waldump_continue_after_a_crash_inside_a_record(tenant, statement, expected_record):
    primary, replica = tenant.connect(), tenant.connect(replica=True)
    start_lsn = get_value(replica, "SELECT pg_last_wal_replay_lsn()")
    primary.execute("CREATE TABLE markers AS SELECT 1 AS id")
    wait_until(lambda: crash_during_statement(tenant, statement), "a crash before the statement ends")

    primary = tenant.connect()
    primary.execute("INSERT INTO markers VALUES (2)")
    carry_position(primary, replica)
    assert get_value(replica, "SELECT sum(id) FROM markers") == 3

    end_lsn = get_value(replica, "SELECT pg_last_wal_replay_lsn()")
    directory = tenant.cluster.get_tenant(tenant.name)["replicas"][0]["data_dir"]
    records = run_program("pg_waldump", "-p", directory, "-s", start_lsn, "-e", end_lsn, "--rmgr=XLOG").stdout
    assert expected_record in records and "CHECKPOINT_SHUTDOWN" in records


def transfer_balances(tenant, should_stop):
    """Moves money between accounts and renumbers them, which splits index pages. Returns the commit count."""
    url, generator, commit_count = tenant.cluster.get_url(tenant.name), random.Random(), 0
    update = "UPDATE accounts SET balance = balance + %s, position = %s WHERE id = %s"
    while not should_stop.is_set():
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url) as connection:
            while not should_stop.is_set():
                for amount, account in zip((-7, 7), sorted(generator.sample(range(1, ACCOUNT_COUNT), 2))):
                    connection.execute(update, (amount, f"{generator.random():.60f}", account))
                connection.commit()
                commit_count += 1
    return commit_count


def check_sums(replica):
    replica.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
    for _ in range(3):
        for condition in ("position >= ''", "id > 0"):
            statement = f"SELECT count(*), sum(balance) FROM accounts WHERE {condition}"
            assert replica.execute(statement).fetchone() == (ACCOUNT_COUNT, 0)


def test_replica_started_during_a_transaction_reads_constant_sums(tenant):
    primary = tenant.connect()
    primary.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, position text)")
    primary.execute("CREATE INDEX ON accounts (position) INCLUDE (balance) WITH (fillfactor = 100)")
    primary.execute(f"INSERT INTO accounts SELECT n, 0, random() FROM generate_series(1, {ACCOUNT_COUNT}) n")
    primary.execute(f"BEGIN; UPDATE accounts SET balance = 1000 WHERE id = {ACCOUNT_COUNT}")

    should_stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(transfer_balances, tenant, should_stop) for _ in range(3)]
        try:
            tenant.replace_replica()
            replica = tenant.connect(replica=True)
            check_sums(replica)
            for replace_primary in (tenant.crash_primary, lambda: tenant.cluster.swap(tenant.name)):
                replace_primary()
                check_sums(replica)
        finally:
            should_stop.set()
    assert sum(writer.result() for writer in writers) > 100


def test_replica_started_during_a_prepared_transaction_sees_its_commit(tenant):
    primary = tenant.connect()
    primary.execute("CREATE TABLE events (id int)")
    insert_in_subtransactions = "BEGIN; " + "SAVEPOINT point; INSERT INTO events VALUES (1); " * 200
    primary.execute(insert_in_subtransactions + "PREPARE TRANSACTION 'pending'")
    tenant.crash_primary()
    tenant.replace_replica()
    replica = tenant.connect(replica=True)
    assert get_value(replica, "SELECT count(*) FROM events") == 0

    primary = tenant.connect()
    primary.execute("COMMIT PREPARED 'pending'")
    carry_position(primary, replica)
    assert get_value(replica, "SELECT count(*) FROM events") == 200


def test_swap_releases_replica_locks_of_all_but_prepared_transactions(tenant):
    primary = tenant.connect()
    primary.execute("CREATE TABLE prepared (id int); CREATE TABLE nested (id int); CREATE TABLE interrupted (id int)")
    primary.execute("INSERT INTO interrupted VALUES (1)")
    replica = tenant.connect(replica=True)
    primary.execute("BEGIN; TRUNCATE prepared; SAVEPOINT point; TRUNCATE nested; PREPARE TRANSACTION 'pending'")
    tenant.connect().execute("BEGIN; TRUNCATE interrupted")
    primary.execute("CREATE TABLE marker ()")
    locked_tables = """SELECT coalesce(array_agg(relname::text ORDER BY relname), '{}') FROM pg_locks
        JOIN pg_class ON oid = relation WHERE mode = 'AccessExclusiveLock'"""
    carry_position(primary, replica)
    assert get_value(replica, locked_tables) == ["interrupted", "nested", "prepared"]

    tenant.crash_primary()
    primary = tenant.connect()
    carry_position(primary, replica)
    assert get_value(replica, locked_tables) == ["nested", "prepared"]
    assert get_value(replica, "SELECT count(*) FROM interrupted") == 1

    primary.execute("COMMIT PREPARED 'pending'")
    carry_position(primary, replica)
    assert get_value(replica, locked_tables) == []


def test_replica_follows_a_raised_max_connections(tenant):
    tenant.cluster.run("tenant", "set", tenant.name, "max_connections=400")
    tenant.cluster.swap(tenant.name)
    tenant.connect().execute("CREATE TABLE later AS SELECT 1 AS id")

    def read_from_replica():
        with contextlib.suppress(psycopg.OperationalError):
            return tenant.cluster.query("SELECT id FROM later", name=tenant.name, replica=True)

    assert wait_until(read_from_replica, "a replica with the new setting") == [(1,)]


def test_feedback_keeps_rows_for_a_replica_snapshot(tenant):
    primary = tenant.connect(admin=True)
    primary.execute("CREATE TABLE versions AS SELECT generate_series(1, 1000) AS id")
    replica = tenant.connect(replica=True, admin=True)
    replica.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM versions")
    primary.execute("DELETE FROM versions")

    def is_table_vacuumed():
        primary.execute("VACUUM versions")
        return get_value(primary, "SELECT pg_relation_size('versions')") == 0

    # Feedback is asynchronous: it is sent every 100 ms and relayed with the next heartbeat.
    primary.execute("SELECT pg_sleep(2)")
    assert not is_table_vacuumed()
    carry_position(primary, tenant.connect(replica=True))
    assert get_value(replica, "SELECT count(*) FROM versions") == 1000
    replica.execute("COMMIT")
    wait_until(is_table_vacuumed, "the release of the replica's xmin")


def test_replica_snapshot_survives_swaps_and_a_restart_of_all_keepers(cluster):
    tenant = Tenant(cluster, "reports")
    cluster.run("tenant", "set", tenant.name, "max_standby_streaming_delay=0")
    tenant.connect().execute("CREATE TABLE item WITH (vacuum_truncate = off) AS SELECT generate_series(1, 100) AS id")
    replica = tenant.connect(replica=True)
    replica.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*), pg_sleep(1) FROM item")
    tenant.connect().execute("DELETE FROM item")
    url, is_done = cluster.get_url(tenant.name), threading.Event()

    def vacuum_repeatedly():
        while not is_done.is_set():
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url, autocommit=True) as connection:
                while not is_done.is_set():
                    connection.execute("VACUUM item")

    with ThreadPoolExecutor(1) as executor:
        vacuuming = executor.submit(vacuum_repeatedly)
        try:
            for _ in range(3):
                cluster.swap(tenant.name)
                tenant.crash_primary()
            keeper_ids = [keeper["id"] for keeper in cluster.list_nodes("keeper")]
            for action in (cluster.stop_node, cluster.start_node, cluster.wait_until_up):
                for keeper_id in keeper_ids:
                    action(keeper_id)
            tenant.connect().execute("VACUUM item")
        finally:
            is_done.set()
        vacuuming.result()

    primary = tenant.connect()
    primary.execute("CREATE TABLE later ()")
    carry_position(primary, tenant.connect(replica=True))
    assert get_value(replica, "SELECT count(*) FROM item") == 100


def test_replica_with_paused_replay_is_replaced(tenant):
    tenant.cluster.run("tenant", "set", tenant.name, "baton.max_replay_lag=2s")
    replica = tenant.connect(replica=True, admin=True)
    replica.execute("SELECT pg_wal_replay_pause()")
    wait_until(lambda: get_value(replica, "SELECT pg_get_wal_replay_pause_state()") == "paused", "paused replay")
    paused_pids = {*tenant.get_replica_pids(), None}

    tenant.connect().execute("CREATE TABLE later AS SELECT 1 AS id")

    wait_until(lambda: set(tenant.get_replica_pids()) - paused_pids, "a new replica", timeout=30)
    assert get_value(tenant.connect(replica=True), "SELECT id FROM later") == 1


def test_branch_has_a_replica_and_replica_survives_each_keeper_stop(cluster):
    cluster.query("CREATE TABLE events AS SELECT 0 AS id")
    cluster.run("tenant", "branch", "main", "child", "--replicas=1")
    with cluster.connect("child", replica=True) as replica:
        for index, keeper in enumerate(cluster.list_nodes("keeper"), start=1):
            cluster.stop_node(keeper["id"])
            with cluster.connect("child") as primary:
                primary.execute("INSERT INTO events VALUES (%s)", [index])
                carry_position(primary, replica)
            assert get_value(replica, "SELECT count(*) FROM events") == index + 1
            cluster.start_node(keeper["id"])
            cluster.wait_until_up(keeper["id"])


def test_replica_whose_wal_was_deleted_is_restarted(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"controller.failover_timeout": "1h", "keeper.reader_retention": "0"})
    tenant = Tenant(cluster, "orders")
    cluster.query("CREATE TABLE item (id int, payload text)", name="orders")
    assert cluster.query("SELECT count(*) FROM item", name="orders", replica=True) == [(0,)]
    (replica,) = cluster.get_tenant("orders")["replicas"]
    frozen_processes = freeze_tree(cluster.get_node(replica["agent"])["pid"])
    try:
        cluster.query("INSERT INTO item SELECT i, repeat('x', 1000) FROM generate_series(1, 100000) i", name="orders")
        cluster.run("tenant", "flush", "orders")
        deleted_paths = list(cluster.directory.glob("data/blob-1/objects/*%2Fwal%2F*"))
        cluster.query("CHECKPOINT", name="orders", admin=True)
        for path in deleted_paths:
            path.unlink()
    finally:
        resume_processes(frozen_processes)
    wait_until(lambda: set(tenant.get_replica_pids()) - {replica["pid"], None}, "a new replica")
    assert "no longer exists" in cluster.read_tenant_log("orders")
    assert cluster.query("SELECT count(*) FROM item", name="orders", replica=True) == [(100000,)]

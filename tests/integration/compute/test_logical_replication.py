"""Slots and subscriptions across swaps, suspension, branches and the loss of every compute and page server."""

import contextlib
import select
import time

import psycopg
import pytest

from support.cluster import run_program
from support.computes import crash_primary
from support.page_store import MIB, SMALL_LAYER_OPTIONS, create_items, get_timeline, list_objects, update_items
from support.pgbench_tables import (
    compute_table_digests,
    count_history_rows,
    create_pgbench_tables,
    execute_on,
    run_pgbench_in_background,
)
from support.plain_postgres import run_plain_postgres
from support.storage import get_value, wipe_compute_and_pageservers
from support.waiting import wait_until

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')"
PLAIN_SETTINGS = {"wal_level": "logical", "wal_retrieve_retry_interval": "200ms", "max_prepared_transactions": 1}
LIST_SLOTS = "SELECT slot_name FROM pg_replication_slots"


@pytest.fixture
def plain_url():
    with run_plain_postgres("postgres", **PLAIN_SETTINGS) as url:
        yield url


def create_logical_tenant(cluster, name, *arguments, **settings):
    cluster.create_tenant(name, *arguments, settings={"wal_level": "logical", "shared_buffers": "32MB", **settings})
    return cluster.get_url(name, admin=True)


def subscribe(subscriber_url, publisher_url, options="streaming = off"):
    execute_on(publisher_url, "CREATE PUBLICATION feed FOR ALL TABLES")
    statement = f"CREATE SUBSCRIPTION feed CONNECTION '{publisher_url}' PUBLICATION feed WITH ({options})"
    execute_on(subscriber_url, statement)
    statement = "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    wait_until(lambda: not execute_on(subscriber_url, statement), "the initial copy")


def consume_changes(url):
    statement = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table%'"
    return [row[0] for row in execute_on(url, statement)]


def advance_restart_position(url):
    changes = []
    for _ in range(3):
        execute_on(url, "CHECKPOINT")
        changes += consume_changes(url)
    return changes


def test_contents_stay_equal_in_both_directions_while_the_primary_is_killed(cluster, plain_url):
    url = create_logical_tenant(cluster, "relay")
    with run_plain_postgres("postgres", **PLAIN_SETTINGS) as subscriber_url:
        create_pgbench_tables(plain_url)
        for empty_url in (url, subscriber_url):
            run_program("pgbench", "--initialize", "--init-steps=tp", empty_url)
        with run_pgbench_in_background(plain_url):
            subscribe(url, plain_url)
            subscribe(subscriber_url, url)
            for interrupt in (crash_primary, type(cluster).swap, wipe_compute_and_pageservers, crash_primary):
                execute_on(url, "CHECKPOINT")
                row_count = count_history_rows(subscriber_url)
                wait_until(lambda: count_history_rows(subscriber_url) > row_count + 100, "replicated transactions")
                interrupt(cluster, "relay")

        expected = compute_table_digests(plain_url)
        wait_until(lambda: compute_table_digests(subscriber_url) == expected, "equal contents", interval=0.5)
        assert compute_table_digests(url) == expected


def test_subscriber_gets_exactly_the_surviving_commits_of_pooled_sessions(shared_cluster, plain_url):
    url = create_logical_tenant(shared_cluster, "publisher")
    create_pgbench_tables(url)
    run_program("pgbench", "--initialize", "--init-steps=tp", plain_url)
    with run_pgbench_in_background(url):
        subscribe(plain_url, url)
        for _ in range(4):
            execute_on(url, "CHECKPOINT")
            row_count = count_history_rows(plain_url)
            wait_until(lambda: count_history_rows(plain_url) > row_count + 100, "replicated transactions")
            crash_primary(shared_cluster, "publisher")

    expected = compute_table_digests(url)
    wait_until(lambda: compute_table_digests(plain_url) == expected, "equal contents", interval=0.5)


def test_slot_resumes_from_its_snapshot_among_open_transactions(shared_cluster):
    url = create_logical_tenant(shared_cluster, "snapshot")
    execute_on(url, "CREATE TABLE parcel (id int)")
    execute_on(url, CREATE_SLOT)
    changes = []
    for index in range(3):
        execute_on(url, f"BEGIN; INSERT INTO parcel VALUES ({index}); PREPARE TRANSACTION '{index}'")
        if index > 0:
            execute_on(url, f"COMMIT PREPARED '{index - 1}'")
        changes += advance_restart_position(url)
    shared_cluster.swap("snapshot")
    execute_on(url, "COMMIT PREPARED '2'")

    assert changes + consume_changes(url) == [f"table public.parcel: INSERT: id[integer]:{i}" for i in range(3)]


def test_slot_decodes_with_old_catalog_rows_after_a_rewrite_and_a_crash(shared_cluster):
    url = create_logical_tenant(shared_cluster, "rewrite", "--replicas=1")
    execute_on(url, CREATE_SLOT)
    with shared_cluster.connect("rewrite", replica=True, autocommit=False) as reader:
        reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0.5)")
    execute_on(
        url,
        "CREATE TABLE parcel (id int PRIMARY KEY); INSERT INTO parcel VALUES (1);"
        "ALTER TABLE parcel RENAME id TO number; DELETE FROM parcel; DROP TABLE parcel",
    )
    execute_on(url, "VACUUM FULL pg_class, pg_attribute")
    crash_primary(shared_cluster, "rewrite")
    execute_on(url, "VACUUM pg_class, pg_attribute")

    end_lsn = execute_on(url, "SELECT pg_current_wal_lsn()")[0][0]
    result = run_program("pg_recvlogical", "-d", url, "-S", "feed", "--start", "-n", "-E", end_lsn, "-f", "-")
    assert [line for line in result.stdout.splitlines() if line.startswith("table")] == [
        "table public.parcel: INSERT: id[integer]:1",
        "table public.parcel: DELETE: number[integer]:1",
    ]


def test_branch_has_no_slot_and_runs_no_subscription(shared_cluster, plain_url):
    url = create_logical_tenant(shared_cluster, "trunk", "--suspend-after=1s")
    for server_url in (url, plain_url):
        execute_on(server_url, "CREATE TABLE parcel (id int)")
    subscribe(url, plain_url, "two_phase = on")
    execute_on(url, CREATE_SLOT)
    wait_until(lambda: execute_on(url, "SELECT subtwophasestate FROM pg_subscription") == [("e",)], "two-phase mode")
    execute_on(plain_url, "BEGIN; INSERT INTO parcel VALUES (1); PREPARE TRANSACTION 'first'")
    wait_until(lambda: execute_on(url, "TABLE pg_prepared_xacts"), "the prepared transaction")
    crash_primary(shared_cluster, "trunk")
    execute_on(plain_url, "COMMIT PREPARED 'first'")
    wait_until(lambda: execute_on(url, "TABLE parcel"), "the commit")
    crash_primary(shared_cluster, "trunk")
    term = shared_cluster.get_tenant("trunk")["term"]

    shared_cluster.run("tenant", "branch", "trunk", "child")
    child_url = shared_cluster.get_url("child", admin=True)
    assert execute_on(child_url, LIST_SLOTS) == []
    assert execute_on(child_url, "SELECT subenabled, subslotname FROM pg_subscription") == [(False, None)]
    execute_on(child_url, "DROP SUBSCRIPTION feed")
    execute_on(child_url, CREATE_SLOT)
    execute_on(child_url, "INSERT INTO parcel VALUES (3)")
    crash_primary(shared_cluster, "child")
    assert consume_changes(child_url) == ["table public.parcel: INSERT: id[integer]:3"]

    time.sleep(5)  # A tenant without a subscription would be suspended.
    execute_on(plain_url, "INSERT INTO parcel VALUES (2)")
    wait_until(lambda: execute_on(url, "TABLE parcel") == [(1,), (2,)], "the second row")
    assert shared_cluster.get_tenant("trunk")["term"] == term


def test_slot_survives_suspension_but_not_a_drop_or_a_lower_wal_level(shared_cluster):
    url = create_logical_tenant(shared_cluster, "idle", "--suspend-after=1s")
    execute_on(url, CREATE_SLOT)
    run_program("pg_recvlogical", "-d", url, "-S", "dropped", "--create-slot")
    run_program("pg_recvlogical", "-d", url, "-S", "dropped", "--drop-slot")
    execute_on(url, "SELECT pg_create_logical_replication_slot('temporary', 'test_decoding', true)")
    wait_until(lambda: execute_on(url, LIST_SLOTS) == [("feed",)], "the end of the temporary slot")
    execute_on(url, "CREATE TABLE parcel AS SELECT 1 AS id")
    consume_changes(url)
    execute_on(url, "INSERT INTO parcel VALUES (2)")
    wait_until(lambda: shared_cluster.get_tenant("idle")["primary"] is None, "the suspension")

    assert execute_on(url, LIST_SLOTS) == [("feed",)]
    assert consume_changes(url) == ["table public.parcel: INSERT: id[integer]:2"]
    for level in ("replica", "logical"):
        shared_cluster.run("tenant", "set", "idle", f"wal_level={level}", "--replicas=1")
        execute_on(url, "INSERT INTO parcel VALUES (3)")
    assert execute_on(url, LIST_SLOTS) == []
    assert shared_cluster.query("SELECT count(*) FROM parcel", name="idle", admin=True, replica=True) == [(4,)]


def test_slot_retains_wal_in_object_storage_up_to_its_limit(new_cluster):
    new_cluster.start(node_options=SMALL_LAYER_OPTIONS)
    url = create_logical_tenant(new_cluster, "shop", "--retention=1s")
    create_items(new_cluster, "shop", 4000)
    execute_on(url, CREATE_SLOT)
    restart_lsn = execute_on(url, "SELECT restart_lsn - '0/0' FROM pg_replication_slots")[0][0]
    prefix = f"{get_timeline(new_cluster, 'shop')}/wal/"

    def write_history():
        for _ in range(16):
            update_items(new_cluster, "shop")
            execute_on(url, "VACUUM item")
            new_cluster.run("tenant", "flush", "shop")

    def has_wal_of_slot():
        return any(int(key.split(prefix)[1].split("-")[0], 16) < restart_lsn + 8 * MIB for key in list_wal_objects())

    def list_wal_objects():
        return list_objects(new_cluster, prefix)

    write_history()
    time.sleep(3)  # The history expires.
    wipe_compute_and_pageservers(new_cluster, "shop")
    statement = "SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL) WHERE data LIKE 'table%'"
    assert execute_on(url, statement) == [(16 * 4000,)]
    assert has_wal_of_slot()

    new_cluster.run("tenant", "set", "shop", "max_slot_wal_keep_size=16MB")
    execute_on(url, "CHECKPOINT")
    crash_primary(new_cluster, "shop")
    assert execute_on(url, "SELECT wal_status FROM pg_replication_slots") == [("lost",)]
    write_history()
    execute_on(url, "CHECKPOINT")
    wait_until(lambda: not has_wal_of_slot(), "the deletion of the slot's WAL")


def test_recent_slot_continues_after_a_swap_while_object_storage_is_down(cluster):
    url = create_logical_tenant(cluster, "shop")
    execute_on(url, CREATE_SLOT)
    execute_on(url, "CREATE TABLE parcel AS SELECT 1 AS id")
    for _ in range(2):
        execute_on(url, "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 1000000))")
        cluster.run("tenant", "flush", "shop")
        time.sleep(3)  # The keepers trim what no reader needs.
    cluster.run("blob", "fault", "--outage")
    crash_primary(cluster, "shop")

    assert consume_changes(f"{url}?options=--statement_timeout%3D10s") == ["table public.parcel: INSERT: id[integer]:1"]


def test_replication_connection_needs_the_password_and_the_attribute(shared_cluster):
    url = create_logical_tenant(shared_cluster, "guarded")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(url, replication="database", password="wrong")
    with pytest.raises(psycopg.OperationalError, match="permission denied to start WAL sender"):
        shared_cluster.connect("guarded", replication="database")
    with psycopg.connect(url, replication="database", autocommit=True) as connection:
        assert get_value(connection, "IDENTIFY_SYSTEM")
        for command in ("BASE_BACKUP", "CREATE_REPLICATION_SLOT copy PHYSICAL", "START_REPLICATION 0/0"):
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="physical replication"):
                connection.execute(command)


def test_slot_sends_no_commit_before_a_quorum_has_it(cluster, plain_url):
    url = create_logical_tenant(cluster, "publisher")
    for server_url in (url, plain_url):
        execute_on(server_url, "CREATE TABLE parcel (id int)")
    subscribe(plain_url, url)
    with contextlib.closing(psycopg.connect(url, autocommit=True)) as writer:
        writer.execute("INSERT INTO parcel VALUES (1)")
        wait_until(lambda: execute_on(plain_url, "TABLE parcel"), "the first row")
        for node_id in ("keeper-1", "keeper-2"):
            cluster.kill_node(node_id)
        writer.pgconn.send_query(b"INSERT INTO parcel VALUES (2)")
        time.sleep(1)
        assert execute_on(plain_url, "TABLE parcel") == [(1,)]
        cluster.start_node("keeper-1")
        wait_until(lambda: execute_on(plain_url, "TABLE parcel") == [(1,), (2,)], "the second row")


def test_query_on_replication_connection_waits_for_a_quorum(cluster):
    url = create_logical_tenant(cluster, "publisher")
    with contextlib.closing(psycopg.connect(url, autocommit=True, replication="database")) as connection:
        for node_id in ("keeper-1", "keeper-2"):
            cluster.kill_node(node_id)
        connection.pgconn.send_query(b"SELECT 7")
        assert not select.select([connection.fileno()], [], [], 1)[0]
        cluster.start_node("keeper-1")
        assert connection.pgconn.get_result().get_value(0, 0) == b"7"


def test_identify_system_reports_a_position_after_each_acknowledged_commit(shared_cluster):
    url = create_logical_tenant(shared_cluster, "identified")
    with (
        psycopg.connect(url, autocommit=True) as writer,
        psycopg.connect(url, autocommit=True, replication="database") as consumer,
    ):
        writer.execute("CREATE TABLE parcel (id int)")
        row_lsns, reported_lsns = [], []
        deadline = time.monotonic() + 10
        while len(row_lsns) < 5000 and time.monotonic() < deadline:
            row_lsns.append(get_value(writer, "INSERT INTO parcel VALUES (1) RETURNING pg_current_wal_insert_lsn()"))
            reported_lsns.append(consumer.pgconn.exec_(b"IDENTIFY_SYSTEM").get_value(0, 2).decode())

        query = "SELECT * FROM unnest(%s::pg_lsn[], %s::pg_lsn[]) AS lsn(written, reported) WHERE reported <= written"
        assert writer.execute(query, (row_lsns, reported_lsns)).fetchall() == []

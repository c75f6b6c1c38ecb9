"""What each kind of session sees when its compute is replaced."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.pq import ExecStatus, TransactionStatus

from faults.network import run_command
from support import wire
from support.computes import pin_backend
from support.libpq_requests import has_result, read_error, read_idle_error, read_result, send_query
from support.links import connect_through
from support.namespaces import needs_namespaces, run_in_namespaces
from support.processes import find_processes, freeze_tree, kill_tree, resume_processes, send_signal
from support.waiting import wait_until


def find_compute_processes(cluster, title):
    return find_processes(cluster.wait_for_primary()["primary"]["pid"], title)


FAULTS = {
    "swap": lambda cluster: cluster.swap(),
    "kill": lambda cluster: cluster.kill_primary(),
    "freeze": lambda cluster: freeze_tree(cluster.wait_for_primary()["primary"]["pid"]),
    "process-crash": lambda cluster: os.kill(find_compute_processes(cluster, "checkpointer")[0].pid, signal.SIGKILL),
}


def start_sleep_in_this_term(cluster, connection, template):
    """Sends template, in which {sleep} is an expression that blocks only on the current primary."""
    term = cluster.wait_for_primary()["term"]
    send_query(connection, template.format(sleep=f"pg_sleep((baton.get_term() = {term})::int * 600)"))
    wait_for_event(cluster, connection, "PgSleep")


def wait_for_event(cluster, connection, wait_event):
    statement = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = %s"
    wait_until(lambda: cluster.query(statement, (connection.info.backend_pid, wait_event)), f"the wait {wait_event}")


def read_only_result(connection):
    result = read_result(connection)
    assert result.status != ExecStatus.FATAL_ERROR, result.error_message
    assert read_result(connection) is None
    return result


@pytest.fixture
def item_cluster(shared_cluster):
    shared_cluster.query("DROP TABLE IF EXISTS item; CREATE TABLE item (name text, id serial)")
    return shared_cluster


@pytest.mark.parametrize("fault", FAULTS)
def test_each_kind_of_session_gets_its_documented_result(item_cluster, fault):
    cluster = item_cluster
    idle, writing, starting, continuing, committing, rolling_back, partial, pinned = (
        cluster.connect() for _ in range(8)
    )
    idle.execute("SET work_mem = '7MB'; PREPARE get_state AS SELECT current_setting('work_mem'), lastval()")
    [(last_id,)] = idle.execute("INSERT INTO item VALUES ('idle') RETURNING id").fetchall()
    pinned.execute("SELECT pg_advisory_lock(1)")
    for connection in (continuing, committing, rolling_back):
        connection.execute("BEGIN; SAVEPOINT start; INSERT INTO item VALUES ('lost')")
    starting.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    start_sleep_in_this_term(cluster, starting, "INSERT INTO item SELECT 'starting' FROM {sleep}")
    start_sleep_in_this_term(cluster, writing, "INSERT INTO item SELECT 'writing' FROM {sleep}")
    start_sleep_in_this_term(cluster, partial, "BEGIN; INSERT INTO item VALUES ('partial'); COMMIT; SELECT {sleep}")

    FAULTS[fault](cluster)

    assert read_only_result(writing).command_status == b"INSERT 0 1"
    assert read_only_result(starting).command_status == b"INSERT 0 1"
    assert starting.execute("SHOW transaction_isolation").fetchall() == [("serializable",)]
    starting.execute("COMMIT")
    assert idle.execute("EXECUTE get_state").fetchall() == [("7MB", last_id)]
    assert read_error(partial)[0] == "08007"
    assert read_idle_error(pinned)[0] == "57P01"

    for statement, error_type in [
        ("INSERT INTO item VALUES ('lost')", psycopg.errors.SerializationFailure),
        ("ROLLBACK TO start", psycopg.errors.SerializationFailure),
        ("INSERT INTO item VALUES ('lost')", psycopg.errors.InFailedSqlTransaction),
    ]:
        with pytest.raises(error_type):
            continuing.execute(statement)
    continuing.execute("ROLLBACK")
    with pytest.raises(psycopg.errors.SerializationFailure):
        committing.execute("COMMIT")
    rolling_back.execute("ROLLBACK")
    for connection in (continuing, committing, rolling_back):
        assert connection.info.transaction_status == TransactionStatus.IDLE
        rows = connection.execute("SELECT name FROM item ORDER BY name").fetchall()
        assert rows == [("idle",), ("partial",), ("starting",), ("writing",)]


def test_no_session_continues_without_state_that_a_crash_destroyed(shared_cluster):
    statements = [
        "CREATE TEMPORARY TABLE scratch (id int)",
        "SELECT pg_advisory_lock(2)",
        "DECLARE held CURSOR WITH HOLD FOR SELECT 1",
        "LISTEN scans",
    ]
    connections = {statement: shared_cluster.connect().execute(statement).connection for statement in statements}
    shared_cluster.kill_primary()
    for statement, connection in connections.items():
        assert read_idle_error(connection)[0] == "57P01", statement


def test_commits_whose_replies_died_with_the_compute_are_acknowledged_from_the_log(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("depot", "--replicas", 1)
    blocker, autocommit, committing, pinning = (cluster.connect("depot") for _ in range(4))
    blocker.execute(
        """CREATE TABLE item (name text, id serial);
           CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN PERFORM pg_advisory_xact_lock(0); RETURN NULL; END';
           CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON item INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION delay_commit()"""
    )
    tenant, blocker_pid = cluster.wait_for_primary("depot"), pin_backend(cluster, blocker, "depot")
    replica = cluster.connect("depot", replica=True)
    committing.execute("BEGIN; SET work_mem = '9MB'; INSERT INTO item VALUES ('committing')")
    pinning.execute("BEGIN; CREATE TEMPORARY TABLE scratch (id int); INSERT INTO item VALUES ('pinning')")
    send_query(autocommit, "INSERT INTO item VALUES ('autocommit') RETURNING baton.get_term(), id")
    flushing = wire.connect_to_proxy(cluster)
    wire.log_in(flushing, cluster.get_url("depot"))
    parse = (b"P", b"add\0INSERT INTO item VALUES ('flushing')\0\0\0")
    execution = [(b"B", b"\0add\0" + bytes(6)), (b"E", bytes(5)), (b"H", b""), (b"S", b"")]
    flushing.sendall(b"".join(wire.encode_message(*message) for message in [parse, *execution]))
    for connection in (committing, pinning):
        send_query(connection, "COMMIT")
    statement = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: blocker.execute(statement).fetchone() == (4,), "each commit to wait for the blocker's lock")
    send_signal(find_processes(tenant["primary"]["pid"], "gateway"), signal.SIGSTOP)
    os.kill(blocker_pid, signal.SIGTERM)
    wait_until(lambda: replica.execute("SELECT count(*) FROM item").fetchone() == (4,), "each commit to be durable")
    kill_tree(tenant["primary"]["pid"])

    result = read_only_result(autocommit)
    assert int(result.get_value(0, 0)) == tenant["term"]
    assert autocommit.execute("SELECT lastval()").fetchall() == [(int(result.get_value(0, 1)),)]
    assert read_only_result(committing).command_status == b"COMMIT"
    assert committing.execute("SHOW work_mem").fetchall() == [("9MB",)]
    assert read_only_result(pinning).command_status == b"COMMIT"
    with pytest.raises(psycopg.OperationalError):
        pinning.execute("SELECT 1")
    flushing.sendall(wire.encode_message(b"D", b"Sadd\0") + wire.encode_message(b"S", b""))
    assert b"".join(wire.read_message(flushing)[0] for _ in range(6)) == b"12CZtn"
    names = [name for (name,) in cluster.query("SELECT name FROM item ORDER BY name", name="depot")]
    assert names == ["autocommit", "committing", "flushing", "pinning"]


def test_write_is_applied_once_although_the_proxy_is_frozen_through_two_crashes(item_cluster):
    cluster = item_cluster
    connection = cluster.connect()
    start_sleep_in_this_term(cluster, connection, "INSERT INTO item SELECT 'once' FROM {sleep}")
    frozen_proxy = freeze_tree(cluster.get_node("proxy-1")["pid"])
    for _ in range(2):
        term = cluster.wait_for_primary()["term"]
        cluster.kill_primary()
        cluster.wait_for_primary(above_term=term)
    resume_processes(frozen_proxy)
    assert read_only_result(connection).command_status == b"INSERT 0 1"
    assert cluster.query("SELECT name FROM item") == [("once",)]


def test_role_that_was_barred_or_replaced_gets_no_new_backend(shared_cluster):
    cluster, connections = shared_cluster, {}
    for role in ("barred", "dropped", "recreated", "renewed"):
        cluster.query(f"CREATE ROLE {role} LOGIN PASSWORD 'secret'")
        connections[role] = cluster.connect(user=role, password="secret")
    cluster.query("ALTER ROLE barred NOLOGIN; DROP ROLE dropped, recreated; CREATE ROLE recreated LOGIN")
    cluster.query("ALTER ROLE renewed PASSWORD 'other'")
    cluster.swap()

    assert connections.pop("renewed").execute("SELECT current_user").fetchall() == [("renewed",)]
    for role, connection in connections.items():
        send_query(connection, "SELECT 1")
        assert read_error(connection)[0] == "28000", role


def test_idle_session_can_be_terminated_after_a_swap(shared_cluster):
    cluster, connection = shared_cluster, shared_cluster.connect(application_name="unused")
    cluster.kill_primary()
    statement = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'unused'"
    wait_until(lambda: cluster.query(statement), "the session to appear on the successor", timeout=5)
    assert read_idle_error(connection)[0] == "57P01"


def test_listener_loses_no_notification_in_planned_swaps(shared_cluster):
    cluster, payloads = shared_cluster, []
    with cluster.connect() as listener, cluster.connect() as sender, ThreadPoolExecutor(1) as executor:
        listener.add_notify_handler(lambda notification: payloads.append(int(notification.payload)))
        listener.execute("LISTEN scans")
        swaps, sent_count = executor.submit(lambda: [cluster.swap() for _ in range(3)]), 0
        while not swaps.done():
            sender.execute("SELECT pg_notify('scans', %s)", (str(sent_count),))
            sent_count += 1
        swaps.result()
        wait_until(lambda: listener.execute("SELECT 1") and len(payloads) >= sent_count, "every notification")
    assert payloads == list(range(sent_count))


@needs_namespaces
def test_sessions_outlive_broken_link_to_live_compute():
    with run_in_namespaces() as cluster, contextlib.ExitStack() as stack:
        cluster.create_tenant("main")
        blocker = stack.enter_context(connect_through(cluster, "proxy-2", "main"))
        blocker.execute("CREATE TABLE item (name text); CREATE SEQUENCE attempt; SELECT pg_advisory_lock(1)")
        tenant = cluster.wait_for_primary()
        proxy_host, agent_host = cluster.hosts["proxy-1"], cluster.hosts[tenant["primary"]["agent"]]
        committed, interrupted, in_transaction = (
            stack.enter_context(connect_through(cluster, "proxy-1", "main")) for _ in range(3)
        )
        in_transaction.execute("BEGIN; INSERT INTO item VALUES ('lost')")
        send_query(interrupted, "INSERT INTO item SELECT 'interrupted' FROM pg_sleep(600 * (2 - nextval('attempt')))")
        wait_for_event(cluster, interrupted, "PgSleep")
        send_query(committed, "INSERT INTO item SELECT 'committed' FROM pg_advisory_xact_lock(1)")
        wait_for_event(cluster, committed, "advisory")

        cluster.network.drop_packets("replies", [([tenant["primary"]["agent"]], ["proxy-1"])])
        blocker.execute("SELECT pg_advisory_unlock(1)")
        wait_until(lambda: blocker.execute("TABLE item").fetchall(), "the commit")
        assert not has_result(committed, timeout=0.5)
        rule = f"ip saddr {proxy_host} ip daddr {agent_host} meta l4proto tcp counter reject with tcp reset"
        chain = f"chain links {{ type filter hook forward priority 0; {rule}; }}"
        run_command("nft", "-f", "-", script=f"table ip resets {{\n{chain}\n}}\n")
        send_query(in_transaction, "COMMIT")
        wait_until(lambda: "the link to the compute of tenant main" in cluster.read_log("proxy-1"), "the link to end")
        for table in ("resets", "replies"):
            assert cluster.network.restore_packets(table) > 0

        for connection in (committed, interrupted):
            assert read_only_result(connection).command_status == b"INSERT 0 1"
        assert read_error(in_transaction)[0] == "40001"
        rows = committed.execute("SELECT name, baton.get_term() FROM item ORDER BY name").fetchall()
        assert rows == [("committed", tenant["term"]), ("interrupted", tenant["term"])]

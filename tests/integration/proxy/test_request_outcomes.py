"""The reply to an interrupted request states what the request has committed."""

import os
import signal
import time

import pytest
from psycopg.conninfo import conninfo_to_dict
from psycopg.pq import ExecStatus

from support.computes import crash_primary, pin_backend, wait_for_event
from support.libpq_requests import read_error, read_idle_error, read_result, send_query
from support.namespaces import needs_namespaces, run_in_namespaces
from support.processes import find_processes, kill_tree, send_signal
from support.storage import get_value
from support.waiting import wait_until

# Each commit of an inserted row waits for the advisory lock 0.
CREATE_ITEM_TABLE = """
DROP TABLE IF EXISTS item;
CREATE TABLE item (id int);
CREATE OR REPLACE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(0); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON item INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION delay_commit()"""


@pytest.fixture
def observer(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute(CREATE_ITEM_TABLE)
        yield connection


def start_blocked_commit(cluster, observer):
    """Returns a session that has a temporary table, and whose COMMIT waits for the advisory lock 0."""
    connection = cluster.connect()
    connection.execute("CREATE TEMPORARY TABLE staging (id int)")
    connection.execute("BEGIN; INSERT INTO item VALUES (1)")
    send_query(connection, "COMMIT")
    wait_for_event(observer, connection, "advisory")
    return connection


def test_cleanup_of_temporary_tables_does_not_acknowledge_an_aborted_commit(shared_cluster, observer):
    acknowledged_count = 0
    for _ in range(6):
        blocker = shared_cluster.connect().execute("SELECT pg_advisory_lock(0)").connection
        connections = [start_blocked_commit(shared_cluster, observer) for _ in range(8)]
        os.kill(shared_cluster.wait_for_primary()["primary"]["pid"], signal.SIGKILL)
        # The blocker's exit can let a transaction commit.
        acknowledged_count += sum(read_result(connection).command_status == b"COMMIT" for connection in connections)
        assert get_value(observer, "SELECT count(*) FROM item") == acknowledged_count
        blocker.close()


def test_cleanup_of_temporary_tables_is_no_effect_of_a_terminated_request(shared_cluster, observer):
    connection = shared_cluster.connect().execute("CREATE TEMPORARY TABLE staging (id int)").connection
    send_query(connection, "SELECT pg_sleep(600)")
    wait_for_event(observer, connection, "PgSleep")
    observer.execute("SELECT pg_terminate_backend(%s)", (connection.info.backend_pid,))
    assert read_error(connection)[0] == "57P01"


def test_fatal_error_with_long_context_reports_partial_commit(shared_cluster, observer):
    connection = shared_cluster.connect()
    send_query(
        connection,
        """DO $$ BEGIN
             INSERT INTO item VALUES (1);
             COMMIT;
             EXECUTE format('SELECT pg_sleep(600), %L', repeat('é', 40000));
           END $$""",
    )
    wait_for_event(observer, connection, "PgSleep")
    observer.execute("SELECT pg_terminate_backend(%s)", (connection.info.backend_pid,))
    result = read_result(connection)
    assert result.error_field(ord("C")) == b"08007"
    assert "SELECT pg_sleep(600), 'éé" in result.error_field(ord("W")).decode()
    assert get_value(observer, "SELECT count(*) FROM item") == 1


@pytest.mark.parametrize(
    "name, last_statements, final_request",
    [
        ("remote_plain", "SELECT 1", "COMMIT"),
        ("remote_nested", "SAVEPOINT attempt; SELECT 1 / 0", "ROLLBACK TO attempt; COMMIT"),
    ],
)
def test_remote_commit_has_unknown_outcome(shared_cluster, name, last_statements, final_request):
    cluster = shared_cluster
    cluster.create_tenant(name)
    remote = cluster.connect(name).execute(CREATE_ITEM_TABLE).connection
    remote.execute("SELECT pg_advisory_lock(0)")
    password = conninfo_to_dict(cluster.get_url(name))["password"]
    connection = cluster.connect(admin=True)
    connection.execute(
        f"""CREATE EXTENSION IF NOT EXISTS postgres_fdw;
            CREATE SERVER {name} FOREIGN DATA WRAPPER postgres_fdw
              OPTIONS (host '{cluster.host}', port '{cluster.base_port}', dbname '{name}');
            CREATE USER MAPPING FOR CURRENT_USER SERVER {name} OPTIONS (user 'app', password '{password}');
            CREATE FOREIGN TABLE {name} (id int) SERVER {name} OPTIONS (table_name 'item')"""
    )
    connection.pgconn.exec_(f"BEGIN; INSERT INTO {name} VALUES (1); {last_statements}".encode())
    for index in range(5):  # The proxy then knows a position beyond all WAL of the idle transaction.
        cluster.query(f"CREATE TABLE {name}_{index} ()")
    send_query(connection, final_request)
    wait_until(lambda: get_value(remote, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "the remote commit")
    crash_primary(cluster)
    remote.execute("SELECT pg_advisory_unlock(0)")
    wait_until(lambda: get_value(remote, "SELECT count(*) FROM item"), "the remote row")
    assert read_error(connection)[0] == "08007"


def test_outside_effect_of_a_lost_replica_has_unknown_outcome(shared_cluster, observer):
    cluster = shared_cluster
    cluster.create_tenant("reports", "--replicas", 1)
    cluster.query("CREATE EXTENSION dblink", name="reports", admin=True)
    writing, reading = (cluster.connect("reports", admin=True, replica=True) for _ in range(2))
    write = f"SELECT dblink_exec('{cluster.get_url()}', 'INSERT INTO item VALUES (1)')"
    reading.execute(f"BEGIN; {write}")
    send_query(reading, "SELECT pg_sleep(600)")
    writing.execute("BEGIN; SELECT 1")
    send_query(writing, f"{write}; SELECT pg_sleep(600)")
    wait_until(lambda: get_value(observer, "SELECT count(*) FROM item") == 2, "the remote rows")
    kill_tree(cluster.get_tenant("reports")["replicas"][0]["pid"])
    assert read_error(writing)[0] == "08007"
    # Its outstanding request had no such effect. The new replica may take longer than the proxy waits.
    assert read_error(reading)[0] in ("40001", "57P03")


@pytest.mark.parametrize("is_replica", [False, True])
def test_outside_effect_of_an_answered_parse_message_is_not_repeated(shared_cluster, observer, is_replica):
    cluster, name = shared_cluster, "parsing-replica" if is_replica else "parsing-primary"
    cluster.create_tenant(name, "--replicas", int(is_replica))
    write = f"dblink_exec('{cluster.get_url()}', 'INSERT INTO item VALUES (1)')"
    schema = f"CREATE EXTENSION dblink; CREATE DOMAIN code AS text CHECK ({write} IS NOT NULL)"
    cluster.query(schema, name=name, admin=True)
    ongoing, finished = (cluster.connect(name, admin=True, replica=is_replica) for _ in range(2))
    for connection in (ongoing, finished):
        wait_until(lambda: get_value(connection, "SELECT to_regtype('code')::text"), "the domain")
        connection.execute("BEGIN")
        # The analysis of an array's literal checks the domain of its elements.
        assert connection.pgconn.prepare(b"codes", b"SELECT '{a}'::code[]").status == ExecStatus.COMMAND_OK
    finished.execute("DEALLOCATE codes; COMMIT")
    assert get_value(observer, "SELECT count(*) FROM item") == 2

    if is_replica:
        kill_tree(cluster.get_tenant(name)["replicas"][0]["pid"])
    else:
        crash_primary(cluster, name)

    assert read_idle_error(ongoing)[0] == "57P01"
    assert is_replica or get_value(finished, "SELECT 1") == 1
    assert get_value(observer, "SELECT count(*) FROM item") == 2


def test_parse_message_after_the_use_of_a_foreign_table_keeps_the_session_portable(shared_cluster):
    schema = """CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
        CREATE FOREIGN TABLE empty (line text) SERVER files OPTIONS (filename '/dev/null')"""
    shared_cluster.create_tenant("foreign")
    connection = shared_cluster.connect("foreign", admin=True)
    connection.execute(schema)
    connection.execute("BEGIN; TABLE empty")
    connection.execute("SELECT %s", [1])

    crash_primary(shared_cluster, "foreign")

    send_query(connection, "SELECT 1")
    assert read_error(connection)[0] == "40001" and read_result(connection) is None
    connection.execute("ROLLBACK")


def test_logged_reply_reports_changed_parameters(shared_cluster):
    shared_cluster.create_tenant("depot", "--replicas", 1)
    blocker, setting, resetting = (shared_cluster.connect("depot", client_encoding="UTF8") for _ in range(3))
    blocker.execute(CREATE_ITEM_TABLE)
    postmaster_pid, blocker_pid = shared_cluster.wait_for_primary("depot")["primary"]["pid"], pin_backend(
        shared_cluster, blocker, "depot"
    )
    blocker.execute("SELECT pg_advisory_lock(0)")
    replica = shared_cluster.connect("depot", replica=True)
    resetting.execute("BEGIN; SET LOCAL client_encoding = LATIN1; INSERT INTO item VALUES (1)")
    send_query(resetting, "COMMIT")
    send_query(setting, "SET client_encoding = LATIN1; INSERT INTO item VALUES (2)")
    for connection in (setting, resetting):
        wait_for_event(blocker, connection, "advisory")
    send_signal(find_processes(postmaster_pid, "gateway"), signal.SIGSTOP)
    os.kill(blocker_pid, signal.SIGTERM)
    wait_until(lambda: get_value(replica, "SELECT count(*) FROM item") == 2, "both commits to be durable")
    kill_tree(postmaster_pid)
    for connection, expected_encoding in [(setting, "LATIN1"), (resetting, "UTF8")]:
        while result := read_result(connection):
            assert result.command_status
        assert connection.info.parameter_status("client_encoding") == expected_encoding


@needs_namespaces
def test_logged_reply_without_a_reachable_successor_ends_at_the_wait_limit():
    with run_in_namespaces(proxy=1) as cluster:
        cluster.create_tenant("main")
        connection = cluster.connect()
        connection.execute("CREATE TABLE item (id int)")
        cluster.network.drop_packets("replies", [(cluster.list_node_ids("agent"), ["proxy-1"])])
        start_time = time.monotonic()
        send_query(connection, "INSERT INTO item VALUES (1)")
        time.sleep(4)  # The part of the wait limit that passes before the outcome is known.
        cluster.kill_primary()

        assert read_result(connection).command_status == b"INSERT 0 1"
        read_result(connection)
        assert time.monotonic() - start_time < 12

"""PostgreSQL's login checks and its commands on databases apply to sessions, not to pooled backends."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import run_program
from support.libpq_requests import read_result, send_query
from support.postgres_suites import get_conninfo
from support.storage import get_value
from support.waiting import wait_until


@pytest.fixture
def admin(shared_cluster):
    with shared_cluster.connect(admin=True) as connection:
        yield connection


@pytest.fixture
def connect(shared_cluster, admin):
    admin.execute("CREATE ROLE courier LOGIN PASSWORD 'secret'")
    admin.execute("CREATE DATABASE depot")
    conninfo = get_conninfo(shared_cluster, "main", "depot")
    yield lambda: psycopg.connect(conninfo, user="courier", password="secret", autocommit=True)
    admin.execute("DROP DATABASE IF EXISTS depot WITH (FORCE)")
    admin.execute("DROP ROLE IF EXISTS courier, renamed")


@pytest.mark.parametrize(
    "statement, message",
    [
        ("ALTER ROLE courier NOLOGIN", "is not permitted to log in"),
        ("ALTER ROLE courier VALID UNTIL '2000-01-01'", "password authentication failed"),
        ("ALTER ROLE courier RENAME TO renamed; CREATE ROLE courier SUPERUSER", "password authentication failed"),
        ("ALTER ROLE courier CONNECTION LIMIT 6", "too many connections for role"),
        ("ALTER DATABASE depot CONNECTION LIMIT 6", "too many connections for database"),
        ("ALTER DATABASE depot ALLOW_CONNECTIONS false", "is not currently accepting connections"),
        ("REVOKE CONNECT ON DATABASE depot FROM public", "permission denied for database"),
    ],
)
def test_new_session_is_refused_while_open_sessions_get_new_backends(admin, connect, statement, message):
    connections = [connect() for _ in range(6)]
    role = get_value(admin, "SELECT 'courier'::regrole::oid")
    admin.execute(statement)

    with pytest.raises(psycopg.OperationalError, match=message):
        connect()
    for connection in connections:
        connection.execute("BEGIN")
        assert get_value(connection, "SELECT session_user::regrole::oid") == role


def test_login_does_not_use_the_previous_sessions_settings(shared_cluster, connect):
    conninfo = make_conninfo(get_conninfo(shared_cluster, "main", "depot"), user="courier", password="secret")
    with connect() as previous:
        for _ in range(5):
            previous.execute("SET client_min_messages = debug5")
            # psql prints the notices of its login.
            assert "DEBUG" not in run_program("psql", "-X", "-c", "SELECT", conninfo).stderr


def test_system_user_names_the_authenticated_role(connect):
    assert get_value(connect(), "SELECT system_user") == "scram-sha-256:courier"


def test_idle_session_keeps_its_database_in_use(admin, connect):
    connection = connect()

    with pytest.raises(psycopg.errors.ObjectInUse, match="There is 1 other session"):
        admin.execute("DROP DATABASE depot")
    assert get_value(connection, "SELECT 1") == 1

    admin.execute("DROP DATABASE depot WITH (FORCE)")
    with pytest.raises(psycopg.OperationalError):
        connection.execute("SELECT 1")


def test_unused_backends_do_not_keep_a_database_in_use(admin, connect):
    connect().close()

    admin.execute("DROP DATABASE depot")
    admin.execute("CREATE DATABASE depot")

    assert get_value(connect(), "SELECT current_database()") == "depot"


def test_login_that_waits_for_a_copy_of_its_database_succeeds(shared_cluster, admin, connect):
    is_locked = "SELECT count(*) > 0 FROM pg_locks WHERE classid = 'pg_database'::regclass AND mode = 'ShareLock'"
    with shared_cluster.connect(admin=True) as copier, ThreadPoolExecutor(1) as executor:
        last_session = connect()
        send_query(copier, "CREATE DATABASE depot_copy TEMPLATE depot")
        wait_until(lambda: get_value(admin, is_locked), "the lock of the copy")
        login = executor.submit(connect)
        # No view shows the waiting login.
        with pytest.raises(TimeoutError):
            login.result(timeout=0.5)
        last_session.close()

        assert read_result(copier).command_status == b"CREATE DATABASE"
        assert read_result(copier) is None
        with login.result() as connection:
            assert get_value(connection, "SELECT current_database()") == "depot"
    admin.execute("DROP DATABASE depot_copy")

"""State that cannot move keeps a session on its backend, and a session that loses it is disconnected."""

import concurrent.futures
import contextlib

import pytest

from support.computes import crash_primary
from support.protocol_client import ProtocolClient, encode_query
from support.waiting import wait_until

# The statements that create and end each pin.
PINS = [
    ("CREATE TEMP TABLE scratch AS SELECT 1", "DROP TABLE scratch"),
    ("CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1", "DISCARD TEMP"),
    ("SELECT pg_advisory_lock_shared(1)", "SELECT pg_advisory_unlock_shared(1)"),
    ("BEGIN; SELECT pg_advisory_lock_shared(2)", "ROLLBACK; SELECT pg_advisory_unlock_all()"),
    ("DECLARE held CURSOR WITH HOLD FOR SELECT 1", "CLOSE held"),
    ("BEGIN; CREATE TEMP TABLE scratch (); COMMIT AND CHAIN", "DROP TABLE scratch; COMMIT"),
    ("LISTEN parcels", "UNLISTEN parcels"),
    ("SELECT isn_weak(true)", None),
    ("LOAD 'refint'", None),
]
PORTABLE_STATEMENTS = [
    "CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1",
    "BEGIN; CREATE TEMP TABLE scratch AS SELECT 1; ROLLBACK",
    "SELECT pg_advisory_xact_lock(3)",
    "SELECT pg_backend_pid()",
    "SELECT isn_weak()",
    "SET idle_session_timeout = '1h'",
    "LOAD 'auto_explain'; SET auto_explain.log_analyze = on",
]


@pytest.fixture
def connect(shared_cluster):
    url = shared_cluster.get_url(admin=True)
    with contextlib.ExitStack() as clients:

        def connect_client(*statements):
            client = clients.enter_context(contextlib.closing(ProtocolClient(url)))
            for statement in statements:
                client.query(statement)
            return client

        yield connect_client


def test_crash_disconnects_exactly_the_sessions_that_lose_state(shared_cluster, connect):
    connect("CREATE EXTENSION isn")
    pinned = {acquire: connect(acquire) for acquire, _ in PINS}
    portable = {pin: connect(*pin) for pin in PINS if pin[1]} | {text: connect(text) for text in PORTABLE_STATEMENTS}

    crash_primary(shared_cluster)

    for statements, client in portable.items():
        assert ("D", str(client.pgconn.backend_pid)) in client.execute("SELECT pg_backend_pid()"), statements
    for statement, client in pinned.items():
        assert client.execute(b"")[0][:3] == ("E", "FATAL", "57P01"), statement


def test_view_lists_the_reasons_of_pinned_sessions_to_privileged_roles(shared_cluster, connect):
    def list_pins(client, admin=True):
        statement = "SELECT reasons, disconnected_by FROM baton.pinned_sessions WHERE pid = %s"
        return shared_cluster.query(statement, [client.pgconn.backend_pid], admin=admin)

    client = connect("LISTEN parcels")
    assert list_pins(client) == [("LISTEN", "crash")]
    assert list_pins(client, admin=False) == []
    client.query("UNLISTEN *")
    assert list_pins(client) == []
    client.query("CREATE TEMP TABLE scratch (); SELECT pg_advisory_lock(6); LOAD 'refint'")
    assert list_pins(client) == [("temporary object, advisory lock, library refint", "any swap")]
    connect(f"SELECT pg_terminate_backend({client.pgconn.backend_pid})")
    wait_until(lambda: not list_pins(client), "the removal of the terminated session")


def test_temporary_table_of_another_session_does_not_fix_temp_buffers(connect):
    for statement in PORTABLE_STATEMENTS[:2]:
        connect(statement)
        assert connect("SET temp_buffers = '1MB'").query("SHOW temp_buffers") == [("1MB",)]


def test_closing_a_pinned_session_releases_its_resources(connect):
    connect("CREATE TEMP TABLE private_rows (); SELECT pg_advisory_lock(4)").close()

    observer = connect()
    statement = "SELECT FROM pg_class WHERE relname = 'private_rows' UNION ALL SELECT FROM pg_locks WHERE objid = 4"
    wait_until(lambda: not observer.query(statement), "the release of the table and the lock")


def test_advisory_lock_pins_a_session_that_got_a_message_while_it_waited(connect):
    holder = connect("SELECT pg_advisory_lock(5)")
    waiter = connect("SET log_lock_waits = on; SET deadlock_timeout = '1ms'; SET client_min_messages = log")
    waiter.socket.sendall(encode_query("SELECT pg_advisory_lock(5)"))
    assert b"still waiting" in waiter.reader.peek(1)
    holder.query("SELECT pg_advisory_unlock(5)")
    waiter.query(b"")

    assert [connect().query("SELECT pg_try_advisory_lock(5)") for _ in range(5)] == [[("f",)]] * 5
    assert waiter.query("SELECT pg_advisory_unlock(5)") == [("t",)]


def test_idle_session_timeout_ends_only_its_session(connect):
    client, other = connect("SET idle_session_timeout = '200ms'"), connect("SELECT 1")

    assert client.execute(b"")[0][:3] == ("E", "FATAL", "57P05")
    assert other.query("SHOW idle_session_timeout") == [("0",)]


def test_listener_receives_each_notification_once_across_planned_swaps(shared_cluster, connect):
    listener, notifier, sent_count = connect("LISTEN parcels"), connect(), 0
    with concurrent.futures.ThreadPoolExecutor() as executor:
        swaps = executor.submit(lambda: [shared_cluster.swap() for _ in range(3)])
        while not swaps.done():
            notifier.query(f"NOTIFY parcels, '{sent_count}'")
            sent_count += 1
        swaps.result()

    messages = listener.execute("SELECT 1")
    assert [message for message in messages if message[0] in "DE"] == [("D", "1")]
    payloads = [message[2].split(b"\0")[1] for message in messages if message[0] == "A"]
    assert list(map(int, payloads)) == list(range(sent_count))


def test_library_that_the_operator_declares_stateless_does_not_pin(shared_cluster):
    shared_cluster.create_tenant("declared", settings={"baton.stateless_libraries": "seg,refint"})
    with shared_cluster.connect("declared", admin=True) as connection:
        connection.execute("LOAD 'refint'")
        crash_primary(shared_cluster, "declared")
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_session_keeps_its_own_setting_and_gets_new_defaults(shared_cluster):
    shared_cluster.create_tenant("changed")
    with shared_cluster.connect("changed") as default, shared_cluster.connect("changed") as explicit:
        explicit.execute("SET TimeZone = 'Europe/Oslo'")
        shared_cluster.run("tenant", "set", "changed", "timezone=Asia/Tokyo")
        wait_until(lambda: default.execute("SHOW TimeZone").fetchone() == ("Asia/Tokyo",), "the new default")

        assert default.info.parameter_status("TimeZone") == "Asia/Tokyo"
        assert explicit.execute("SHOW TimeZone").fetchone() == ("Europe/Oslo",)
        explicit.execute("RESET TimeZone")
        assert explicit.info.parameter_status("TimeZone") == "Asia/Tokyo"

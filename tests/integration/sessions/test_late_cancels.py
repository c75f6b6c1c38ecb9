"""No cancel request or timeout fails a statement that has taken effect."""

import contextlib
import select

import pytest

from support.computes import stall_log
from support.protocol_client import SYNC, ProtocolClient, encode_query, encode_statement
from support.storage import get_value
from support.waiting import wait_until

# After a stall that exceeds these timeouts, an agent that resumes would replace the primary.
SHARED_NODE_OPTIONS = {"keeper.silence_timeout": "60s", "agent.hang_timeout": "60s"}
TIMEOUT_SECONDS = 1
CREATE_TABLE = "BEGIN; CREATE TABLE payment_{0} ()"
PREPARE_TABLE = f"{CREATE_TABLE}; PREPARE TRANSACTION 'payment_{{0}}'"
HAS_TABLE = "SELECT to_regclass('payment_{0}') IS NOT NULL"
IS_PREPARED = "EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = 'payment_{0}')"
# A preparation, a statement that waits for the keepers in its backend, and a query for that statement's effect.
STATEMENTS = {
    "commit": (CREATE_TABLE, "COMMIT", HAS_TABLE),
    "chained_commit": (CREATE_TABLE, "COMMIT AND CHAIN", HAS_TABLE),
    "autocommit": ("SELECT pg_current_xact_id()", "CREATE TABLE payment_{0} ()", HAS_TABLE),
    "prepare": (CREATE_TABLE, "PREPARE TRANSACTION 'payment_{0}'", f"SELECT {IS_PREPARED}"),
    "commit_prepared": (PREPARE_TABLE, "COMMIT PREPARED 'payment_{0}'", HAS_TABLE),
    "rollback_prepared": (PREPARE_TABLE, "ROLLBACK PREPARED 'payment_{0}'", f"SELECT NOT {IS_PREPARED}"),
    "drop_database": (
        "CREATE DATABASE payment_{0}",
        "DROP DATABASE payment_{0}",
        "SELECT NOT EXISTS (SELECT FROM pg_database WHERE datname = 'payment_{0}' AND datconnlimit = -1)",
    ),
}


@pytest.fixture(scope="module")
def observer(shared_cluster):
    """Each statement's log message checks for interrupts after the commit."""
    # During a stall, an autovacuum worker would keep its locks on catalogs, and its database in use.
    settings = ["max_prepared_transactions=20", "log_min_duration_statement=0", "autovacuum=off"]
    shared_cluster.run("tenant", "set", "main", *settings)
    with shared_cluster.connect(admin=True) as connection:
        yield connection


@pytest.fixture
def client(shared_cluster, observer):
    with contextlib.closing(ProtocolClient(shared_cluster.get_url(admin=True))) as client:
        yield client


def has_reply(client, timeout=0):
    return bool(select.select([client.socket], [], [], timeout)[0])


def interrupt_flush(cluster, observer, client, request, is_canceled):
    """Cancels `request` or lets it time out while it waits for the keepers. Returns the SQLSTATEs of its errors."""
    is_flushing = "SELECT count(*) = 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = 'WalSync'"
    with stall_log(cluster):
        client.socket.sendall(request)
        wait_until(
            lambda: get_value(observer, is_flushing, (client.pgconn.backend_pid,)) or has_reply(client), "the flush"
        )
        if is_canceled:
            client.pgconn.get_cancel().cancel()
        has_reply(client, 0.3 if is_canceled else TIMEOUT_SECONDS + 0.2)
    return [message[2] for message in client.execute(b"") if message[0] == "E"]


@pytest.mark.parametrize("is_extended, is_canceled", [(False, True), (True, False)], ids=["cancel", "timeout"])
@pytest.mark.parametrize("name", STATEMENTS)
def test_error_means_no_effect(shared_cluster, observer, client, name, is_extended, is_canceled):
    preparation, statement, has_effect = (text.format(f"{name}_{is_canceled}".lower()) for text in STATEMENTS[name])
    client.query(preparation)
    client.query(f"SET statement_timeout = {0 if is_canceled else TIMEOUT_SECONDS * 1000}")
    request = encode_statement(statement) + SYNC if is_extended else encode_query(statement)

    errors = interrupt_flush(shared_cluster, observer, client, request, is_canceled)

    assert errors == ([] if get_value(observer, has_effect) else ["57014"])
    assert client.query("ROLLBACK; SET statement_timeout = 0; SELECT 1") == [("1",)]


@pytest.mark.parametrize("name", ["commit_prepared", "drop_database"])
def test_transaction_timeout_spares_a_statement_that_has_taken_effect(shared_cluster, observer, client, name):
    preparation, statement, has_effect = (text.format(f"{name}_transaction") for text in STATEMENTS[name])
    client.query(preparation)
    client.query(f"SET transaction_timeout = {TIMEOUT_SECONDS * 1000}")

    errors = interrupt_flush(shared_cluster, observer, client, encode_query(statement), is_canceled=False)

    assert errors == ([] if get_value(observer, has_effect) else ["25P04"])


@pytest.mark.parametrize(
    "request_bytes",
    [
        encode_query("COMMIT; SELECT pg_sleep(600)"),
        encode_statement("COMMIT") + encode_statement("SELECT pg_sleep(600)") + SYNC,
    ],
    ids=["string", "pipeline"],
)
def test_cancel_during_a_commit_ends_the_next_statement(shared_cluster, observer, client, request_bytes):
    client.query("DROP TABLE IF EXISTS payment_first")
    client.query(CREATE_TABLE.format("first"))

    assert interrupt_flush(shared_cluster, observer, client, request_bytes, is_canceled=True) == ["57014"]
    assert get_value(observer, HAS_TABLE.format("first"))


def test_procedure_times_out_after_its_commit(client):
    client.query("SET statement_timeout = '200ms'")
    messages = client.execute("DO $$ BEGIN PERFORM pg_current_xact_id(); COMMIT; PERFORM pg_sleep(600); END $$")

    assert messages[0][:3] == ("E", "ERROR", "57014")

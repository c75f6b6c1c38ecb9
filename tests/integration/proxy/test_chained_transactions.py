"""AND CHAIN after a swap continues with the characteristics of the transaction that the swap rolled back."""

import contextlib

import pytest

from support.computes import crash_primary
from support.protocol_client import ProtocolClient

SELECT_MODE = """SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only'),
                        current_setting('transaction_deferrable')"""
MODES_BY_START = {
    "BEGIN": ("read committed", "off", "off"),
    "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE": ("serializable", "on", "on"),
    "BEGIN ISOLATION LEVEL REPEATABLE READ; COMMIT AND CHAIN": ("repeatable read", "off", "off"),
    "BEGIN READ ONLY; SELECT 1; COMMIT; BEGIN; SET transaction_isolation = serializable": (
        "serializable",
        "off",
        "off",
    ),
    "SET default_transaction_read_only = on; BEGIN READ WRITE": ("read committed", "off", "off"),
}


def connect_clients(stack, cluster, count):
    return [stack.enter_context(contextlib.closing(ProtocolClient(cluster.get_url()))) for _ in range(count)]


@pytest.mark.parametrize("has_seen_error", [False, True])
def test_rollback_and_chain_keeps_the_mode_of_a_lost_transaction(shared_cluster, has_seen_error):
    with contextlib.ExitStack() as stack:
        clients = connect_clients(stack, shared_cluster, len(MODES_BY_START))
        for client, start in zip(clients, MODES_BY_START):
            for statement in start.split("; "):
                client.query(statement)
            client.query("SELECT 1")
        # The second crash loses the transaction that AND CHAIN has started.
        for _ in range(2):
            crash_primary(shared_cluster)
            for client, expected_mode in zip(clients, MODES_BY_START.values()):
                if has_seen_error:
                    assert client.execute("SELECT 1")[0][:3] == ("E", "ERROR", "40001")

                assert client.execute("ROLLBACK AND CHAIN") == [("C", b"ROLLBACK\0"), ("Z", b"T")]
                assert client.query(SELECT_MODE) == [expected_mode]


def test_commit_and_chain_never_hides_the_loss_of_a_transaction(shared_cluster):
    with contextlib.ExitStack() as stack:
        uninformed_client, informed_client, failed_client = clients = connect_clients(stack, shared_cluster, 3)
        for client in clients:
            client.query("BEGIN ISOLATION LEVEL SERIALIZABLE; COMMIT AND CHAIN")
        failed_client.execute("SELECT 1 / 0")
        crash_primary(shared_cluster)
        informed_client.execute("SELECT 1")

        reply = uninformed_client.execute("COMMIT AND CHAIN")
        assert reply[0][:3] == ("E", "ERROR", "40001") and reply[-1] == ("Z", b"I")
        reply = informed_client.execute("COMMIT AND CHAIN")
        assert [message[:3] for message in reply] == [("E", "ERROR", "40001"), ("Z", b"E")]
        assert failed_client.execute("COMMIT AND CHAIN") == [("C", b"ROLLBACK\0"), ("Z", b"T")]
        assert failed_client.query(SELECT_MODE) == [("serializable", "off", "off")]

"""The statements behind the COMMIT of a lost transaction never run outside a transaction, and the session survives."""

import contextlib

import pytest

from support.computes import crash_primary
from support.protocol_client import SYNC, ProtocolClient, encode_statement

BOUNDARIES = [
    "COMMIT AND CHAIN",
    "COMMIT; BEGIN READ ONLY",
    encode_statement("COMMIT AND CHAIN") + SYNC,
    encode_statement("COMMIT") + encode_statement("BEGIN READ ONLY") + SYNC,
]
INSERTION = "INSERT INTO item VALUES (1)"


def get_outcome(client, request):
    """Returns the SQLSTATEs of the reply to `request`, and its transaction status."""
    reply = client.execute(request)
    return [message[2] for message in reply if message[0] == "E"], reply[-1][1]


@contextlib.contextmanager
def lose_transactions(cluster, start, client_count):
    cluster.query("CREATE TABLE IF NOT EXISTS item (id int)")
    with contextlib.ExitStack() as stack:
        url = cluster.get_url()
        clients = [stack.enter_context(contextlib.closing(ProtocolClient(url))) for _ in range(client_count)]
        for client in clients:
            client.query(f"{start}; SELECT 1; COMMIT AND CHAIN; SELECT 1")
        crash_primary(cluster)
        yield clients
    assert cluster.query("TABLE item") == []


@pytest.mark.parametrize("has_seen_error", [False, True])
def test_read_only_chain_stays_read_only_after_its_commit_fails(shared_cluster, has_seen_error):
    with lose_transactions(shared_cluster, "BEGIN READ ONLY", len(BOUNDARIES)) as clients:
        for client, boundary in zip(clients, BOUNDARIES):
            if has_seen_error:
                assert get_outcome(client, "SELECT 1") == (["40001"], b"E")

            outcomes = [get_outcome(client, boundary), get_outcome(client, INSERTION)]

            assert outcomes == [(["40001"], b"E"), (["25P02"], b"E")]
            assert get_outcome(client, "ROLLBACK AND CHAIN") == ([], b"T")
            assert get_outcome(client, INSERTION) == (["25006"], b"E")


def test_chain_continues_without_a_rollback_after_its_commit_has_failed(shared_cluster):
    with lose_transactions(shared_cluster, "BEGIN", len(BOUNDARIES)) as clients:
        for client, boundary in zip(clients, BOUNDARIES):
            assert get_outcome(client, INSERTION) == (["40001"], b"E")
            assert get_outcome(client, boundary) == (["40001"], b"E")
            assert get_outcome(client, INSERTION) == (["25P02"], b"E")

            reply = client.execute(boundary)

            assert ("C", b"ROLLBACK\0") in reply and reply[-1] == ("Z", b"T")


def test_failed_commit_ends_the_block_if_it_skips_no_transaction_start(shared_cluster):
    requests = [f"COMMIT; {INSERTION}", encode_statement("COMMIT") + SYNC]
    with lose_transactions(shared_cluster, "BEGIN READ ONLY", len(requests)) as clients:
        for client, request in zip(clients, requests):
            assert get_outcome(client, "SELECT 1") == (["40001"], b"E")

            assert get_outcome(client, request) == (["40001"], b"I")
            assert client.query(encode_statement("SHOW transaction_read_only") + SYNC) == [("off",)]

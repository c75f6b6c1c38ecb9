"""The replies that a proxy takes from commit records equal those that a crash has lost."""

import pytest

from support.lost_replies import lose_replies
from support.namespaces import needs_namespaces, run_in_namespaces
from support.protocol_client import FLUSH, SYNC, encode_statement

pytestmark = needs_namespaces

INSERTION = encode_statement("INSERT INTO item VALUES (1) RETURNING id") + SYNC


@pytest.fixture(scope="module")
def cluster():
    with run_in_namespaces({"proxy.require_tls": "false"}) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "name, encodings, expected_types",
    [
        ("first", ["LATIN1", None, None], "DSZDZDZ"),
        ("last", [None, None, "LATIN1"], "DZDZDSZ"),
        ("both", ["LATIN1", None, "LATIN2"], "DZE"),
    ],
)
def test_parameter_status_belongs_to_the_request_that_changes_it(cluster, name, encodings, expected_types):
    requests = b"".join(
        (encode_statement(f"SET client_encoding = {encoding}") if encoding else b"") + INSERTION
        for encoding in encodings
    )
    with lose_replies(cluster, name, "SET client_encoding = UTF8", requests, len(encodings)) as client:
        messages = []
        while len(messages) < len(expected_types) and (message := client.read_message()):
            messages += [message] * (message[0] in "DESZ")

    assert "".join(message[0] for message in messages) == expected_types
    assert all(message[2] == "08007" for message in messages if message[0] == "E")


def test_commit_with_a_flush_before_its_sync_gets_its_result(cluster):
    request = encode_statement("COMMIT") + FLUSH + SYNC
    with lose_replies(cluster, "flush", "BEGIN; INSERT INTO item VALUES (1)", request, 1) as client:
        assert client.execute(b"")[-2:] == [("C", b"COMMIT\0"), ("Z", b"I")]

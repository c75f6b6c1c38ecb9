"""The open bugs in what a client learns of a swap."""

import pytest

from support.known_issues import expect_bug, mark_open_bug
from support.lost_replies import lose_replies
from support.namespaces import needs_namespaces, run_in_namespaces
from support.protocol_client import SYNC, encode_close, encode_query, encode_statement

pytestmark = needs_namespaces

INSERTION = "INSERT INTO item VALUES (1)"


@pytest.fixture(scope="module")
def cluster():
    with run_in_namespaces({"proxy.require_tls": "false"}) as cluster:
        yield cluster


@mark_open_bug(is_timing_dependent=True)
@pytest.mark.parametrize(
    "name, start, requests",
    [
        ("chain", f"BEGIN; {INSERTION}", encode_query("COMMIT AND CHAIN")),
        ("close", f"BEGIN; {INSERTION}", encode_statement("COMMIT") + encode_close("") + SYNC),
        ("read", "SELECT", encode_query("SELECT 1") + encode_query(INSERTION)),
    ],
    ids=["chain", "close", "read"],
)
def test_complete_commit_gets_its_result_after_a_crash(cluster, name, start, requests):
    with lose_replies(cluster, name, start, requests, 1) as client, expect_bug():
        client.query(b"")


@mark_open_bug(is_timing_dependent=True)
def test_pipeline_that_changes_a_custom_setting_twice_gets_its_results_after_a_crash(cluster):
    requests = b"".join(
        encode_statement(f"SELECT set_config('app.user_id', '{user_id}', false)") + encode_statement(INSERTION) + SYNC
        for user_id in (1, 2)
    )
    with lose_replies(cluster, "setting", "SELECT", requests, 2) as client, expect_bug():
        assert [client.query(b"") for _ in range(2)] == [[("1",)], [("2",)]]


@mark_open_bug(is_timing_dependent=True)
def test_logged_reply_has_its_parameter_status_although_the_session_ends(cluster):
    requests = b"".join(
        encode_statement(f"SET client_encoding = {encoding}") + encode_statement(INSERTION) + SYNC
        for encoding in ("LATIN1", "LATIN2")
    )
    with lose_replies(cluster, "encoding", "SET client_encoding = UTF8", requests, 2) as client, expect_bug():
        assert "S" in [message[0] for message in client.execute(b"")]

"""The open bugs in what a client learns of a swap or an outage."""

import pytest

from support.disks import preload_slow_disk_library
from support.known_issues import expect_bug, mark_open_bug
from support.lost_replies import lose_replies
from support.namespaces import needs_namespaces, run_in_namespaces
from support.protocol_client import encode_query
from support.slow_flushes import MAX_ERROR_SECONDS, measure_error_behind_slow_flush

pytestmark = needs_namespaces


@pytest.fixture(scope="module")
def cluster():
    with run_in_namespaces({"proxy.require_tls": "false"}) as cluster:
        yield cluster


@mark_open_bug(is_timing_dependent=True)
def test_read_before_a_committed_write_gets_its_result_after_a_crash(cluster):
    requests = encode_query("SELECT 1") + encode_query("INSERT INTO item VALUES (1)")
    with lose_replies(cluster, "read", "SELECT", requests, 1) as client, expect_bug():
        client.query(b"")


@mark_open_bug(is_timing_dependent=True)
def test_backend_that_awaits_slow_flushes_gets_its_error_at_the_wait_limit(new_cluster, monkeypatch, tmp_path):
    preload_slow_disk_library(monkeypatch, tmp_path)
    seconds = measure_error_behind_slow_flush(new_cluster, "PERFORM pg_logical_emit_message(false, 'a', 'b', true)")
    with expect_bug():
        assert seconds < MAX_ERROR_SECONDS

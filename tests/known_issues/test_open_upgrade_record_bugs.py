"""The open bugs of WAL records that a page server of 0.1.0 does not know."""

import contextlib
import time

import psycopg

from support.cluster import run_program
from support.known_issues import expect_bug, mark_open_bug
from support.releases import RELEASE_COMMITS, get_released_program


@mark_open_bug(is_timing_dependent=True)
def test_page_server_of_the_first_release_ingests_a_termination(new_cluster):
    cluster = new_cluster
    options = ["--dir", cluster.directory, "up", "--host", cluster.host, "--base-port", cluster.base_port]
    url = run_program(get_released_program(RELEASE_COMMITS[0]), *options).stdout.strip()
    for node_id in ("agent-1", "agent-2", "pageserver-1", "controller-1", "proxy-1"):
        cluster.stop_node(node_id)
        cluster.start_node(node_id)
        cluster.wait_until_up(node_id)
    with contextlib.closing(psycopg.connect(url)) as victim, psycopg.connect(url) as administrator:
        assert "ingest failed" not in cluster.read_log("pageserver-2")
        administrator.execute("SELECT pg_terminate_backend(%s)", [victim.info.backend_pid])
    deadline = time.monotonic() + 30
    with expect_bug():
        while time.monotonic() < deadline:
            assert "ingest failed" not in cluster.read_log("pageserver-2")
            time.sleep(0.1)

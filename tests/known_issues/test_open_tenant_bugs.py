"""The open bugs of restores, deletions and `tenant set`."""

import contextlib
import shutil
import subprocess
import time

import psycopg

from support.items import insert_item, run_sql
from support.known_issues import expect_bug, mark_open_bug

COMMAND_TIMEOUT_SECONDS = 10


def run_within_timeout(cluster, *arguments):
    try:
        cluster.run(*arguments, timeout=COMMAND_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired as error:
        raise AssertionError(error) from error


@mark_open_bug()
def test_setting_needs_no_reply_of_an_idle_candidate(cluster):
    (idle_agent_id,) = {"agent-1", "agent-2"} - {cluster.wait_for_primary()["primary"]["agent"]}
    cluster.kill_node(idle_agent_id)
    with expect_bug():
        run_within_timeout(cluster, "tenant", "set", "main", "work_mem=9MB")


@mark_open_bug()
def test_restored_machines_refuse_writes_although_object_storage_is_down(cluster, tmp_path):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    cluster.run("tenant", "flush", "main")
    node_ids = [node_id for node_id in cluster.list_local_node_ids() if node_id != "blob-1"]
    cluster.stop()
    shutil.copytree(cluster.directory / "data", tmp_path / "data", ignore=shutil.ignore_patterns("*.sock", "blob-1"))
    cluster.start()
    insert_item(url, 1)
    cluster.run("tenant", "flush", "main")
    cluster.stop()
    for node_id in node_ids:
        shutil.rmtree(cluster.directory / "data" / node_id)
        shutil.move(tmp_path / "data" / node_id, cluster.directory / "data" / node_id)
    for node_id in node_ids:
        cluster.start_node(node_id)
    deadline = time.monotonic() + 60
    with expect_bug():
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.OperationalError):
                insert_item(url, 2)
                raise AssertionError("a commit was acknowledged on the older log")

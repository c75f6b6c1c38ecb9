"""The open bugs of page servers."""

import contextlib
import re
import time

import psycopg

from faults.network import run_command
from support.known_issues import expect_bug, mark_open_bug
from support.namespaces import needs_namespaces, run_in_namespaces
from support.page_store import get_timeline
from support.processes import kill_tree
from support.storage import slow_down_pageservers
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10
# kMaxReplayBytes of compute/log/write_rate.cc.
MAX_REPLAY_MIB = 64
POSITION_QUERY = "SELECT (pg_current_wal_insert_lsn() - '0/0') / 2^20"


@mark_open_bug(is_timing_dependent=True)
def test_swap_uses_a_page_server_that_was_down_during_an_object_storage_outage(cluster):
    cluster.query("CREATE TABLE item (id int, note text) WITH (autovacuum_enabled = off)")
    tenant, url = cluster.wait_for_primary(), cluster.get_url()
    owner_id, follower_id = tenant["pageservers"]
    cluster.run("tenant", "flush", "main")
    cluster.run("blob", "fault", "--outage")
    cluster.kill_node(follower_id)
    cluster.query("INSERT INTO item SELECT id, 'parcel' FROM (SELECT generate_series(1, 8000000) AS id)")
    cluster.kill_node(owner_id)
    cluster.start_node(follower_id)
    # The slow page server stands in for the gigabytes of WAL that one at full speed needs over 10 s for.
    with slow_down_pageservers(cluster, [follower_id]):
        kill_tree(tenant["primary"]["pid"])
        crash_time = time.monotonic()
        with expect_bug():
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute("INSERT INTO item VALUES (0)")
            assert time.monotonic() - crash_time < RECOVERY_LIMIT_SECONDS


@mark_open_bug(is_timing_dependent=True)
def test_restart_of_both_page_servers_replays_a_bounded_part_of_the_wal(new_cluster):
    """A follower that lags makes its owner seal early, which hides the bug."""
    cluster = new_cluster
    cluster.start(node_options={"pageserver.seal_interval": "3600s", "controller.balance": "false"})
    cluster.create_tenant("wide", "--shards", "4")
    pattern = rf"attached {get_timeline(cluster, 'wide')}/shard-0-4 at 0/(\w+)"
    statement = "SELECT pg_logical_emit_message(true, 'p', repeat(md5('x'), 4096)) FROM generate_series(1, 768)"
    cluster.query(statement, name="wide", admin=True)
    ((end_mib,),) = cluster.query(POSITION_QUERY, name="wide")
    node_ids = [node["id"] for node in cluster.list_nodes("pageserver")]
    for node_id in node_ids:
        cluster.kill_node(node_id)
    log_offset = len(cluster.read_log(node_ids[0]))
    for node_id in node_ids:
        cluster.start_node(node_id)

    match = wait_until(lambda: re.search(pattern, cluster.read_log(node_ids[0])[log_offset:]), "the attach of shard 0")
    replay_mib = float(end_mib) - int(match[1], 16) / 2**20
    with expect_bug():
        assert replay_mib < MAX_REPLAY_MIB


@needs_namespaces
@mark_open_bug(is_timing_dependent=True)
def test_swap_after_all_page_servers_have_dropped_to_200_kilobytes_per_second():
    statement = b"DO $$ BEGIN LOOP PERFORM pg_logical_emit_message(true, 'p', repeat(md5('x'), 5000)); END LOOP; END $$"
    with run_in_namespaces() as cluster:
        cluster.create_tenant("depot")
        tenant = cluster.wait_for_primary("depot")
        rules = "".join(
            f"ip daddr {cluster.hosts[node_id]} meta length > 500 limit rate over 200 kbytes/second drop;"
            for node_id in cluster.list_node_ids("pageserver")
        )
        with contextlib.closing(psycopg.connect(cluster.get_url("depot", admin=True), autocommit=True)) as writer:
            writer.pgconn.send_query(statement)
            wait_until(lambda: cluster.query(POSITION_QUERY, name="depot")[0][0] > 64, "the load", timeout=120)
            chain = f"chain ingest {{ type filter hook forward priority 0; {rules} }}"
            run_command("nft", "-f", "-", script=f"table ip rate_limit {{\n{chain}\n}}\n")
            time.sleep(2)  # The duration of the load under the fault.
            kill_tree(tenant["primary"]["pid"])
        try:
            with expect_bug():
                cluster.wait_for_primary("depot", above_term=tenant["term"], timeout=RECOVERY_LIMIT_SECONDS)
        finally:
            run_command("nft", "delete", "table", "ip", "rate_limit")

"""What `tenant recover` refuses, and which surviving WAL it keeps."""

import contextlib
import json
import re
import shutil
from pathlib import Path

import psutil
import psycopg
import pytest

from support.control_plane import disconnect_from_etcd, make_s3_client
from support.items import insert_item, list_items, run_sql
from support.libpq_requests import send_query
from support.processes import freeze_tree, kill_trees, resume_processes
from support.rpc import call_node
from support.shards import separate_shards
from support.storage import run_amcheck
from support.waiting import wait_until

KEEPER_IDS = ["keeper-1", "keeper-2", "keeper-3"]
RECOVER = ["tenant", "recover", "main", "--accept-data-loss"]


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_timeline_is_not_replaced_while_a_partition_may_serve_it(new_cluster, command):
    cluster = new_cluster
    url = cluster.start("--keepers", "5")
    run_sql(url, "CREATE TABLE item (id int)")
    time = insert_item(url, 1)
    run_sql(url, "CREATE TABLE later ()")
    cluster.run("tenant", "flush", "main")
    tenant = cluster.get_tenant()
    pids = [cluster.get_node(node_id)["pid"] for node_id in tenant["keepers"][:2]]
    with disconnect_from_etcd(cluster, ["proxy", "agent"]):
        with contextlib.ExitStack() as stack:
            for pid in pids:
                stack.callback(resume_processes, freeze_tree(pid))
            arguments = RECOVER if command == "recover" else ["tenant", "restore", "main", "--at", time]
            result = cluster.run(*arguments, check=False)
        assert result.returncode == 1 and re.search("is unchanged.*proxy-1, agent-1", result.stderr), result.stderr
        insert_item(url, 2)
    assert cluster.get_tenant()["timeline"] == tenant["timeline"]
    assert list_items(url) == [1, 2]


def test_recovery_proceeds_once_the_operator_names_the_stopped_nodes(new_cluster):
    cluster = new_cluster
    cluster.start("--keepers", "5", "--proxies", "2")
    cluster.query("CREATE TABLE item AS SELECT 1 AS id")
    cluster.run("tenant", "flush", "main")
    tenant = cluster.get_tenant()
    for node_id in [*tenant["keepers"][:2], tenant["primary"]["agent"], "proxy-2"]:
        cluster.kill_node(node_id)
    assert "is unchanged" in cluster.run(*RECOVER, check=False).stderr
    assert "it is running" in cluster.run(*RECOVER, "--stopped=proxy-1", check=False).stderr
    assert "not registered" in cluster.run(*RECOVER, "--stopped=proxy-9", check=False).stderr
    cluster.run(*RECOVER, "--stopped", ",".join(tenant["keepers"][:2]))
    assert cluster.query("TABLE item") == [(1,)]


def test_recovery_seals_the_old_log_against_nodes_without_etcd(cluster):
    timeline = cluster.get_tenant()["timeline"]
    cluster.wipe_nodes(["keeper-1", "keeper-2"])
    cluster.run(*RECOVER)
    state = call_node(cluster, "keeper-3", "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState")
    assert f"term: {2**64 - 1}" in state


def wait_until_ingested(cluster, tenant, node_id, shard_index, lsn):
    shard = f"shard {{ index: {shard_index} count: {tenant['shard_count']} }}"
    request = f"timeline: 0x{tenant['timeline']} {shard}"

    def has_ingested():
        status = call_node(cluster, node_id, "GetTimelineStatusRequest", request, "TimelineStatus")
        return int(re.search(r"ingested_lsn: (\d+)", status)[1]) >= lsn

    wait_until(has_ingested, f"{node_id} to ingest shard {shard_index} up to {lsn}")


def get_flush_lsn(url):
    return int(run_sql(url, "SELECT pg_current_wal_flush_lsn() - '0/0'"))


def find_tenant(cluster, name):
    return next(
        tenant for tenant in json.loads(cluster.run("tenant", "list", "--json").stdout) if tenant["name"] == name
    )


def test_recovery_keeps_what_only_a_follower_has_ingested(new_cluster):
    cluster = new_cluster
    url = cluster.start(node_options={"controller.failover_timeout": "1h"})
    run_sql(url, "CREATE TABLE item (id int)")
    owner_id, follower_id = cluster.get_tenant()["pageservers"]
    cluster.run("tenant", "flush", "main")
    cluster.run("blob", "fault", "--outage")
    insert_item(url, 1)
    wait_until_ingested(cluster, find_tenant(cluster, "main"), follower_id, 0, get_flush_lsn(url))
    cluster.wipe_nodes([*KEEPER_IDS, owner_id])
    cluster.run("blob", "fault", "--clear")
    wait_until(lambda: cluster.run(*RECOVER, check=False).returncode == 0, "the recovery")
    assert list_items(url) == [1]


def test_recovery_keeps_what_every_shard_has_ingested(new_cluster):
    cluster = new_cluster
    cluster.start(
        "--pageservers", "4", node_options={"controller.failover_timeout": "1h", "controller.balance": "false"}
    )
    cluster.create_tenant("depot", "--shards=2", "--no-start", settings={"shared_buffers": "16MB"})
    shards = separate_shards(cluster, "depot")
    tenant = find_tenant(cluster, "depot")
    url = cluster.get_url("depot")
    run_sql(url, "CREATE TABLE item (id int)")
    cluster.run("tenant", "flush", "depot")
    cluster.run("blob", "fault", "--outage")
    run_sql(url, "CREATE INDEX ON item (id); INSERT INTO item SELECT generate_series(1, 300000)")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE later (id int); INSERT INTO later VALUES (0)")
        # The backend must not need a page of the frozen shard later.
        connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 1))")
        [(lsn,)] = connection.execute("SELECT pg_current_wal_flush_lsn() - '0/0'")
        for node_id in shards[1]:
            wait_until_ingested(cluster, tenant, node_id, 1, lsn)
        with contextlib.ExitStack() as stack:
            for node_id in shards[1]:
                stack.callback(resume_processes, freeze_tree(cluster.get_node(node_id)["pid"]))
            # A frozen page server receives the reply to one read, which is smaller than this.
            for _ in range(3):
                connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 3000000))")
            connection.execute("INSERT INTO later VALUES (1)")
            [(later_lsn,)] = connection.execute("SELECT pg_current_wal_flush_lsn() - '0/0'")
            wait_until_ingested(cluster, tenant, shards[0][0], 0, later_lsn)
            cluster.wipe_nodes(KEEPER_IDS)
    cluster.run("blob", "fault", "--clear")

    cluster.run("tenant", "recover", "depot", "--accept-data-loss")
    assert run_sql(url, "SELECT sum(id) FROM item") == 300000 * 300001 // 2
    assert run_sql(url, "SELECT array_agg(id) FROM later") == [0]
    run_amcheck(cluster.get_url("depot", admin=True))


def test_recovery_ends_at_a_gap_in_the_archived_wal(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item AS SELECT 1 AS id")
    cluster.run("tenant", "flush", "main")
    for node_id in ("pageserver-1", "pageserver-2"):
        cluster.kill_node(node_id, wipe=True)
    cluster.wipe_nodes(KEEPER_IDS)
    # An upload that overtook an earlier one has left this object; only its name is read.
    timeline = find_tenant(cluster, "main")["timeline"]
    make_s3_client(cluster).put_object(Bucket="baton", Key=f"{timeline}/wal/{2**33:016x}-{2**32:016x}", Body=b"")
    for node_id in ("pageserver-1", "pageserver-2"):
        cluster.start_node(node_id)
    wait_until(lambda: cluster.run(*RECOVER, check=False).returncode == 0, "the recovery", timeout=30)
    assert list_items(url) == [1]


def test_tenant_with_damaged_wal_is_recovered_while_its_keepers_run(cluster):
    cluster.query("CREATE TABLE item (note text)")
    cluster.run("tenant", "flush", "main")
    cluster.run("blob", "fault", "--outage")
    for note in ("intact", "corrupted", "later"):
        cluster.query("INSERT INTO item VALUES (%s)", (note,))
    cluster.swap()  # The keepers store the commit position before a new primary starts.
    keepers, pageservers = cluster.list_nodes("keeper"), cluster.list_nodes("pageserver")
    kill_trees([keeper["pid"] for keeper in keepers] + [cluster.wait_for_primary()["primary"]["pid"]])
    for pageserver in pageservers:
        cluster.kill_node(pageserver["id"], wipe=True)
    for path in (path for keeper in keepers for path in Path(keeper["data_dir"]).glob("*/*.segment")):
        if b"corrupted" in (content := path.read_bytes()):
            path.write_bytes(content.replace(b"corrupted", b"CORRUPTED"))
    cluster.run("blob", "fault", "--clear")
    for node in pageservers + keepers:
        cluster.start_node(node["id"])
    # Until the keepers have verified their disks, the tenant also lacks a quorum.
    plan_command = ["tenant", "recover", "main"]
    wait_until(lambda: "damaged on each" in cluster.run(*plan_command, check=False).stdout, "a plan with the damage")

    cluster.run(*RECOVER)
    assert cluster.query("TABLE item") == [("intact",)]
    cluster.query("INSERT INTO item VALUES ('new')")
    assert "needs no recovery" in cluster.run(*RECOVER, check=False).stderr


def test_keepers_are_up_after_a_restore_without_a_quorum(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    time = insert_item(url, 1)
    insert_item(url, 2)
    cluster.run("tenant", "flush", "main")
    cluster.wipe_nodes(KEEPER_IDS[:2])
    restore_command = ["tenant", "restore", "main", "--at", time]
    wait_until(lambda: cluster.run(*restore_command, check=False).returncode == 0, "the restore")

    wait_until(lambda: cluster.get_tenant()["health"] == "ok", "every keeper to be up")
    restart_node(cluster, "keeper-3")
    # The end of the replaced history is unknown.
    assert "quorum" in cluster.run("tenant", "restore", "main", "--undo", check=False).stderr
    assert list_items(url) == [1]


def test_keepers_can_be_drained_after_a_restore_without_a_quorum(new_cluster):
    cluster = new_cluster
    url = cluster.start("--keepers=4", node_options={"controller.balance": "false"})
    run_sql(url, "CREATE TABLE item (id int)")
    times = [insert_item(url, item) for item in (1, 2, 3)]
    cluster.run("tenant", "flush", "main")
    *lost_ids, surviving_id = cluster.get_tenant()["keepers"]
    cluster.wipe_nodes(lost_ids)
    restore_command = ["tenant", "restore", "main", "--at", times[0]]
    wait_until(lambda: cluster.run(*restore_command, check=False).returncode == 0, "the restore")
    wait_until(lambda: cluster.get_tenant()["health"] == "ok", "every keeper to be up")

    cluster.run("node", "drain", lost_ids[0], timeout=60)
    cluster.run("node", "drain", lost_ids[0], "--cancel")
    cluster.run("node", "drain", surviving_id, timeout=60)
    cluster.kill_node(surviving_id, wipe=True)
    cluster.run("tenant", "branch", "main", "copy", "--at", times[1])
    assert list_items(cluster.get_url("copy")) == [1, 2]


def restart_node(cluster, node_id):
    cluster.stop_node(node_id)
    cluster.start_node(node_id)
    cluster.wait_until_up(node_id)


def recover_from_last_keeper(cluster):
    """Restarts the killed keepers, of which only keeper-3 has its disk."""
    for keeper_id in KEEPER_IDS[:2]:
        shutil.rmtree(cluster.directory / "data" / keeper_id)
    for keeper_id in KEEPER_IDS:
        cluster.start_node(keeper_id)
    return cluster.run(*RECOVER).stdout


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_recovery_keeps_the_wal_beyond_a_keepers_stored_commit_position(cluster, has_checkpoint):
    url = cluster.get_url(admin=has_checkpoint)
    run_sql(url, "CREATE TABLE item (id int)")
    if has_checkpoint:
        # Object storage, which records no terms, must not be ahead of the page servers.
        cluster.run("blob", "fault", "--outage")
    # A clean stop stores the commit position, and afterwards every quorum includes keeper-3.
    restart_node(cluster, "keeper-3")
    cluster.stop_node("keeper-1")
    pids = [cluster.get_node(keeper_id)["pid"] for keeper_id in KEEPER_IDS[1:]]
    pageservers = [psutil.Process(node["pid"]) for node in cluster.list_nodes("pageserver")]
    with psycopg.connect(url, autocommit=True) as connection, contextlib.ExitStack() as stack:
        # A keeper stores its commit position every 250 ms, so the page servers are probably beyond it.
        for item in range(200):
            connection.execute("INSERT INTO item VALUES (%s)", (item,))
            if has_checkpoint and item in range(100, 190):
                connection.execute("CHECKPOINT")
            if item == 196:
                for process in pageservers:
                    process.suspend()
                    stack.callback(process.resume)
        for pid in pids:
            psutil.Process(pid).suspend()
        kill_trees(pids)
    cluster.run("blob", "fault", "--clear")
    recover_from_last_keeper(cluster)
    assert list_items(url) == list(range(200))


@pytest.mark.parametrize("source", ["local_pages", "uploaded_pages", "uploaded_wal"])
def test_recovery_keeps_the_wal_after_a_checkpoint_although_the_page_servers_restarted(new_cluster, source):
    """Only `source` has committed WAL beyond the surviving keeper's stored commit position."""
    cluster = new_cluster
    if source == "uploaded_wal":
        cluster.start(node_options={"keeper.upload_size": "1kB"})
    else:
        cluster.start(node_options={"keeper.upload_age": "1h", "pageserver.seal_interval": "1ms"})
    url = cluster.get_url(admin=True)
    run_sql(url, "CREATE TABLE item (id int)")
    # Afterwards every quorum includes keeper-3.
    cluster.stop_node("keeper-1")
    keeper_pids = [cluster.get_node(keeper_id)["pid"] for keeper_id in KEEPER_IDS[1:]]
    pageservers = cluster.list_nodes("pageserver")
    (blob_service,) = (psutil.Process(node["pid"]) for node in cluster.list_nodes("blob"))
    if source == "local_pages":
        cluster.run("blob", "fault", "--outage")
    with psycopg.connect(url, autocommit=True) as connection, contextlib.ExitStack() as stack:
        # A keeper stores its commit position every 250 ms, so `source` is probably beyond it.
        for item in range(200):
            connection.execute("INSERT INTO item VALUES (%s)", (item,))
            if item in range(100, 190):
                connection.execute("CHECKPOINT")
            if item == 196:
                for node in pageservers:
                    psutil.Process(node["pid"]).suspend()
                blob_service.suspend()
                stack.callback(blob_service.resume)
        for pid in keeper_pids:
            psutil.Process(pid).suspend()
        kill_trees(keeper_pids + [node["pid"] for node in pageservers])
    cluster.run("blob", "fault", "--clear")
    for node in pageservers:
        if source != "local_pages":
            shutil.rmtree(node["data_dir"])
        cluster.start_node(node["id"])
    recover_from_last_keeper(cluster)
    assert list_items(url) == list(range(200))


def test_recovery_omits_the_wal_of_a_replaced_term(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    tenant = cluster.wait_for_primary()
    request = f"timeline: 0x{tenant['timeline']}"

    def get_keeper_flush_lsn():
        state = call_node(cluster, "keeper-3", "GetLogStateRequest", request, "LogState")
        return int(re.search(r"flush_lsn: (\d+)", state)[1])

    with contextlib.closing(psycopg.connect(url, autocommit=True)) as connection:
        connection.execute("INSERT INTO item VALUES (1)")
        start_lsn = get_keeper_flush_lsn()
        # The statement starts before the loss of the quorum, and writes after it.
        with cluster.connect() as lock_holder:
            lock_holder.execute("SELECT pg_advisory_lock(1)")
            message = "pg_logical_emit_message(true, 'p', repeat('x', 600000))"
            send_query(connection, f"SELECT pg_advisory_lock(1); INSERT INTO item SELECT -1 FROM {message}")
            wait_until(lambda: run_sql(url, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "the wait for the lock")
            for keeper_id in KEEPER_IDS[:2]:
                cluster.stop_node(keeper_id)
        wait_until(lambda: get_keeper_flush_lsn() > start_lsn + 500_000, "the uncommitted WAL on keeper-3")
        kill_trees(
            [cluster.get_node(node_id)["pid"] for node_id in ("keeper-3", "proxy-1")] + [tenant["primary"]["pid"]]
        )
    for node_id in (*KEEPER_IDS[:2], "proxy-1"):
        cluster.start_node(node_id)
    cluster.wait_for_primary(above_term=tenant["term"])
    insert_item(url, 2)
    cluster.run("tenant", "flush", "main")
    # The primary would truncate the log of keeper-3.
    kill_trees([cluster.get_node(node_id)["pid"] for node_id in (*KEEPER_IDS[:2], "agent-1", "agent-2")])
    for agent_id in ("agent-1", "agent-2"):
        cluster.start_node(agent_id)
    plan = recover_from_last_keeper(cluster)
    assert "replaced term" in plan, plan
    assert list_items(url) == [1, 2]

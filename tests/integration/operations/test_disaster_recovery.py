"""The loss of etcd's data, and of a keeper majority."""

import re
import shutil
import urllib.parse

import psycopg
import pytest

from support.control_plane import list_stored_timelines, make_s3_client
from support.load import WriteLoad
from support.monitoring import get_http_addresses, list_metric_values, wait_for_event
from support.processes import freeze_tree, kill_trees, resume_processes
from support.rpc import call_node
from support.waiting import wait_until

BACKUP = {"Bucket": "baton", "Key": "catalog.backup"}


def read_backup(cluster):
    client = make_s3_client(cluster)
    try:
        return client.get_object(**BACKUP)["Body"].read()
    except client.exceptions.NoSuchKey:
        return b""


def list_tenant_names(cluster):
    return [tenant["name"] for tenant in cluster.get_status()["tenants"]]


def remove_catalog_copies(cluster):
    """Leaves the stopped cluster with its keepers' journals and object storage."""
    for node_directory in (cluster.directory / "data").iterdir():
        if not node_directory.name.startswith(("keeper", "blob")):
            shutil.rmtree(node_directory)
    for path in list(cluster.directory.rglob("catalog.cache")):
        path.unlink()


def start_nodes(cluster, node_ids):
    for node_id in node_ids:
        cluster.start_node(node_id)


def test_catalog_is_restored_while_tenants_serve(cluster):
    assert "needs an empty etcd" in cluster.run("catalog", "restore", check=False).stderr
    cluster.create_tenant("depot", "--replicas", "1", "--log-quota", "64MB", settings={"work_mem": "7MB"})
    expected_tenants = cluster.run("tenant", "list", "--json").stdout
    with WriteLoad(cluster.get_url("depot")) as load:
        for _ in range(2):
            cluster.kill_node("etcd-1", wipe=True)
            cluster.start_node("etcd-1")
            assert "lost its data" in cluster.run("tenant", "create", "depot", check=False).stderr
            assert "lost its data" in cluster.run("tenant", "flush", "depot", check=False).stderr
            assert "Restored 2 tenants and 10 nodes" in cluster.run("catalog", "restore").stdout
            assert cluster.run("tenant", "list", "--json").stdout == expected_tenants
            load.wait_for_progress()
        assert load.errors == []
        cluster.run("tenant", "flush", "depot")
        cluster.run("tenant", "branch", "depot", "copy")
        cluster.kill_node("keeper-1", wipe=True)
        cluster.start_node("keeper-1")
        cluster.wait_until_up("keeper-1")
    load.check_durability()


@pytest.mark.parametrize("is_cluster_stopped", [False, True])
def test_older_copy_of_etcd_loses_no_tenant(cluster, is_cluster_stopped):
    etcd_directory, copy_directory = cluster.directory / "data/etcd-1", cluster.directory / "data/etcd-1.copy"
    cluster.create_tenant("deleted")
    cluster.stop_node("etcd-1")
    shutil.copytree(etcd_directory, copy_directory)
    cluster.start_node("etcd-1")
    cluster.run("tenant", "delete", "deleted")
    cluster.run("tenant", "set", "main", "work_mem=7MB")
    cluster.create_tenant("newer")
    expected_tenants = cluster.run("tenant", "list", "--json").stdout
    with WriteLoad(cluster.get_url("newer")) as load:
        load.wait_for_progress()
    cluster.stop() if is_cluster_stopped else cluster.stop_node("etcd-1")
    shutil.rmtree(etcd_directory)
    copy_directory.rename(etcd_directory)

    cluster.run("up")
    assert "lost its data" in cluster.run("tenant", "set", "main", "work_mem=9MB", check=False).stderr
    assert list_tenant_names(cluster) == ["main", "newer"]
    load.check_durability()
    cluster.run("catalog", "restore")
    assert cluster.run("tenant", "list", "--json").stdout == expected_tenants
    cluster.run("tenant", "flush", "newer")


def test_catalog_is_rebuilt_from_keepers_and_an_outdated_backup(cluster):
    node_ids = [node["id"] for node in cluster.get_status()["nodes"]]
    for name in ("deleted", "rotated"):
        cluster.create_tenant(name)
    size_bytes = len(wait_until(lambda: read_backup(cluster), "the first backup"))
    # The backup is encrypted, so only its size shows that it has this change and all earlier ones.
    cluster.run("tenant", "set", "main", *(f"padding.key{index}={'x' * 500}" for index in range(4)))
    backup = wait_until(lambda: len(found := read_backup(cluster)) > size_bytes + 2000 and found, "the next backup")
    url = cluster.get_url()
    assert urllib.parse.urlsplit(url).password.encode() not in backup

    cluster.run("tenant", "delete", "deleted")
    outdated_url = cluster.get_url("rotated")
    cluster.run("tenant", "set", "rotated", "--rotate-passwords")
    cluster.create_tenant("newer", "--shards", "2")
    cluster.swap("rotated")
    cluster.query("CREATE TABLE item AS SELECT 7 AS id", name="newer")
    restored_name = "restored-" + cluster.get_tenant("newer")["timeline"]
    with WriteLoad(url) as load:
        cluster.stop_node("controller-1")
        make_s3_client(cluster).put_object(**BACKUP, Body=backup)
    cluster.stop()
    remove_catalog_copies(cluster)

    start_nodes(cluster, [node_id for node_id in node_ids if node_id != "keeper-3"])
    wait_until(lambda: "baton catalog restore" in cluster.read_log("controller-1"), "the controller's advice")
    assert "keeper-3 does not answer" in cluster.run("catalog", "restore", check=False).stderr
    cluster.start_node("keeper-3")
    output = cluster.run("catalog", "restore").stdout
    assert "from object storage" in output and "deleted: was deleted" in output and "rotated: its latest" in output
    assert list_tenant_names(cluster) == ["main", restored_name, "rotated"]
    load.check_durability()
    assert cluster.query("TABLE item", name=restored_name) == [(7,)]
    assert cluster.query("SELECT 1", name="rotated") == [(1,)]
    with pytest.raises(psycopg.OperationalError, match="password"):
        psycopg.connect(outdated_url)
    cluster.run("tenant", "flush", "main")


@pytest.mark.parametrize("is_backup_current", [True, False])
def test_retained_histories_survive_the_loss_of_etcd(cluster, is_backup_current):
    cluster.create_tenant("deleted")
    [(lsn,)] = cluster.query("SELECT pg_current_wal_insert_lsn()")
    for name in ("main", "deleted"):
        cluster.query("CREATE TABLE item AS SELECT 7 AS id", name=name)
    cluster.run("tenant", "restore", "main", "--at", lsn)
    if not is_backup_current:
        cluster.run("tenant", "flush", "deleted")
        cluster.run("blob", "fault", "--outage")
    cluster.run("tenant", "delete", "deleted")
    cluster.kill_node("etcd-1", wipe=True)
    cluster.kill_node("controller-1")
    start_nodes(cluster, ["etcd-1", "controller-1"])
    cluster.run("blob", "fault", "--outage")
    assert "cannot read the catalog's backup" in cluster.run("catalog", "restore", check=False).stderr
    cluster.run("blob", "fault", "--clear")

    assert ("deleted or restored after the backup" in cluster.run("catalog", "restore").stdout) != is_backup_current
    assert list_tenant_names(cluster) == ["main"]
    cluster.run("tenant", "undelete", "deleted")
    cluster.run("tenant", "restore", "main", "--undo")
    for name in ("main", "deleted"):
        assert cluster.query("TABLE item", name=name) == [(7,)]


def test_sealed_log_of_a_tenant_that_is_active_in_the_backup_is_retained(cluster):
    node_ids = cluster.list_local_node_ids()
    cluster.query("CREATE TABLE item AS SELECT 7 AS id")
    # A deletion returns after a backup of the catalog.
    cluster.create_tenant("deleted")
    cluster.run("tenant", "delete", "deleted")
    cluster.run("tenant", "flush", "main")
    cluster.run("blob", "fault", "--outage")
    cluster.run("tenant", "delete", "main")
    cluster.kill_node("controller-1")
    cluster.stop()
    remove_catalog_copies(cluster)
    start_nodes(cluster, node_ids)
    wait_until(lambda: "baton catalog restore" in cluster.read_log("controller-1"), "the controller's advice")

    assert "main: was deleted or restored after the backup" in cluster.run("catalog", "restore").stdout
    wait_until(lambda: cluster.run("tenant", "undelete", "main", check=False).returncode == 0, "the undeletion")
    assert cluster.query("TABLE item") == [(7,)]


def test_keeper_that_lost_its_disk_along_with_etcd_does_not_count_as_new(cluster):
    with WriteLoad(cluster.get_url()) as load:
        load.wait_for_progress()
    cluster.stop_node("keeper-2")
    for node_id in ("etcd-1", "keeper-1"):
        cluster.kill_node(node_id, wipe=True)
    start_nodes(cluster, ["etcd-1", "keeper-1"])
    cluster.run("catalog", "restore", "--skip-unreachable")
    # keeper-1 and keeper-3 must form no quorum: a commit may be only on keeper-2.
    with pytest.raises(psycopg.OperationalError, match="no quorum"):
        cluster.connect()
    cluster.start_node("keeper-2")
    cluster.wait_until_up("keeper-1")
    load.check_durability()


def test_empty_keeper_does_not_count_as_new_for_a_tenant_that_the_restoration_adds_later(new_cluster):
    def list_log_statuses():
        request = f"timeline: 0x{timeline}"
        states = [call_node(cluster, node_id, "GetLogStateRequest", request, "LogState") for node_id in started_keepers]
        return re.findall("(?m)^status: (ACTIVE|RECOVERING)", "".join(states))

    cluster, started_keepers = new_cluster, ["keeper-1", "keeper-3"]
    cluster.start(node_options={"keeper.upload_age": "1h", "pageserver.seal_interval": "1h"})
    # The restoration takes `main` from this file, which a node saves up to 2 s after a change.
    cache_path = cluster.directory / "data/keeper-3/catalog.cache"
    cluster.run("tenant", "set", "main", "work_mem=6MB")
    wait_until(lambda: cache_path.exists() and b"work_mem" in cache_path.read_bytes(), "the saved catalog")
    cluster.kill_node("keeper-3")
    cluster.create_tenant("depot")
    timeline = cluster.get_tenant("depot")["timeline"]
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    cluster.query("CREATE TABLE item AS SELECT 7 AS id", name="depot")
    kill_trees([node["pid"] for node in cluster.get_status()["nodes"] if node["pid"]])
    erased_ids = [
        node_id for node_id in cluster.list_local_node_ids() if node_id not in ("keeper-2", "keeper-3", "blob-1")
    ]
    for node_id in erased_ids:
        shutil.rmtree(cluster.directory / "data" / node_id)
    for directory in (cluster.directory, cluster.directory / "data/blob-1"):
        (directory / "catalog.cache").unlink(missing_ok=True)
    start_nodes(cluster, ["keeper-3", *erased_ids])
    restoration = ["catalog", "restore", "--skip-unreachable"]
    wait_until(lambda: cluster.run(*restoration, check=False).returncode == 0, "the restoration")
    assert list_tenant_names(cluster) == ["main"]
    wait_until(lambda: cluster.get_node("keeper-1")["waits"], "keeper-1 to check its disk against that catalog")

    cluster.start_node("blob-1")
    wait_until(lambda: len(list_log_statuses()) == 2, "the log of depot on both keepers")
    with pytest.raises(psycopg.OperationalError, match="no quorum"):
        cluster.connect("depot")
    assert list_log_statuses() == ["RECOVERING"] * 2
    cluster.start_node("keeper-2")
    # Two logs are stale, as after the loss of two disks.
    recovery = ["tenant", "recover", "depot", "--accept-data-loss"]
    wait_until(lambda: cluster.get_node("keeper-2")["state"] != "down", "the start of keeper-2")
    wait_until(lambda: cluster.run(*recovery, check=False).returncode == 0, "the recovery")
    assert cluster.query("TABLE item", name="depot") == [(7,)]


@pytest.mark.parametrize("lost_keeper_count, shard_count", [(2, 1), (2, 2), (3, 1)])
def test_tenant_without_a_keeper_majority_waits_for_an_explicit_recovery(cluster, lost_keeper_count, shard_count):
    cluster.create_tenant("depot", "--shards", shard_count, "--replicas", "1")
    assert "needs no recovery" in cluster.run("tenant", "recover", "depot", "--accept-data-loss", check=False).stderr
    old_timeline = cluster.get_tenant("depot")["timeline"]
    lost_keepers = cluster.list_nodes("keeper")[:lost_keeper_count]
    url = cluster.get_url("depot")
    with WriteLoad(url) as load:
        load.wait_for_progress(row_count=500)
    if lost_keeper_count == 3:
        # No keeper remains, so a commit survives only once a page server has it.
        addresses = get_http_addresses(cluster).values()
        wait_until(
            lambda: set(list_metric_values(addresses, "baton_keeper_log_ingest_lag_bytes", "depot")) == {0},
            "the page servers to ingest every commit",
        )
    kill_trees([keeper["pid"] for keeper in lost_keepers])
    for keeper in lost_keepers:
        shutil.rmtree(keeper["data_dir"])
    result = cluster.run("tenant", "recover", "depot", "--accept-data-loss", check=False)
    assert "first start keepers with empty disks" in result.stderr
    start_nodes(cluster, [keeper["id"] for keeper in lost_keepers])

    with pytest.raises(psycopg.OperationalError, match="no quorum"):
        psycopg.connect(url)
    plan = cluster.run("tenant", "recover", "depot", check=False)
    print(plan.stdout)
    assert plan.returncode == 1 and re.search("May be lost: acknowledged commits after 0/", plan.stdout)
    tenant = cluster.get_tenant("depot")
    assert (tenant["timeline"], tenant["state"]) == (old_timeline, "no quorum")

    assert "May be lost" in cluster.run("tenant", "recover", "depot", "--accept-data-loss").stdout
    load.check_durability()
    cluster.query("INSERT INTO write_load VALUES (-1)", name="depot")
    assert cluster.query("SELECT id FROM write_load WHERE id < 0", name="depot", replica=True) == [(-1,)]
    wait_for_event(cluster, "recovery", old_timeline, name="depot")
    cluster.run("tenant", "flush", "depot")
    for node_id in ("pageserver-1", "pageserver-2"):
        cluster.kill_node(node_id, wipe=True)
        cluster.start_node(node_id)
    cluster.kill_primary("depot")
    load.check_durability()
    if lost_keeper_count == 2:
        cluster.run("tenant", "delete", "depot", "--purge")
        wait_until(lambda: old_timeline not in list_stored_timelines(cluster), "the deletion of the old timeline")


def test_recovery_keeps_commits_that_the_last_keeper_does_not_know_as_committed(cluster):
    pids = [cluster.get_tenant()["primary"]["pid"], *(node["pid"] for node in cluster.list_nodes("keeper")[:2])]
    # Otherwise a slow run would give the others time to exclude keeper-1, and they would then need no recovery.
    cluster.run("blob", "fault", "--outage")
    cluster.stop_node("keeper-1")
    with WriteLoad(cluster.get_url(), pause=0) as load:
        load.wait_for_progress(row_count=500)
        kill_trees(pids)
    cluster.run("blob", "fault", "--clear")
    for keeper_id in ("keeper-1", "keeper-2"):
        shutil.rmtree(cluster.directory / "data" / keeper_id)
        cluster.start_node(keeper_id)
    print(cluster.run("tenant", "recover", "main", "--accept-data-loss").stdout)
    load.check_durability()


def test_transactions_that_a_recovery_loses_get_no_false_outcome(cluster):
    def commit_with_token(token):
        return cluster.query("SELECT baton.tag_transaction(%s), pg_current_xact_id()::text", [token])[0][1]

    consume_xids = "DO $$ BEGIN FOR i IN 1..{} LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$"
    commit_with_token("kept")
    cluster.query(consume_xids.format(1))
    cluster.run("tenant", "flush", "main")
    stopped_ids = ["keeper-3", "pageserver-1", "pageserver-2", "blob-1"]
    with cluster.connect() as connection:
        # The commit must need no page from a page server.
        connection.execute("BEGIN")
        _, lost_xid = connection.execute("SELECT baton.tag_transaction('lost'), pg_current_xact_id()::text").fetchone()
        kill_trees([cluster.get_node(node_id)["pid"] for node_id in stopped_ids])
        connection.execute("COMMIT")
    kill_trees([cluster.get_tenant()["primary"]["pid"], *(node["pid"] for node in cluster.list_nodes("keeper")[:2])])
    for keeper_id in ("keeper-1", "keeper-2"):
        shutil.rmtree(cluster.directory / "data" / keeper_id)
    start_nodes(cluster, [*stopped_ids, "keeper-1", "keeper-2"])
    for node_id in stopped_ids[1:]:
        cluster.wait_until_up(node_id)

    assert "--reset baton.data_lost_after" in cluster.run("tenant", "recover", "main", "--accept-data-loss").stdout
    cluster.query(consume_xids.format(3000))
    assert cluster.query("SELECT pg_xact_status(%s), baton.get_outcome('kept')", [lost_xid]) == [(None, "committed")]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is unknown"):
        cluster.query("SELECT baton.get_outcome('lost')")
    assert cluster.query("SELECT pg_xact_status(%s)", [commit_with_token("new")]) == [("committed",)]


def test_old_writer_is_unreachable_when_its_agent_and_keepers_return(new_cluster):
    cluster = new_cluster
    url = cluster.start("--keepers", "5")
    cluster.query("CREATE TABLE item (id int)")
    old_tenant = cluster.get_tenant()
    old_connection = cluster.connect()
    frozen_ids = [*old_tenant["keepers"][:2], old_tenant["primary"]["agent"]]
    pids = [cluster.get_node(node_id)["pid"] for node_id in frozen_ids]
    frozen_processes = [process for pid in pids for process in freeze_tree(pid)]
    try:
        output = cluster.run("tenant", "recover", "main", "--accept-data-loss").stdout
    finally:
        # The agent stays frozen, so its compute survives and finds a majority of its keepers again.
        resume_processes([process for process in frozen_processes if process.pid != pids[-1]])
    assert f"Unreachable: {frozen_ids[-1]}" in output
    with pytest.raises(psycopg.OperationalError, match="recovered onto a new timeline|closed"):
        old_connection.execute("INSERT INTO item VALUES (1)")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("INSERT INTO item VALUES (2)")

    resume_processes(frozen_processes)
    old_compute = next(process for process in frozen_processes if process.pid == old_tenant["primary"]["pid"])
    wait_until(lambda: not old_compute.is_running(), "the end of the old compute")
    addresses = [address for node_id, address in get_http_addresses(cluster).items() if "keeper" in node_id]
    wait_until(lambda: sum(list_metric_values(addresses, "baton_keeper_logs")) == 3, "the deletion of the old log")
    assert cluster.query("TABLE item") == [(2,)]

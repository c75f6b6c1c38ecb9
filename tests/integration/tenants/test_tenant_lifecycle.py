"""Creation, deletion and splitting of tenants while controllers and other nodes fail."""

import concurrent.futures
import json

import pytest

from support.control_plane import ControllerCrasher, call_etcd, encode_base64, list_etcd_keys, list_stored_timelines
from support.load import WriteLoad
from support.waiting import wait_until


def list_tenants(cluster):
    return {tenant["name"]: tenant for tenant in json.loads(cluster.run("tenant", "list", "--json").stdout)}


def wait_until_only_active_tenants_remain(cluster):
    def has_no_leftovers():
        if list_etcd_keys(cluster, "/baton/operations/running/"):
            return False
        tenants = list_tenants(cluster)
        return (
            len(list_etcd_keys(cluster, "/baton/v1/catalog/tenants/")) == len(tenants)
            and not list_etcd_keys(cluster, "/baton/v1/deletions/")
            and list_stored_timelines(cluster) == {tenant["timeline"] for tenant in tenants.values()}
        )

    wait_until(has_no_leftovers, "the removal of unfinished and deleted tenants")


@pytest.fixture
def crasher(new_cluster):
    crasher = ControllerCrasher(new_cluster)
    new_cluster.start(node_options=crasher.node_options)
    return crasher


def test_creation_interrupted_by_controller_crash_is_resumed_and_leaks_nothing(new_cluster, crasher):
    crasher.arm()
    assert new_cluster.run("tenant", "create", "depot", check=False).returncode == 1
    assert crasher.has_crashed.wait(10)
    crasher.restart_controller()

    wait_until(lambda: "depot" in list_tenants(new_cluster), "the resumed creation")
    new_cluster.create_tenant("depot", "--if-not-exists")

    assert new_cluster.query("SELECT current_database()", name="depot") == [("depot",)]
    wait_until_only_active_tenants_remain(new_cluster)


def test_deletion_resumes_after_crash_at_each_step(new_cluster, crasher):
    for write_count in range(1, 5):
        new_cluster.create_tenant("depot")
        new_cluster.run("tenant", "flush", "depot")
        crasher.arm(write_count, counts_operations=True)
        new_cluster.run("tenant", "delete", "depot", "--purge", check=False)
        assert crasher.has_crashed.wait(10)
        crasher.restart_controller()

        wait_until_only_active_tenants_remain(new_cluster)
        assert list(list_tenants(new_cluster)) == ["main"]


def test_split_resumes_after_controller_crash(new_cluster, crasher):
    with WriteLoad(new_cluster.get_url()) as load:
        crasher.arm()
        new_cluster.run("tenant", "split", "main", check=False)
        assert crasher.has_crashed.wait(10)
        crasher.restart_controller()
        wait_until(lambda: list_tenants(new_cluster)["main"]["shard_count"] == 2, "the resumed split")
        new_cluster.run("tenant", "split", "main")
        load.wait_for_progress()
    assert not load.errors
    assert list_tenants(new_cluster)["main"]["shard_count"] == 4
    new_cluster.swap()
    load.check_durability()


def test_creation_without_keeper_quorum_fails_and_leaves_nothing(cluster):
    for keeper_id in ("keeper-1", "keeper-2"):
        cluster.stop_node(keeper_id)

    result = cluster.run("tenant", "create", "depot", check=False)

    assert result.returncode == 1 and "no quorum of keepers" in result.stderr
    wait_until(lambda: len(list_stored_timelines(cluster)) == 1, "the removal of the timeline")
    cluster.start_node("keeper-1")
    cluster.create_tenant("depot")
    cluster.start_node("keeper-2")
    cluster.wait_until_up("keeper-2")
    cluster.stop_node("keeper-3")
    cluster.query("CREATE TABLE parcel ()", name="depot")
    cluster.start_node("keeper-3")
    wait_until_only_active_tenants_remain(cluster)


def test_deletion_frees_name_during_outages_and_data_afterwards(cluster):
    cluster.create_tenant("depot")
    cluster.run("tenant", "flush", "depot")
    cluster.kill_node("keeper-3")
    cluster.run("blob", "fault", "--outage")

    cluster.run("tenant", "delete", "depot", "--purge")

    cluster.run("blob", "fault", "--clear")
    cluster.create_tenant("depot")
    cluster.start_node("keeper-3")
    wait_until_only_active_tenants_remain(cluster)


def test_concurrent_creations_of_one_name_have_one_winner(cluster):
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        results = list(pool.map(lambda _: cluster.run("tenant", "create", "depot", check=False), range(8)))

    assert sorted(result.returncode for result in results) == [0] + [1] * 7
    wait_until_only_active_tenants_remain(cluster)


@pytest.mark.parametrize(
    "setting, cause",
    [
        ("fsync=on", "requires the value"),
        ("port=1", "the agent sets it"),
        ("work_mem=many", "invalid value"),
        ("shared_bufers=1GB", "unrecognized"),
        ("shared_buffers=4TB", "shared memory"),
        ("baton.readahead_block=1", "baton.readahead_block"),
    ],
)
def test_invalid_setting_changes_nothing(shared_cluster, setting, cause):
    tenants = list_tenants(shared_cluster)

    for arguments in (["create", "depot", f"--set={setting}"], ["set", "main", setting]):
        result = shared_cluster.run("tenant", *arguments, check=False)
        assert result.returncode == 1 and cause in result.stderr

    assert list_tenants(shared_cluster) == tenants


def test_controller_compacts_etcd_history(new_cluster):
    new_cluster.start(node_options={"controller.etcd_compaction_interval": "200ms"})
    request = {"key": encode_base64("/baton/v1/catalog/identity"), "revision": 2}

    wait_until(lambda: "compacted" in call_etcd(new_cluster, "kv/range", request).get("message", ""), "a compaction")

    new_cluster.create_tenant("depot")

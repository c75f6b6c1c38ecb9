"""A move through the second bucket gives the right tenant with every commit, or fails before it changes anything."""

import pytest

from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.load import WriteLoad
from support.page_store import get_timeline
from support.second_bucket import wait_for_expiry


def delete_tenant(cluster, name):
    """Returns its timeline."""
    timeline = get_timeline(cluster, name)
    cluster.run("tenant", "delete", name)
    return timeline


def test_second_move_is_refused_until_the_abandoned_one_is_purged(cluster, bucket):
    insert_item(create_item_tenant(cluster, "depot"), 1)
    bucket.move_tenant(cluster, bucket, "depot")
    bucket.run("tenant", "restore", "depot", "--at", insert_item(bucket.get_url("depot"), 2))
    bucket.run("tenant", "delete", "depot")
    cluster.run("tenant", "undelete", "depot")
    insert_item(cluster.get_url("depot"), 3)
    cluster.run("tenant", "delete", "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    error = bucket.read_error(bucket, "restore", "--tenant=depot")
    assert "have diverged" in error
    bucket.run(*error.split("`")[1].split()[1:])
    bucket.run_backup(bucket, "restore", "--tenant=depot")
    assert list_items(bucket.get_url("depot")) == [1, 3]


def test_restoration_adds_no_second_history_to_an_active_tenant(cluster, bucket):
    cluster.run("tenant", "delete", "main", "--purge")
    time = insert_item(create_item_tenant(cluster, "depot"), 1)
    bucket.move_tenant(cluster, bucket, "depot")
    insert_item(bucket.get_url("depot"), 2)
    cluster.run("tenant", "undelete", "depot")
    cluster.run("tenant", "restore", "depot", "--at", time)
    cluster.run("tenant", "delete", "depot")
    bucket.run_backup(cluster, "create")
    assert "have diverged" in bucket.read_error(bucket, "restore", "--accept-data-loss")
    bucket.run("tenant", "delete", "depot")
    bucket.run("tenant", "undelete", "depot")
    assert list_items(bucket.get_url("depot")) == [1, 2]


def test_move_ignores_a_purged_tenant_of_the_same_name(cluster, bucket):
    insert_item(create_item_tenant(cluster, "depot"), 1)
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "delete", "depot", "--purge")
    insert_item(create_item_tenant(cluster, "depot"), 2)
    bucket.move_tenant(cluster, bucket, "depot")
    assert list_items(bucket.get_url("depot")) == [2]
    assert len(bucket.read_report(cluster, "verify")["timelines"]) == 1


@pytest.mark.parametrize("is_continuous", [False, True])
def test_move_with_a_keeper_down_names_that_keeper_and_loses_no_commit(cluster, bucket, is_continuous):
    cluster.create_tenant("depot")
    if is_continuous:
        bucket.run_backup(cluster, "create", "--continuous")
    cluster.stop_node("keeper-3")
    with WriteLoad(cluster.get_url("depot")) as load:
        cluster.run("tenant", "delete", "depot")
    assert "awaits keeper-3" in bucket.read_error(cluster, "create", "--tenant=depot")
    assert "may lack its last commits" in bucket.read_error(bucket, "restore", "--tenant=depot")
    for flags in (["--accept-data-loss"], []):
        bucket.run_backup(bucket, "restore", "--tenant=depot", *flags)
        load.url = bucket.get_url("depot")
        load.check_durability()
        bucket.run("tenant", "delete", "depot", "--purge")
        if flags:
            cluster.start_node("keeper-3")
            bucket.run_backup(cluster, "create", "--tenant=depot")


@pytest.mark.parametrize("latency_ms", [0, 300])
def test_move_beside_a_continuous_backup_waits_for_the_final_copy(cluster, bucket, latency_ms):
    url = create_item_tenant(cluster, "depot")
    cluster.run("tenant", "delete", "main", "--purge")
    bucket.run_backup(cluster, "create", "--continuous")
    bucket.run("blob", "fault", "--outage")
    run_sql(url, "INSERT INTO item SELECT generate_series(1, 1000)")
    cluster.run("tenant", "delete", "depot")
    bucket.run("blob", "fault", "--clear")
    bucket.run("blob", "fault", f"--latency-ms={latency_ms}")
    [entry] = bucket.read_report(cluster, "create", "--tenant=depot")["timelines"]
    assert entry["is_final"]
    cluster.run("backup", "stop")
    bucket.run("blob", "fault", "--clear")
    bucket.run_backup(bucket, "restore", "--tenant=depot")
    assert len(list_items(bucket.get_url("depot"))) == 1000


@pytest.mark.parametrize("flags", [[], ["--continuous"]], ids=["once", "continuous"])
def test_move_outlasts_the_shortest_retention(cluster, bucket, flags):
    insert_item(create_item_tenant(cluster, "depot", "--retention=1s"), 1)
    cluster.create_tenant("later", "--retention=1s", "--no-start")
    bucket.run_backup(cluster, "create", *flags)
    bucket.run_backup(cluster, "create", "--tenant=depot")
    timeline = delete_tenant(cluster, "depot")
    wait_for_expiry(cluster, delete_tenant(cluster, "later"))
    bucket.run_backup(cluster, "create", "--tenant=depot")
    wait_for_expiry(cluster, timeline)
    bucket.run_backup(cluster, "create")
    assert {entry["name"] for entry in bucket.read_report(cluster, "verify")["timelines"]} == {"main", "depot"}
    bucket.run_backup(bucket, "restore", "--tenant=depot")
    assert list_items(bucket.get_url("depot")) == [1]


def test_deleted_tenant_does_not_expire_until_its_copy_has_succeeded(cluster, bucket):
    insert_item(create_item_tenant(cluster, "depot", "--retention=20s"), 1)
    cluster.create_tenant("later", "--retention=20s", "--no-start")
    later_timeline = get_timeline(cluster, "later")
    bucket.run("blob", "fault", "--outage")
    cluster.run("tenant", "delete", "depot")
    bucket.read_error(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "delete", "later")
    wait_for_expiry(cluster, later_timeline)
    bucket.run("blob", "fault", "--clear")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    bucket.run_backup(bucket, "restore", "--tenant=depot")
    assert list_items(bucket.get_url("depot")) == [1]


def test_purge_at_the_first_site_keeps_the_copy_of_a_moved_tenant(cluster, bucket):
    insert_item(create_item_tenant(cluster, "depot"), 1)
    cluster.run("tenant", "delete", "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "delete", "depot", "--purge")
    bucket.run_backup(cluster, "create")
    bucket.run_backup(bucket, "restore", "--tenant=depot")
    assert list_items(bucket.get_url("depot")) == [1]

"""A controller's wrong clock removes no copy from the second bucket."""

from support.clocks import restart_with_clock_offset
from support.items import create_item_tenant, insert_item, list_items
from support.page_store import get_timeline
from support.second_bucket import wait_for_expiry


def test_copy_of_a_moved_tenant_outlasts_a_run_whose_clock_is_ahead(cluster, bucket):
    insert_item(create_item_tenant(cluster, "depot", "--retention=1s"), 1)
    timeline = get_timeline(cluster, "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "delete", "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    wait_for_expiry(cluster, timeline)

    restart_with_clock_offset(cluster, "controller-1", 2 * 24 * 3600)
    bucket.run_backup(cluster, "create")
    bucket.run_backup(bucket, "restore", "--tenant=depot")
    assert list_items(bucket.get_url("depot")) == [1]

"""A backup replaces or deletes a part of its copy only if the cluster's history contains that part."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.control_plane import make_s3_client
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.page_store import get_timeline, list_objects
from support.second_bucket import SecondBucket, destroy_site, wait_for_expiry, wait_for_streams
from support.waiting import wait_until


def start_without_main(site):
    site.run("up") if site.directory.exists() else site.start()
    site.run("tenant", "delete", "main", "--purge")


@pytest.fixture
def site(tmp_path):
    """A further small cluster without tenants."""
    site = SecondBucket(tmp_path / "site")
    try:
        start_without_main(site)
        yield site
    finally:
        site.destroy()


@pytest.mark.parametrize("is_streamed", [False, True])
def test_old_rehearsal_does_not_take_over_a_copy_with_later_commits(cluster, site, bucket, is_streamed):
    cluster.run("tenant", "delete", "main", "--purge")
    url = create_item_tenant(cluster, "depot")
    bucket.run_backup(cluster, "create", *["--continuous"] * is_streamed)
    bucket.run_backup(site, "restore", "--accept-data-loss")
    insert_item(url, 1)
    wait_for_streams(cluster) if is_streamed else bucket.run_backup(cluster, "create")
    destroy_site(cluster)
    assert 'later commits of tenant "depot"' in bucket.read_error(site, "create")
    site.run("tenant", "delete", "depot", "--purge")
    bucket.run_backup(site, "restore", "--accept-data-loss")
    assert list_items(site.get_url("depot")) == [1]
    bucket.run_backup(site, "create")


def test_tenant_moves_back_after_its_earlier_timelines_have_expired(cluster, site, bucket):
    insert_item(create_item_tenant(cluster, "depot"), 1)
    cluster.run("tenant", "delete", "depot")
    cluster.run("tenant", "undelete", "depot")
    timeline = get_timeline(cluster, "depot")
    bucket.move_tenant(cluster, site, "depot")
    insert_item(site.get_url("depot"), 2)
    site.run("tenant", "set", "depot", "--retention=1s")
    wait_for_expiry(site, timeline)
    site.run("tenant", "set", "depot", "--retention=1h")
    bucket.move_tenant(site, cluster, "depot")
    assert list_items(cluster.get_url("depot")) == [1, 2]


@pytest.mark.parametrize("is_streamed", [False, True])
def test_site_that_has_returned_to_a_snapshot_keeps_the_copies_of_its_later_commits(
    site, bucket, tmp_path, is_streamed
):
    for name in ("shorter", "longer", "restored"):
        time = insert_item(create_item_tenant(site, name), 1)
    site.stop()
    subprocess.run(["cp", "-a", "--sparse=always", site.directory, tmp_path / "snapshot"], check=True)
    start_without_main(site)
    site.run("tenant", "restore", "restored", "--at", time)
    insert_item(create_item_tenant(site, "later"), 1)
    if is_streamed:
        bucket.run_backup(site, "create", "--continuous")
    names = {"shorter", "longer", "restored", "later"}
    for name in names:
        insert_item(site.get_url(name), 2)
    wait_for_streams(site) if is_streamed else bucket.run_backup(site, "create")
    site.destroy()

    shutil.move(tmp_path / "snapshot", site.directory)
    start_without_main(site)
    run_sql(site.get_url("longer"), "INSERT INTO item SELECT generate_series(3, 10000)")
    create_item_tenant(site, "new")
    result = bucket.run_backup(site, "create", check=False)
    states = {entry["name"]: entry["state"] for entry in json.loads(result.stdout)["timelines"]}
    assert states == {"shorter": "failed", "longer": "failed", "restored": "failed", "new": "active"}
    assert result.returncode == 1 and result.stderr.count("may have returned to an earlier state") == 3
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert {name: list_items(bucket.get_url(name)) for name in names} == dict.fromkeys(names, [1, 2])


def test_continuous_backup_keeps_the_copy_of_a_former_timeline_until_the_index_has_it(new_cluster, bucket):
    def count_index_versions():
        etags.add(client.head_object(Bucket="baton", Key="baton-backup/index")["ETag"])
        return len(etags)

    cluster, client, etags = new_cluster, make_s3_client(bucket), set()
    cluster.start(node_options={"controller.backup_interval": "3s"})
    url = create_item_tenant(cluster, "depot")
    early_time, late_time = insert_item(url, 1), insert_item(url, 2)
    former_timeline = get_timeline(cluster, "depot")
    cluster.run("tenant", "delete", "main", "--purge")
    cluster.run("tenant", "restore", "depot", "--at", early_time)
    # Without a quorum, only the former timeline can be copied.
    for node_id in ("keeper-1", "keeper-2"):
        cluster.stop_node(node_id)
    with ThreadPoolExecutor() as executor:
        executor.submit(bucket.run_backup, cluster, "create", "--continuous", check=False)
        wait_until(lambda: list_objects(bucket, f"manifests/{former_timeline}"), "the former timeline's copy")
        wait_until(lambda: count_index_versions() >= 3, "two collections of garbage, which write the index")
        for node_id in ("keeper-1", "keeper-2"):
            cluster.start_node(node_id)
    wait_until(lambda: len(bucket.read_report(cluster, "verify")["timelines"]) == 2, "both copies")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    bucket.run("tenant", "branch", "depot", "past", "--at", late_time)
    assert list_items(bucket.get_url("past")) == [1, 2]

"""A backup replaces or deletes a part of its copy only if the cluster's history contains that part."""

import contextlib
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.control_plane import call_etcd, encode_base64, list_etcd_keys, make_s3_client
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.page_store import get_timeline, list_objects
from support.processes import freeze_tree, resume_processes
from support.second_bucket import SecondBucket, destroy_site, replace_objects, wait_for_expiry, wait_for_streams
from support.waiting import wait_until


def start_without_main(site):
    site.run("up") if site.directory.exists() else site.start()
    site.run("tenant", "delete", "main", "--purge")


def take_snapshot(site, snapshot_directory):
    site.stop()
    subprocess.run(["cp", "-a", "--sparse=always", site.directory, snapshot_directory], check=True)
    start_without_main(site)


def take_live_snapshot(site, snapshot_directory):
    processes = [process for node in site.get_status()["nodes"] if node["pid"] for process in freeze_tree(node["pid"])]
    subprocess.run(["cp", "-a", "--sparse=always", site.directory, snapshot_directory], check=True)
    resume_processes(processes)


def revert_site(site, snapshot_directory):
    site.destroy()
    shutil.move(snapshot_directory, site.directory)
    start_without_main(site)


def expire_copied_wal(site, bucket, name):
    """Writes until the retention has deleted all WAL below the end of the tenant's copy."""

    def list_wal_ranges(cluster):
        """A key ends with the object's end and start, in hexadecimal numbers of one length."""
        return [key.rpartition("/")[2].split("-") for key in list_objects(cluster, f"{timeline}/wal/")]

    def has_expired():
        run_sql(site.get_url(name), "CREATE TABLE filler AS SELECT generate_series(1, 50000); DROP TABLE filler")
        site.run("tenant", "flush", name)
        return all(start_lsn >= copied_lsn for _, start_lsn in list_wal_ranges(site))

    timeline = get_timeline(site, name)
    copied_lsn, _ = max(list_wal_ranges(bucket))
    site.run("tenant", "set", name, "--retention=1s")
    wait_until(has_expired, "the retention", timeout=240, interval=1)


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
    assert 'later commits of tenant "depot"' in bucket.read_error(site, "create")
    bucket.run_backup(site, "restore", "--accept-data-loss")
    assert list_items(site.get_url("depot")) == [1]
    bucket.run_backup(site, "create")


@pytest.mark.parametrize("kept_names", [[], ["depot"]], ids=["all", "one"])
def test_recovered_site_takes_over_the_copy_of_a_tenant_that_it_has_purged(site, bucket, kept_names):
    for name in ["preview", *kept_names]:
        site.create_tenant(name, "--no-start")
    bucket.run_backup(site, "create")
    site.destroy()
    start_without_main(site)
    bucket.run_backup(site, "restore", "--accept-data-loss")
    site.run("tenant", "delete", "preview", "--purge")
    site.create_tenant("new", "--no-start")

    bucket.run_backup(site, "create")

    assert {entry["name"] for entry in bucket.read_report(site, "verify")["timelines"]} == {"new", *kept_names}


def test_old_rehearsal_does_not_take_over_the_held_copy_of_a_moved_tenant(cluster, site, bucket):
    url = create_item_tenant(cluster, "depot", "--retention=1s")
    timeline = get_timeline(cluster, "depot")
    bucket.run_backup(cluster, "create")
    bucket.run_backup(site, "restore", "--accept-data-loss")
    insert_item(url, 1)
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "delete", "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    wait_for_expiry(cluster, timeline)
    assert 'later commits of tenant "depot"' in bucket.read_error(site, "create")
    site.run("tenant", "delete", "depot", "--purge")
    bucket.run_backup(site, "create")
    bucket.run_backup(site, "restore", "--tenant=depot")
    assert list_items(site.get_url("depot")) == [1]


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
    take_snapshot(site, tmp_path / "snapshot")
    site.run("tenant", "restore", "restored", "--at", time)
    insert_item(create_item_tenant(site, "later"), 1)
    if is_streamed:
        bucket.run_backup(site, "create", "--continuous")
    names = {"shorter", "longer", "restored", "later"}
    for name in names:
        insert_item(site.get_url(name), 2)
    wait_for_streams(site) if is_streamed else bucket.run_backup(site, "create")

    revert_site(site, tmp_path / "snapshot")
    run_sql(site.get_url("longer"), "INSERT INTO item SELECT generate_series(3, 10000)")
    create_item_tenant(site, "new")
    result = bucket.run_backup(site, "create", check=False)
    states = {entry["name"]: entry["state"] for entry in json.loads(result.stdout)["timelines"]}
    assert states == {"shorter": "failed", "longer": "failed", "restored": "failed", "new": "active"}
    assert result.returncode == 1 and result.stderr.count("may have returned to an earlier state") == 3
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert {name: list_items(bucket.get_url(name)) for name in names} == dict.fromkeys(names, [1, 2])


def test_diverged_copy_outlasts_the_timeline_and_the_wal_that_show_the_divergence(site, bucket, tmp_path):
    def list_failed_tenants():
        entries = json.loads(bucket.run_backup(site, "create", check=False).stdout)["timelines"]
        assert {entry["state"] for entry in entries} == {"failed"}
        return {entry["name"] for entry in entries}

    names = {"restored", "undeleted", "deleted", "longer"}
    times = {name: insert_item(create_item_tenant(site, name), 1) for name in names}
    timelines = {name: get_timeline(site, name) for name in names}
    take_snapshot(site, tmp_path / "snapshot")
    for name in names:
        insert_item(site.get_url(name), 2)
    bucket.run_backup(site, "create")

    revert_site(site, tmp_path / "snapshot")
    site.run("tenant", "restore", "restored", "--at", times["restored"])
    site.run("tenant", "delete", "undeleted")
    site.run("tenant", "undelete", "undeleted")
    run_sql(site.get_url("longer"), "INSERT INTO item SELECT generate_series(3, 10000)")
    assert list_failed_tenants() == names

    for name in names - {"longer"}:
        site.run("tenant", "set", name, "--retention=1s")
    site.run("tenant", "delete", "deleted")
    for name in names - {"longer"}:
        wait_for_expiry(site, timelines[name])
    # Stands for the retention, which deletes the WAL at the copy's end.
    site.run("tenant", "flush", "longer")
    with replace_objects(site, f"{timelines['longer']}/wal/"):
        assert "other commits" in bucket.read_error(site, "create", "--tenant=longer")
    assert list_failed_tenants() == names - {"deleted"}

    for name in names - {"deleted"}:
        site.run("tenant", "delete", name, "--purge")
    bucket.run_backup(site, "restore", "--accept-data-loss")
    assert {name: list_items(site.get_url(name)) for name in names} == dict.fromkeys(names, [1, 2])
    bucket.run_backup(site, "create")
    assert not list_objects(bucket, "diverged/")


def test_first_run_after_the_retention_keeps_a_copy_with_other_commits(site, bucket, tmp_path):
    names = {"diverged", "continued"}
    for name in names:
        insert_item(create_item_tenant(site, name), 1)
    bucket.run_backup(site, "create")
    take_snapshot(site, tmp_path / "snapshot")
    insert_item(site.get_url("diverged"), 2)
    bucket.run_backup(site, "create", "--tenant=diverged")

    revert_site(site, tmp_path / "snapshot")
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda name: expire_copied_wal(site, bucket, name), names))
    entries = json.loads(bucket.run_backup(site, "create", check=False).stdout)["timelines"]
    assert {entry["name"]: entry["state"] for entry in entries} == {"diverged": "failed", "continued": "active"}
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("diverged")) == [1, 2]


def remove_objects(site, substring):
    keys = list_objects(site, substring)
    assert keys
    for key in keys:
        make_s3_client(site).delete_object(Bucket="baton", Key=key)


def write_beyond_copy(site, name):
    """Commits more WAL than the copy has, and deletes the WAL at the copy's end, as the retention would."""
    run_sql(site.get_url(name), "CREATE TABLE filler AS SELECT generate_series(1, 50000)")
    site.run("tenant", "flush", name)
    prefix = f"{get_timeline(site, name)}/wal/"
    expired_keys = list_objects(site, prefix)
    insert_item(site.get_url(name), 3)
    point = insert_item(site.get_url(name), 4)
    site.run("tenant", "flush", name)
    return point, expired_keys


def end_timelines_without_compared_wal(site, names):
    """Continues each of names beyond its copy, and then does what the name says."""
    for name in names:
        point, expired_keys = write_beyond_copy(site, name)
        timeline = get_timeline(site, name)
        if name in ("restored", "expired"):
            site.run("tenant", "restore", name, "--at", point)
        if name in ("undeleted", "purged"):
            site.run("tenant", "delete", name, *["--purge"] * (name == "purged"))
        if name == "undeleted":
            site.run("tenant", "undelete", name)
        if name == "expired":
            site.run("tenant", "set", name, "--retention=1s")
            wait_for_expiry(site, timeline)
        for key in expired_keys:
            make_s3_client(site).delete_object(Bucket="baton", Key=key)


@pytest.mark.parametrize("names", [("restored", "undeleted"), ("expired", "purged")], ids="-".join)
def test_first_run_after_a_snapshot_keeps_the_copies_of_ended_timelines(site, bucket, tmp_path, names):
    for name in names:
        insert_item(create_item_tenant(site, name), 1)
    take_snapshot(site, tmp_path / "snapshot")
    for name in names:
        insert_item(site.get_url(name), 2)
    bucket.run_backup(site, "create")

    revert_site(site, tmp_path / "snapshot")
    end_timelines_without_compared_wal(site, names)
    # This run compares neither copy, and the next one knows it.
    site.create_tenant("other", "--no-start")
    bucket.run_backup(site, "create", "--tenant=other")
    error = bucket.read_error(site, "create")

    assert all(f'keeps its copy of tenant "{name}"' in error for name in set(names) - {"purged"})
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert {name: list_items(bucket.get_url(name)) for name in names} == dict.fromkeys(names, [1, 2])


def test_first_run_after_a_snapshot_keeps_streamed_commits_without_wal_to_compare(site, bucket, tmp_path):
    insert_item(create_item_tenant(site, "depot"), 1)
    # The index gets a term that the snapshot has, because the tenant starts no primary until its next client.
    site.run("tenant", "set", "depot", "--suspend-after=1s")
    wait_until(lambda: not site.get_tenant("depot")["primary"], "the suspension")
    take_snapshot(site, tmp_path / "snapshot")
    bucket.run_backup(site, "create", "--continuous")
    insert_item(site.get_url("depot"), 2)
    wait_for_streams(site)

    revert_site(site, tmp_path / "snapshot")
    end_timelines_without_compared_wal(site, ["depot"])

    assert "keeps its copy" in bucket.read_error(site, "create")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1, 2]


def test_snapshot_during_a_continuous_backup_does_not_know_its_later_commits(site, bucket, tmp_path):
    def read_run_record():
        [key] = list_objects(bucket, "baton-backup/runs/")
        return make_s3_client(bucket).get_object(Bucket="baton", Key=key)["Body"].read()

    def has_recorded_progress():
        insert_item(site.get_url("restored"), 2)
        records.add(read_run_record())
        # The snapshot can have the successor of the first record, which was then still being written.
        return len(records) >= 3

    insert_item(create_item_tenant(site, "restored"), 1)
    bucket.run_backup(site, "create", "--continuous")
    processes = [process for node in site.get_status()["nodes"] for process in freeze_tree(node["pid"])]
    subprocess.run(["cp", "-a", "--sparse=always", site.directory, tmp_path / "snapshot"], check=True)
    records = {read_run_record()}
    resume_processes(processes)
    wait_until(has_recorded_progress, "two later records of the run", interval=1)
    wait_for_streams(site)
    expected = list_items(site.get_url("restored"))

    bucket.stop_node("blob-1")
    revert_site(site, tmp_path / "snapshot")
    site.run("backup", "stop")
    end_timelines_without_compared_wal(site, ["restored"])
    bucket.start_node("blob-1")

    assert "keeps its copy" in bucket.read_error(site, "create")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("restored")) == expected


def stream_marker_row(bucket, url, text):
    """Returns once a batch has the commit, which needs no controller."""

    def is_streamed():
        client = make_s3_client(bucket)
        with contextlib.suppress(client.exceptions.NoSuchKey):
            keys = list_objects(bucket, "/batches/")
            return any(text.encode() in client.get_object(Bucket="baton", Key=key)["Body"].read() for key in keys)

    # The header of a WAL page can split only one of the two copies.
    run_sql(url, f"SELECT pg_logical_emit_message(true, 'test', '{text * 2}')")
    wait_until(is_streamed, f"a batch with {text!r}")


@pytest.mark.parametrize("name, is_stopped", [("active", True), ("restored", True), ("restored", False)])
def test_snapshot_without_a_controller_does_not_hide_streamed_commits(site, bucket, tmp_path, name, is_stopped):
    url = create_item_tenant(site, name)
    bucket.run_backup(site, "create", "--continuous")
    insert_item(url, 1)
    wait_for_streams(site)
    site.stop_node("controller-1")
    take_live_snapshot(site, tmp_path / "snapshot")
    insert_item(url, 2)
    stream_marker_row(bucket, url, "after the snapshot")

    bucket.stop_node("blob-1")
    revert_site(site, tmp_path / "snapshot")
    if is_stopped:
        site.run("backup", "stop")
    end_timelines_without_compared_wal(site, [name])
    bucket.start_node("blob-1")

    if is_stopped:
        assert "keeps its copy" in bucket.read_error(site, "create")
    else:
        wait_until(lambda: "keeps its copy" in site.run("backup", "status", check=False).stderr, "the refusal")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url(name)) == [1, 2]


@pytest.mark.parametrize("restarted_part", ["controller", "site"])
def test_continuous_backup_that_no_snapshot_has_interrupted_needs_no_wal_to_compare(site, bucket, restarted_part):
    url = create_item_tenant(site, "restored")
    bucket.run_backup(site, "create", "--continuous")
    insert_item(url, 1)
    wait_for_streams(site)
    site.stop_node("controller-1")
    stream_marker_row(bucket, url, "after the last record")
    bucket.stop_node("blob-1")
    site.start_node("controller-1")
    site.run("backup", "stop")
    if restarted_part == "site":
        site.stop()
        start_without_main(site)
    end_timelines_without_compared_wal(site, ["restored"])
    bucket.start_node("blob-1")

    # Unlike the retention, this test has deleted WAL of restore points.
    assert "lacks restore points" in bucket.read_error(site, "create")
    bucket.run_backup(site, "create")
    assert not list_objects(bucket, "diverged/")


def test_term_of_the_streamed_wal_proves_a_copy_after_an_unknown_run(site, bucket):
    url = create_item_tenant(site, "depot")
    bucket.run_backup(site, "create", "--continuous")
    site.run("tenant", "swap", "depot")
    insert_item(url, 1)
    wait_for_streams(site)
    site.run("backup", "stop")
    end_timelines_without_compared_wal(site, ["depot"])
    [key] = list_etcd_keys(site, "/baton/v1/backup_runs/")
    call_etcd(site, "kv/deleterange", {"key": encode_base64(key)})
    remove_objects(site, "backup-runs/")

    # Unlike the retention, this test has deleted WAL of restore points.
    assert "lacks restore points" in bucket.read_error(site, "create")
    bucket.run_backup(site, "create")

    assert not list_objects(bucket, "diverged/")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1, 3, 4]


@pytest.mark.parametrize("lost_record", ["etcd", "bucket", "second_bucket"])
def test_known_run_needs_no_wal_to_compare(site, bucket, lost_record):
    """Release 0.2.0 writes no record to the second bucket."""
    insert_item(create_item_tenant(site, "restored"), 1)
    bucket.run_backup(site, "create")
    end_timelines_without_compared_wal(site, ["restored"])
    if lost_record == "etcd":
        [key] = list_etcd_keys(site, "/baton/v1/backup_runs/")
        call_etcd(site, "kv/deleterange", {"key": encode_base64(key)})
    elif lost_record == "bucket":
        remove_objects(site, "backup-runs/")
    else:
        remove_objects(bucket, "baton-backup/runs/")

    # Unlike the retention, this test has deleted WAL of restore points.
    assert "lacks restore points" in bucket.read_error(site, "create")
    bucket.run_backup(site, "create")

    assert not list_objects(bucket, "diverged/")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("restored")) == [1, 3, 4]


def test_recovered_site_takes_over_the_copy_of_a_held_tenant_that_has_expired(site, bucket):
    create_item_tenant(site, "depot")
    insert_item(create_item_tenant(site, "moved", "--retention=1s"), 1)
    timeline = get_timeline(site, "moved")
    bucket.run_backup(site, "create")
    bucket.run_backup(site, "create", "--tenant=moved")
    site.run("tenant", "delete", "moved")
    bucket.run_backup(site, "create", "--tenant=moved")
    site.destroy()
    start_without_main(site)
    bucket.run_backup(site, "restore", "--accept-data-loss")
    wait_for_expiry(site, timeline)
    bucket.run_backup(site, "create")
    assert "moved" in {entry["name"] for entry in bucket.read_report(site, "verify")["timelines"]}


def test_recovered_site_takes_over_the_copy_of_a_tenant_whose_expiry_has_passed(site, bucket):
    def wait_for_purge():
        wait_until(lambda: site.run("tenant", "show", "preview", check=False).returncode, "the expiry", timeout=120)
        wait_until(lambda: not list_etcd_keys(site, "/baton/v1/deletions/"), "the end of the retention")

    # On a busy machine, the tenant can expire before its copy.
    for expiry in ("5s", "20s", "80s"):
        site.create_tenant("preview", "--retention=1s", "--no-start")
        site.run("tenant", "set", "preview", f"--expires={expiry}")
        result = bucket.run_backup(site, "create", check=False)
        wait_for_purge()
        entries = bucket.read_report(site, "verify")["timelines"] if result.returncode == 0 else []
        if any(entry["state"] == "active" for entry in entries):
            break
    site.destroy()
    start_without_main(site)
    assert "another cluster" in bucket.read_error(site, "create")
    # A restoration drops a past expiry, so the test sets another.
    bucket.run_backup(site, "restore", "--accept-data-loss")
    site.run("tenant", "set", "preview", "--expires=1s")
    wait_for_purge()
    bucket.run_backup(site, "create")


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


def test_new_continuous_backup_keeps_the_stream_end_of_a_tenant_that_the_cluster_lacks(site, bucket, tmp_path):
    def stream_item(name):
        url = create_item_tenant(site, name)
        bucket.run_backup(site, "create", "--continuous")
        insert_item(url, 1)
        wait_for_streams(site)

    take_snapshot(site, tmp_path / "snapshot")
    stream_item("depot")
    revert_site(site, tmp_path / "snapshot")
    stream_item("shop")
    site.run("backup", "stop")
    bucket.run_backup(site, "verify", "--tenant=depot")

    with replace_objects(bucket, "/batches/"):
        assert "streamed WAL from" in bucket.read_error(site, "verify", "--tenant=depot")

"""`backup verify` and `backup restore` succeed only for a copy with every commit and restore point."""

import itertools

import pytest

from support.control_plane import make_s3_client
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.page_store import get_timeline, list_objects
from support.second_bucket import destroy_site, replace_objects, wait_for_streams
from support.waiting import wait_until

STREAM_ENDS_KEY = "baton-backup/stream-ends"


def read_object(site, key):
    return make_s3_client(site).get_object(Bucket="baton", Key=key)["Body"].read()


def insert_label(url, label):
    """The header of a WAL page can split only one of the row's two copies of the label."""
    run_sql(url, f"INSERT INTO parcel VALUES ('{label}', '{label}')")


def stream_labels(cluster, bucket):
    """Streams each of three rows of `depot` in a batch of its own, and returns the keys of those batches."""
    url = create_item_tenant(cluster, "depot")
    run_sql(url, "CREATE TABLE parcel (label text, label_copy text)")
    bucket.run_backup(cluster, "create", "--continuous")
    labels = [f"parcel-label-{index}" for index in range(3)]
    for label in labels:
        insert_label(url, label)
        wait_for_streams(cluster)
    cluster.run("backup", "stop")
    contents = {key: read_object(bucket, key) for key in sorted(list_objects(bucket, "/batches/"))}
    return [next(key for key, content in contents.items() if label.encode() in content) for label in labels]


def test_damaged_or_missing_batch_is_reported_until_a_new_copy_replaces_it(cluster, bucket):
    keys = stream_labels(cluster, bucket)
    client = make_s3_client(bucket)
    for key in list_objects(bucket, "/batches/"):
        if key > keys[-1]:
            client.delete_object(Bucket="baton", Key=key)
    # It could show that the deleted batches had WAL.
    client.delete_object(Bucket="baton", Key=STREAM_ENDS_KEY)
    bucket.run_backup(cluster, "verify")
    for key in (keys[0], keys[-1]):
        content = read_object(bucket, key)
        for damaged in (content.replace(b"parcel-label", b"parcel-lapel"), content[:-1], b"X" + content[1:]):
            with replace_objects(bucket, key, damaged):
                assert f"{key} is damaged" in bucket.read_error(cluster, "verify")
    with replace_objects(bucket, keys[1]):
        assert "tenant depot" in bucket.read_error(cluster, "verify")
        assert "streamed WAL from" in bucket.read_error(bucket, "restore", "--tenant=depot", "--accept-data-loss")
        assert run_sql(bucket.get_url("depot"), "SELECT array_agg(label) FROM parcel") == ["parcel-label-0"]
        bucket.run_backup(cluster, "create")
        bucket.run_backup(cluster, "verify")


def test_deletion_of_the_last_batches_is_reported(cluster, bucket):
    cluster.run("tenant", "delete", "main", "--purge")
    url = create_item_tenant(cluster, "depot")
    bucket.run_backup(cluster, "create", "--continuous")
    insert_item(url, 1)
    wait_until(lambda: list_objects(bucket, STREAM_ENDS_KEY), "the record of the stream's end")
    cluster.run("backup", "stop")
    bucket.run_backup(cluster, "verify")
    with replace_objects(bucket, "/batches/"):
        assert "streamed WAL from" in bucket.read_error(cluster, "verify")
        assert "streamed WAL from" in bucket.read_error(bucket, "restore", "--accept-data-loss")
        bucket.run_backup(cluster, "create")
        bucket.run_backup(cluster, "verify")


def test_deletion_of_a_batch_is_reported_once_the_status_includes_it(cluster, bucket):
    cluster.run("tenant", "delete", "main", "--purge")
    url = create_item_tenant(cluster, "depot")
    run_sql(url, "CREATE TABLE parcel (label text, label_copy text)")
    bucket.run_backup(cluster, "create", "--continuous")
    run_sql(url, "INSERT INTO parcel VALUES ('first')")
    [path] = wait_until(lambda: list_objects(bucket, STREAM_ENDS_KEY), "the record of the stream's end").values()
    bucket.run("blob", "fault", "--latency-ms=1000")
    insert_label(url, "last-parcel-label")
    wait_for_streams(cluster)
    # The site is lost at this moment.
    stream_ends = path.read_bytes()
    destroy_site(cluster)
    bucket.stop_node("blob-1")
    path.write_bytes(stream_ends)
    batch_paths = [batch_path for _, batch_path in sorted(list_objects(bucket, "/batches/").items())]
    for batch_path in itertools.dropwhile(lambda other: b"last-parcel-label" not in other.read_bytes(), batch_paths):
        batch_path.unlink()
    bucket.start_node("blob-1")

    assert "streamed WAL from" in bucket.read_error(bucket, "verify")


def create_old_wal(cluster, bucket):
    """Gives `depot` three copied WAL objects below the end of its layers, and returns their common prefix."""
    url = create_item_tenant(cluster, "depot")
    for item in range(3):
        insert_item(url, item)
        cluster.run("tenant", "flush", "depot")
        bucket.run_backup(cluster, "create", "--tenant=depot")
    return f"{get_timeline(cluster, 'depot')}/wal/"


def test_missing_wal_of_restore_points_is_reported_but_blocks_no_restoration(cluster, bucket):
    prefix = create_old_wal(cluster, bucket)
    keys = sorted(list_objects(bucket, prefix))
    for key in keys[:2]:
        with replace_objects(bucket, key):
            assert "is missing" in bucket.read_error(cluster, "verify")
    make_s3_client(bucket).delete_object(Bucket="baton", Key=keys[0])
    assert "which restore points need" in bucket.read_error(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [0, 1, 2]
    assert "Unfinished restorations: 0" in bucket.run("backup", "status").stdout
    bucket.run_backup(cluster, "create", "--tenant=depot")
    bucket.run_backup(cluster, "verify")


def test_wal_that_the_cluster_itself_lacks_is_no_damage_of_the_copy(cluster, bucket):
    prefix = create_old_wal(cluster, bucket)
    make_s3_client(cluster).delete_object(Bucket="baton", Key=sorted(list_objects(cluster, prefix))[1])
    for key in list_objects(bucket, prefix):
        make_s3_client(bucket).delete_object(Bucket="baton", Key=key)
    assert "lacks restore points" in bucket.read_error(cluster, "create", "--tenant=depot")
    for arguments in (["create", "--tenant=depot"], ["verify"]):
        assert "which the cluster had lost" in bucket.run_backup(cluster, *arguments).stderr
    with replace_objects(bucket, min(list_objects(bucket, prefix))):
        assert "is missing" in bucket.read_error(cluster, "verify")


def test_copy_keeps_the_oldest_wal_that_the_cluster_has_lost(cluster, bucket):
    prefix = create_old_wal(cluster, bucket)
    copied_keys = set(list_objects(bucket, prefix))
    for key in sorted(list_objects(cluster, prefix))[:-1]:
        make_s3_client(cluster).delete_object(Bucket="baton", Key=key)

    assert "lacks" not in bucket.run_backup(cluster, "create", "--tenant=depot").stderr

    assert copied_keys <= set(list_objects(bucket, prefix))
    make_s3_client(bucket).delete_object(Bucket="baton", Key=min(copied_keys))
    assert "lacks restore points" in bucket.read_error(cluster, "create", "--tenant=depot")


def test_copy_keeps_the_streamed_wal_that_the_cluster_has_lost(cluster, bucket):
    cluster.run("tenant", "delete", "main", "--purge")
    url = create_item_tenant(cluster, "depot")
    bucket.run_backup(cluster, "create", "--continuous")
    point = insert_item(url, 1)
    for item in (2, 3):
        insert_item(url, item)
        cluster.run("tenant", "flush", "depot")
    wait_for_streams(cluster)
    cluster.run("backup", "stop")
    for key in sorted(list_objects(cluster, f"{get_timeline(cluster, 'depot')}/wal/"))[:-1]:
        make_s3_client(cluster).delete_object(Bucket="baton", Key=key)

    assert "lacks" not in bucket.run_backup(cluster, "create").stderr

    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    bucket.run("tenant", "branch", "depot", "early", "--at", point)
    assert list_items(bucket.get_url("early")) == [1]


@pytest.fixture
def history_cluster(new_cluster):
    options = {"memtable_size": "1MB", "manifest_history_layers": 1, "deletion_delay": "1s"}
    new_cluster.start(node_options={f"pageserver.{name}": value for name, value in options.items()})
    return new_cluster


def test_restoration_takes_the_repaired_history_object(history_cluster, bucket):
    def create_history_object():
        run_sql(url, "CREATE TABLE filler AS SELECT sha512(id::text::bytea) FROM generate_series(1, 50000) AS id")
        run_sql(url, "DROP TABLE filler")
        cluster.query("CHECKPOINT", name="depot", admin=True)
        cluster.run("tenant", "flush", "depot")
        return list_objects(cluster, "/history-")

    cluster = history_cluster
    url = create_item_tenant(cluster, "depot")
    point = insert_item(url, 1)
    cluster.run("tenant", "flush", "depot")
    insert_item(url, 2)
    wait_until(create_history_object, "a history object", timeout=300)
    wait_until(
        lambda: bucket.run_backup(cluster, "create", "--tenant=depot") and list_objects(bucket, "/history-"),
        "the copy of the history object",
    )
    key = min(list_objects(bucket, "/history-"))
    content = read_object(bucket, key)
    with replace_objects(bucket, key, content[:-5]):
        assert "is damaged" in bucket.read_error(bucket, "restore", "--accept-data-loss")
        assert list_items(bucket.get_url("depot")) == [1, 2]
    wait_until(
        lambda: bucket.run_backup(bucket, "restore", "--accept-data-loss", check=False).returncode == 0,
        "the end of the restoration",
    )
    assert read_object(bucket, key.removeprefix("baton-backup/objects/")) == content
    bucket.run("tenant", "branch", "depot", "early", "--at", point)
    assert list_items(bucket.get_url("early")) == [1]

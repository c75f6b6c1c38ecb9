"""`backup restore` reports that the cluster has all data only when the copy has ended."""

import contextlib
import json
import subprocess

from support.cluster import BATON
from support.page_store import SMALL_LAYER_OPTIONS, create_items, get_digest
from support.second_bucket import SecondBucket, destroy_site, start_empty_site

# Exceeds the 60 s for which a command tolerates errors.
SLOW_COPY_SECONDS = 70


def test_errors_of_the_continuous_backup_do_not_end_the_wait(new_cluster, bucket, tmp_path):
    cluster, failed_bucket = new_cluster, SecondBucket(tmp_path / "failed-bucket")
    cluster.start(node_options=SMALL_LAYER_OPTIONS)
    create_items(cluster, "main", 150_000)
    digest = get_digest(cluster, "main")
    cluster.run("tenant", "flush", "main")
    bucket.run_backup(cluster, "create")
    destroy_site(cluster)
    start_empty_site(cluster)
    with contextlib.ExitStack() as stack:
        stack.callback(failed_bucket.destroy)
        failed_bucket.start()
        failed_bucket.run_backup(cluster, "create", "--continuous")

    bucket.run("blob", "fault", "--latency-ms=2000")
    command = [
        BATON,
        "--dir",
        cluster.directory,
        "backup",
        "restore",
        "--accept-data-loss",
        "--from",
        bucket.settings_path,
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as process:
        assert any("the tenants accept connections" in line for line in process.stderr)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(SLOW_COPY_SECONDS)
        if process.returncode is None:
            bucket.run("blob", "fault", "--clear")
        assert "has all restored data" in process.stderr.read()

    assert (
        json.loads(cluster.run("backup", "status", "--json", check=False).stdout)["unfinished_restoration_count"] == 0
    )
    bucket.kill_node("blob-1")
    assert get_digest(cluster, "main") == digest

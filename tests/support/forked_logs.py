"""Two committed histories of `main`, after a cluster was restored from a backup and a newer keeper disk returns."""

import shutil

from support.monitoring import get_http_addresses, list_metric_values
from support.waiting import wait_until

STORAGE_NODE_IDS = ["keeper-1", "keeper-2", "keeper-3", "etcd-1", "pageserver-1", "pageserver-2", "blob-1"]


def write_two_histories(cluster, snapshot_directory, longer_history):
    """Leaves the cluster on the history "second". Only a detached disk of keeper-2 has the history "first"."""

    def insert_rows(history):
        row_count = 5000 if history == longer_history else 10
        cluster.query("INSERT INTO notes SELECT %s FROM generate_series(1, %s)", (history, row_count))
        cluster.run("tenant", "flush", "main")

    cluster.query("CREATE TABLE notes AS SELECT 'common' AS history")
    data_directory = cluster.directory / "data"
    cluster.stop()
    for node_id in STORAGE_NODE_IDS:
        shutil.copytree(data_directory / node_id, snapshot_directory / node_id, ignore=shutil.ignore_patterns("*.sock"))
    cluster.start()
    insert_rows("first")
    cluster.stop()
    (data_directory / "keeper-2").rename(data_directory / "first-history")
    for node_id in STORAGE_NODE_IDS:
        shutil.rmtree(data_directory / node_id, ignore_errors=True)
        shutil.move(snapshot_directory / node_id, data_directory / node_id)
    cluster.start()
    insert_rows("second")


def attach_first_history(cluster):
    """Returns once all keepers have noticed the fork."""
    cluster.kill_node("keeper-2", wipe=True)
    (cluster.directory / "data/first-history").rename(cluster.directory / "data/keeper-2")
    cluster.start_node("keeper-2")
    addresses = get_http_addresses(cluster).values()
    wait_until(lambda: list_metric_values(addresses, "baton_keeper_log_is_diverged", "main") == [1] * 3, "the fork")

"""Two committed histories, after a cluster was restored from a backup and a newer keeper disk returns."""

import contextlib
import shutil

import psycopg
import pytest

from support.forked_logs import STORAGE_NODE_IDS, attach_first_history, write_two_histories
from support.rpc import call_node
from support.waiting import wait_until


@pytest.mark.parametrize("longer_history", ["first", "second"])
def test_diverged_tenant_stops_and_is_recovered_with_the_longer_history(new_cluster, tmp_path, longer_history):
    cluster = new_cluster
    cluster.start()
    write_two_histories(cluster, tmp_path, longer_history)

    attach_first_history(cluster)
    assert cluster.get_tenant()["state"] == "diverged"
    with pytest.raises(psycopg.OperationalError, match="diverged"):
        cluster.query("SELECT 1")

    assert "Two histories diverge" in cluster.run("tenant", "recover", "main", "--accept-data-loss").stdout
    rows = cluster.query("SELECT history, count(*) FROM notes GROUP BY 1 ORDER BY 1")
    assert rows == [("common", 1), (longer_history, 5000)]


@pytest.mark.parametrize("content", ["pages", "wal", "cache"])
def test_machines_that_are_older_than_object_storage_refuse_writes_until_a_recovery(new_cluster, tmp_path, content):
    """Object storage has only the pages or the WAL of the later commits, or only the owner's cache has them."""
    cluster = new_cluster
    node_options = {"pageserver.seal_interval": "1h"} if content == "wal" else {"keeper.upload_age": "1h"}
    cluster.start(node_options=node_options)
    cluster.query("CREATE TABLE notes AS SELECT 'common' AS history")
    current_id = cluster.get_tenant()["pageservers"][0] if content == "cache" else "blob-1"
    node_ids = [node_id for node_id in STORAGE_NODE_IDS if node_id != current_id]
    cluster.stop()
    for node_id in node_ids:
        shutil.copytree(
            cluster.directory / "data" / node_id, tmp_path / node_id, ignore=shutil.ignore_patterns("*.sock")
        )
    cluster.start()
    cluster.query("INSERT INTO notes SELECT 'later' FROM generate_series(1, 5000)")
    [(lsn,)] = cluster.query("SELECT pg_current_wal_lsn() - '0/0'")
    tenant = cluster.get_tenant()
    request = f"timeline: 0x{tenant['timeline']} lsn: {lsn}"
    if content != "wal":
        call_node(
            cluster,
            tenant["pageservers"][0],
            "FlushTimelineRequest",
            f"{request} shard {{ count: 1 }}",
            "TimelineStatus",
        )
    else:
        call_node(cluster, "keeper-1", "UploadLogRequest", request, "LogState")
    cluster.stop()
    for node_id in node_ids:
        shutil.rmtree(cluster.directory / "data" / node_id)
        shutil.move(tmp_path / node_id, cluster.directory / "data" / node_id)
    for node_id in sorted(cluster.list_local_node_ids(), key=lambda node_id: node_id.startswith("agent")):
        cluster.start_node(node_id)

    def has_failed_start():
        with contextlib.suppress(psycopg.OperationalError):
            cluster.connect(connect_timeout=2).close()
            pytest.fail("a primary has started on the older log")
        return "beyond the keepers' log" in cluster.run("tenant", "events", "main").stdout

    wait_until(has_failed_start, "a failed start")
    assert cluster.get_tenant()["health"] == "unavailable"
    cluster.run("tenant", "recover", "main", "--accept-data-loss")
    cluster.query("INSERT INTO notes VALUES ('new')")
    cluster.swap()
    rows = cluster.query("SELECT history, count(*) FROM notes GROUP BY 1 ORDER BY 1")
    assert rows == [("common", 1), ("later", 5000), ("new", 1)]

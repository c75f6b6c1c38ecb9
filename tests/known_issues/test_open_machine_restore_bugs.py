"""The open bugs after machines were restored from a backup that is older than object storage."""

import contextlib

from support.control_plane import call_etcd, list_etcd_keys
from support.items import list_items
from support.known_issues import expect_bug, mark_open_bug
from support.restored_machines import advance_revision, restore_and_change_etcd, restore_machines, start_nodes
from support.rpc import call_node
from support.waiting import wait_until


def upload_pages(cluster):
    """Has the shard's owner upload its layers. Unlike `tenant flush`, this does not make the keepers upload WAL."""
    tenant = cluster.get_tenant()
    [(lsn,)] = cluster.query("SELECT pg_current_wal_lsn() - '0/0'")
    request = f"timeline: 0x{tenant['timeline']} shard {{ count: 1 }} lsn: {lsn}"
    call_node(cluster, tenant["pageservers"][0], "FlushTimelineRequest", request, "TimelineStatus")


@mark_open_bug(is_timing_dependent=True)
def test_older_copy_of_etcd_is_rejected_after_a_compaction(cluster, tmp_path):
    restore_and_change_etcd(cluster, tmp_path)
    assert "header" in call_etcd(cluster, "kv/compaction", {"revision": advance_revision(cluster)})
    cluster.start_node("blob-1")

    def is_etcd_rejected():
        return not list_etcd_keys(cluster, "/baton/v1/catalog/identity")

    def attempt_backup():
        with contextlib.suppress(AssertionError):
            call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
            return True
        return False

    with expect_bug():
        wait_until(lambda: is_etcd_rejected() or attempt_backup(), "the comparison of etcd with the backup")
        assert is_etcd_rejected(), 'the controller has backed up a catalog that lacks tenant "late"'


# The commits are retained if a keeper has uploaded their WAL.
@mark_open_bug(is_timing_dependent=True)
def test_deletion_without_page_servers_retains_commits_that_exist_only_as_pages(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options={"keeper.upload_age": "1h"})
    restore_machines(cluster, tmp_path, stopped_roles=("agent", "pageserver"), upload_commits=upload_pages)
    cluster.run("tenant", "delete", "main")
    start_nodes(cluster, ["pageserver-1", "pageserver-2", "agent-1", "agent-2"])

    with expect_bug():
        wait_until(lambda: cluster.run("tenant", "undelete", "main", check=False).returncode == 0, "the undeletion")
        assert list_items(cluster.get_url()) == [1, 2]

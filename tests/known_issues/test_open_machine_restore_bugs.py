"""The open bugs after machines were restored from a backup that is older than object storage."""

import contextlib

from support.control_plane import call_etcd, list_etcd_keys
from support.known_issues import expect_bug, mark_open_bug
from support.restored_machines import advance_revision, restore_and_change_etcd
from support.rpc import call_node
from support.waiting import wait_until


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

"""The open bugs of page servers after a rollback of the bucket."""

from support.bucket_copies import TRIMMING_OPTIONS, lose_uploads
from support.known_issues import expect_bug, mark_open_bug
from support.page_store import create_items, get_digest, get_timeline, list_objects
from support.storage import freeze_pageservers
from support.waiting import wait_until

TENANT = "shop"


# A page server that resumes can upload its memtable before it learns of the deletion.
@mark_open_bug(is_timing_dependent=True)
def test_deleted_tenant_keeps_commits_that_only_a_frozen_memtable_has(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", "1", node_options={**TRIMMING_OPTIONS, "pageserver.seal_interval": "1h"})
    cluster.create_tenant(TENANT)
    cluster.query("CREATE TABLE earlier ()", name=TENANT)
    cluster.run("tenant", "flush", TENANT)
    prefix = f"{get_timeline(cluster, TENANT)}/wal/"
    with lose_uploads(cluster):
        object_count = len(list_objects(cluster, prefix))
        create_items(cluster, TENANT, 3_000)
        expected = get_digest(cluster, TENANT)
        wait_until(lambda: len(list_objects(cluster, prefix)) >= object_count + 2, "two more WAL objects")
        # A new compute starts only once the page server has ingested all WAL.
        cluster.wait_for_primary(TENANT, above_term=cluster.kill_primary(TENANT))
    with freeze_pageservers(cluster):
        cluster.run("tenant", "delete", TENANT)

    with expect_bug():
        wait_until(lambda: cluster.run("tenant", "undelete", TENANT, check=False).returncode == 0, "the undeletion", 5)
        assert get_digest(cluster, TENANT) == expected

"""A tenant from a backup assigns no transaction id that a lost site may have assigned."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.control_plane import make_s3_client
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.page_store import list_objects
from support.second_bucket import destroy_site
from support.waiting import wait_until

EPOCHS_PER_RANGE = 64
RANGE_COUNT = 1024


def roll_back_transactions(url, count=2000):
    """Returns the id of the last one, which is beyond those that a backup has reserved."""
    run_sql(url, f"DO $$ BEGIN FOR i IN 1..{count} LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$")
    with psycopg.connect(url) as connection, connection.transaction(force_rollback=True):
        return int(connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0])


def check_ids_are_skipped(url, lost_xids):
    assert roll_back_transactions(url, 4000) >> 32 > max(lost_xids) >> 32
    assert [run_sql(url, f"SELECT pg_xact_status('{xid}')") for xid in lost_xids] == [None] * len(lost_xids)


@pytest.mark.parametrize("is_branch", [False, True])
def test_ids_of_lost_restores_stay_unused_by_the_recovery_and_later_restores(cluster, bucket, is_branch):
    def restore_tenant(site):
        site.run("tenant", "restore", name, "--at", point)
        return site.get_url(name)

    name = "depot"
    point = insert_item(create_item_tenant(cluster, name), 1)
    # A branch starts in the epoch of its source, and its first restore moves to the next cycle of epochs.
    for branch_name in ("child", "grandchild", "descendant") if is_branch else ():
        insert_item(restore_tenant(cluster), 2)
        cluster.run("tenant", "branch", name, branch_name)
        name = branch_name
        point = insert_item(cluster.get_url(name), 3)
    insert_item(cluster.get_url(name), 4)
    bucket.run_backup(cluster, "create", f"--tenant={name}")
    lost_xids = [roll_back_transactions(restore_tenant(cluster)) for _ in range(2)]
    destroy_site(cluster)

    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    url = bucket.get_url(name)
    check_ids_are_skipped(url, lost_xids)
    recovered_xid = roll_back_transactions(url)
    bucket.swap(name)
    assert run_sql(url, f"SELECT pg_xact_status('{recovered_xid}')") == "aborted"
    bucket.run("tenant", "set", name, "--reset", "baton.data_lost_after")
    url = restore_tenant(bucket)
    check_ids_are_skipped(url, lost_xids)
    assert roll_back_transactions(url) >> 32 != recovered_xid >> 32


def test_changes_before_the_first_connection_do_not_cancel_the_skip(cluster, bucket):
    url = create_item_tenant(cluster, "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    lost_xid = roll_back_transactions(url)
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    bucket.run("tenant", "set", "depot", "--reset", "baton.data_lost_after")
    bucket.run("tenant", "set", "depot", "work_mem=8MB")
    bucket.run("tenant", "delete", "depot")
    bucket.run("tenant", "undelete", "depot")
    check_ids_are_skipped(bucket.get_url("depot"), [lost_xid])


@pytest.mark.parametrize("is_named", [False, True])
def test_final_copy_does_not_prove_that_the_tenant_stayed_deleted(cluster, bucket, is_named):
    insert_item(create_item_tenant(cluster, "depot"), 1)
    cluster.run("tenant", "delete", "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "undelete", "depot")
    lost_xid = roll_back_transactions(cluster.get_url("depot"))
    destroy_site(cluster)

    bucket.run_backup(bucket, "restore", "--accept-data-loss", *["--tenant=depot"] * is_named)
    if not is_named:
        bucket.run("tenant", "undelete", "depot")
    url = bucket.get_url("depot")
    check_ids_are_skipped(url, [lost_xid])
    assert list_items(url) == [1] and run_sql(url, "SHOW baton.data_lost_after") != ""


def test_recovery_takes_the_last_range_that_no_other_recovery_has_claimed(cluster, bucket):
    def recover_range():
        bucket.run_backup(bucket, "restore", "--accept-data-loss")
        epoch = roll_back_transactions(bucket.get_url("depot"), 1) >> 32
        bucket.run("tenant", "delete", "depot", "--purge")
        return epoch // EPOCHS_PER_RANGE

    create_item_tenant(cluster, "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    first_range = recover_range()
    [key] = list_objects(bucket, "/xid-ranges/")
    prefix, _, claimed_index = key.rpartition("/")
    client = make_s3_client(bucket)
    # These stand for the recoveries of other sites.
    keys = [f"{prefix}/{(int(claimed_index) + offset) % RANGE_COUNT}" for offset in range(2, RANGE_COUNT)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda other: client.put_object(Bucket="baton", Key=other, Body=b"claim"), keys))

    assert (recover_range() - first_range) % RANGE_COUNT == 1


def test_claim_stays_until_the_backup_drops_its_tenant(cluster, bucket):
    def list_claimed_ids():
        bucket.run_backup(cluster, "create")
        return {key.split("/")[-2] for key in list_objects(bucket, "/xid-ranges/")}

    create_item_tenant(cluster, "depot")
    tenant_ids = {name: cluster.get_tenant(name)["timeline"] for name in ("main", "depot")}
    bucket.run_backup(cluster, "create")
    bucket.recover_site(cluster)
    assert list_claimed_ids() == set(tenant_ids.values())
    cluster.run("tenant", "delete", "depot", "--purge")
    wait_until(lambda: list_claimed_ids() == {tenant_ids["main"]}, "the deletion of the claim")

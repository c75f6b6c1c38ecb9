"""A backup makes the page servers repair a tenant that an older copy of the cluster's bucket lacks."""

from support.bucket_copies import lose_uploads
from support.items import create_item_tenant, insert_item, list_items


def test_backup_of_an_unflushed_tenant_that_the_bucket_lacks(new_cluster, bucket):
    cluster = new_cluster
    # A follower polls the manifest, and would notice the older copy by itself.
    cluster.start("--pageservers=1")
    with lose_uploads(cluster):
        insert_item(create_item_tenant(cluster, "depot"), 1)
        cluster.run("tenant", "flush", "depot")

    assert "has every commit, but lacks restore points" in bucket.read_error(cluster, "create", "--tenant=depot")

    bucket.run_backup(bucket, "restore", "--tenant=depot", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1]

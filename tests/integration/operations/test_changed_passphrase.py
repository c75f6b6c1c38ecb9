"""The copy of a purged tenant keeps the passphrase that wrote it, and blocks no site recovery."""

from support.items import create_item_tenant, insert_item, list_items
from support.second_bucket import read_bucket_settings


def test_site_is_recovered_beside_a_copy_with_an_earlier_passphrase(cluster, bucket):
    def set_passphrase(text):
        bucket.settings_path.write_text(f'passphrase = "{text}"\n{read_bucket_settings(bucket)}')

    def get_password(site, name):
        return site.get_url(name).partition("@")[0]

    cluster.run("tenant", "delete", "main", "--purge")
    for name in ("shop", "moved"):
        insert_item(create_item_tenant(cluster, name), 1)
    set_passphrase("first")
    cluster.run("tenant", "delete", "moved")
    bucket.run_backup(cluster, "create", "--tenant=moved")
    cluster.run("tenant", "delete", "moved", "--purge")
    set_passphrase("second")
    bucket.run_backup(cluster, "create")

    assert 'passwords of tenant "moved"' in bucket.read_error(bucket, "restore", "--tenant=moved")
    set_passphrase("first")
    assert 'passwords of tenant "shop"' in bucket.read_error(bucket, "restore", "--accept-data-loss")
    set_passphrase("second")
    assert "tenant moved has new passwords" in bucket.run_backup(bucket, "restore", "--accept-data-loss").stderr

    assert get_password(bucket, "shop") == get_password(cluster, "shop")
    bucket.run("tenant", "undelete", "moved")
    assert [list_items(bucket.get_url(name)) for name in ("shop", "moved")] == [[1], [1]]

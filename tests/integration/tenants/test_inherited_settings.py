"""A tenant stays usable with settings that were accepted once, and would be refused as new ones."""

from support.items import create_item_tenant, insert_item, list_items
from support.tenant_records import rewrite_tenant_record


def test_missing_extension_is_refused_only_where_it_is_added(cluster):
    insert_item(create_item_tenant(cluster, "depot", "--set", "baton.allowed_extensions=bloom"), 1)
    # As from a release that checked no extension, or on an installation that has lost one.
    rewrite_tenant_record(cluster, "depot", lambda message: message.replace(b"bloom", b"gloom"))
    cluster.run("tenant", "delete", "depot")
    cluster.run("tenant", "undelete", "depot")
    cluster.run("tenant", "branch", "depot", "copy")
    cluster.run("tenant", "set", "depot", "work_mem=8MB", "--extension=bloom")
    assert list_items(cluster.get_url("depot")) == list_items(cluster.get_url("copy")) == [1]
    assert cluster.query("SHOW baton.allowed_extensions", name="depot", admin=True) == [("gloom,bloom",)]

    for arguments in (["set", "depot", "--extension=absent"], ["create", "other", "--extension=gloom"]):
        assert "which is not installed" in cluster.run("tenant", *arguments, check=False).stderr

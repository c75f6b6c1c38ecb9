"""Several tenants that have had the same name."""

import json

import pytest

from support.control_plane import list_etcd_keys
from support.items import create_item_tenant, insert_item, list_items
from support.waiting import wait_until


def list_ids(cluster, name, *flags):
    tenants = json.loads(cluster.run("tenant", "list", "--json", *flags).stdout)
    return [tenant["id"] for tenant in tenants if tenant["name"] == name]


def create_deleted_tenant(cluster, name, item):
    """Returns the tenant's id, and a time after the commit of item."""
    time = insert_item(create_item_tenant(cluster, name), item)
    [tenant_id] = list_ids(cluster, name)
    cluster.run("tenant", "delete", name)
    return tenant_id, time


@pytest.mark.parametrize("name", ["purged_while_active", "purged_by_id", "expired"])
def test_purge_and_its_repetition_spare_an_earlier_tenant_of_that_name(shared_cluster, name):
    cluster = shared_cluster
    tenant_id, _ = create_deleted_tenant(cluster, name, 1)
    cluster.create_tenant(name, "--no-start", *["--retention=1s"] * (name == "expired"))
    [later_id] = list_ids(cluster, name)
    key = f"/baton/v1/deletions/{cluster.get_tenant(name)['timeline']}"

    cluster.run("tenant", "delete", name, *["--purge"] * (name == "purged_while_active"))
    if name == "purged_by_id":
        cluster.run("tenant", "delete", "--purge", "--id", later_id)
    wait_until(lambda: not list_etcd_keys(cluster, key), "the end of the later tenant")
    cluster.run("tenant", "delete", name, "--purge", "--if-exists")
    assert f"--id {tenant_id}" in cluster.run("tenant", "delete", name, "--purge", check=False).stderr

    cluster.run("tenant", "undelete", name)
    assert list_items(cluster.get_url(name)) == [1]


def test_purge_of_an_ambiguous_name_needs_an_id(shared_cluster):
    cluster = shared_cluster
    tenant_ids = [create_deleted_tenant(cluster, "ambiguous", item)[0] for item in (1, 2)]

    result = cluster.run("tenant", "delete", "ambiguous", "--purge", "--if-exists", check=False)
    assert result.returncode == 1 and ", ".join(tenant_ids) in result.stderr
    assert cluster.run("tenant", "delete", "main", "--purge", "--id", tenant_ids[0], check=False).returncode == 1
    assert list_ids(cluster, "ambiguous", "--deleted") == tenant_ids and list_ids(cluster, "main")

    url = create_item_tenant(cluster, "ambiguous")
    insert_item(url, 3)
    cluster.run("tenant", "delete", "ambiguous", "--purge", "--id", tenant_ids[1])
    assert list_ids(cluster, "ambiguous", "--deleted") == tenant_ids[:1]
    cluster.run("tenant", "delete", "--purge", "--id", tenant_ids[0])
    assert list_ids(cluster, "ambiguous", "--deleted") == []
    assert list_items(url) == [3]


def test_undeletion_selects_by_id_or_time_and_keeps_the_id(shared_cluster):
    cluster = shared_cluster
    (first_id, first_time), (second_id, _) = (create_deleted_tenant(cluster, "selected", item) for item in (1, 2))

    for arguments, expected_id, expected_item in (
        (["selected"], second_id, 2),
        (["selected", "--at", first_time], first_id, 1),
        (["--id", second_id], second_id, 2),
    ):
        cluster.run("tenant", "undelete", *arguments)
        assert list_items(cluster.get_url("selected")) == [expected_item]
        assert list_ids(cluster, "selected") == [expected_id]
        assert set(list_ids(cluster, "selected", "--deleted")) == {first_id, second_id} - {expected_id}
        cluster.run("tenant", "delete", "selected")

    cluster.run("tenant", "undelete", "selected", "--id", first_id)
    cluster.run("tenant", "restore", "selected", "--at", first_time)
    assert list_ids(cluster, "selected") == [first_id]
    assert "already exists" in cluster.run("tenant", "undelete", "--id", second_id, check=False).stderr


def test_malformed_or_unknown_id_changes_nothing(shared_cluster):
    for command in (["undelete"], ["delete", "--purge"]):
        for flags, expected_status in (([], 2), (["--id", "main"], 2), (["--id", "0" * 16], 1)):
            assert shared_cluster.run("tenant", *command, *flags, check=False).returncode == expected_status
    assert shared_cluster.run("tenant", "delete", "main", "--id", "0" * 16, check=False).returncode == 1
    assert shared_cluster.query("SELECT 1") == [(1,)]

"""Opens the stored cluster of every version."""

import json
import shutil
import tomllib

import pytest

from stored_data.make_fixture import FIXTURE_DIRECTORY, get_fixture_path, make_fixture
from support.addresses import lock_host
from support.cluster import run_program
from support.waiting import wait_until

FIXTURE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))


def check_tenant(cluster, name, checks):
    with cluster.connect(name, options="-c enable_seqscan=off") as connection:
        for statement, expected_rows in checks:
            assert list(map(list, connection.execute(statement))) == expected_rows, (name, statement)


def check_cluster(cluster, expected):
    for name, tenant in expected["tenants"].items():
        assert cluster.get_url(name) == tenant["url"]
        check_tenant(cluster, name, tenant["checks"])
    cluster.run("tenant", "branch", "main", "history", "--at", expected["history"]["lsn"])
    check_tenant(cluster, "history", expected["history"]["checks"])


def check_logical_replication(cluster, slot_changes):
    statement = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table public.%'"
    assert [data for (data,) in cluster.query(statement, name="publisher", admin=True)] == slot_changes
    cluster.query("INSERT INTO scan VALUES (3)", name="publisher")
    statement = "SELECT array_agg(id ORDER BY id) FROM scan"
    wait_until(lambda: cluster.query(statement, name="subscriber") == [([1, 2, 3],)], "the subscription's rows")


def check_retained_histories(cluster, checks_by_tenant):
    cluster.run("tenant", "undelete", "deleted")
    cluster.run("tenant", "restore", "restored", "--undo")
    for name, checks in checks_by_tenant.items():
        check_tenant(cluster, name, checks)


def check_further_writes(cluster, names):
    """The current version adds its own files to the stored ones, and reads both back from object storage."""
    cluster.query("COMMIT PREPARED 'pending'")
    assert cluster.query("SELECT count(*) FROM parcel WHERE round = 4") == [(1,)]
    expected_rows, statement = {}, "SELECT count(*), md5(string_agg(parcel::text, ',' ORDER BY id)) FROM parcel"
    for name in names:
        cluster.query("UPDATE parcel SET round = 5 WHERE id % 2 = 0; INSERT INTO parcel (round) VALUES (5)", name=name)
        expected_rows[name] = cluster.query(statement, name=name)
        cluster.run("tenant", "flush", name)
    cluster.stop()
    remove_data_directories(cluster, "pageserver-*", "agent-*")
    cluster.start()
    assert {name: cluster.query(statement, name=name) for name in names} == expected_rows


def remove_data_directories(cluster, *patterns):
    for path in [path for pattern in patterns for path in cluster.directory.glob(f"data/{pattern}")]:
        shutil.rmtree(path)


def restore_catalog(cluster):
    """Leaves only the journals and object storage."""
    remove_data_directories(cluster, "etcd-*", "controller-*", "pageserver-*", "agent-*", "proxy-*")
    for path in list(cluster.directory.rglob("catalog.cache")):
        path.unlink()
    for node_id in cluster.list_local_node_ids():
        if not node_id.startswith("proxy"):
            cluster.start_node(node_id)
    wait_until(lambda: "controller-1" in cluster.run("status").stdout, "the controller's registration")
    cluster.run("catalog", "restore")


def open_fixture(cluster, fixture_path, is_catalog_lost):
    cluster.directory.mkdir()
    run_program("tar", "--extract", "--no-same-owner", "--file", fixture_path, "--directory", cluster.directory)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    # The journals and the catalog contain the nodes' addresses.
    layout = tomllib.loads((cluster.directory / "cluster.toml").read_text())["local"]
    cluster.host, cluster.base_port = layout["host"], int(layout["base_port"])
    with lock_host(cluster.host):
        try:
            if is_catalog_lost:
                restore_catalog(cluster)
            cluster.start()
            check_cluster(cluster, expected)
            # The fixture of 0.1.0 predates these features, and the catalog's backup of 57b6eab has no retained history.
            if fixture_path.name != "0.1.0.tar.xz":
                check_tenant(cluster, "suspended", expected["suspended_checks"])
                check_logical_replication(cluster, expected["slot_changes"])
                if not (is_catalog_lost and fixture_path.name == "0.1.0-57b6eab.tar.xz"):
                    check_retained_histories(cluster, expected["retained_checks"])
            check_further_writes(cluster, list(expected["tenants"]))
        finally:
            cluster.stop()


@pytest.mark.parametrize("is_catalog_lost", [False, True], ids=["every_disk", "journals_and_objects"])
@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_stored_cluster_opens(new_cluster, fixture_path, is_catalog_lost):
    open_fixture(new_cluster, fixture_path, is_catalog_lost)


def test_current_version_has_a_fixture():
    assert get_fixture_path() in FIXTURE_PATHS, "run `./baton make-fixture`"


def test_new_fixture_opens(new_cluster, tmp_path):
    make_fixture(tmp_path / "new.tar")
    open_fixture(new_cluster, tmp_path / "new.tar", is_catalog_lost=False)

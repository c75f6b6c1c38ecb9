"""Opens the stored cluster of every version."""

import contextlib
import json
import shutil
import socket
import time
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from stored_data.make_fixture import FIXTURE_DIRECTORY, get_fixture_path, make_fixture, run_second_bucket
from support.addresses import ETCD_PORT_OFFSET, lock_host
from support.cluster import REPOSITORY, run_program
from support.control_plane import make_s3_client
from support.node_options import spawn_node
from support.processes import kill_trees
from support.second_bucket import start_empty_site
from support.waiting import wait_until

FIXTURE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))
KILL_DELAYS_SECONDS = [0, 0.1, 0.2, 0.25, 0.3, 0.4, 0.6, 1, 2]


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


def check_dumped_token(cluster):
    """Both databases have the extension as the stored version created it."""
    cluster.query("SELECT baton.tag_transaction('dumped')")
    dump = run_program("pg_dump", "--data-only", "--exclude-schema=public", cluster.get_url()).stdout
    run_program("psql", "--set=ON_ERROR_STOP=1", cluster.get_url("history"), input=dump)
    assert cluster.query("SELECT baton.get_outcome('dumped')", name="history") == [("committed",)]


def get_ids_by_name(cluster, *flags):
    tenants = json.loads(cluster.run("tenant", "list", "--json", *flags).stdout)
    return {tenant["name"]: tenant["id"] for tenant in tenants}


def check_retained_histories(cluster, checks_by_tenant):
    expected_ids = get_ids_by_name(cluster) | get_ids_by_name(cluster, "--deleted")
    cluster.run("tenant", "undelete", "deleted")
    cluster.run("tenant", "restore", "restored", "--undo")
    assert get_ids_by_name(cluster) == expected_ids and len(set(expected_ids.values())) == len(expected_ids)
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


def interrupt_first_start(cluster):
    """Kills every node repeatedly, at increasing times after the first one has upgraded its data directory."""

    def has_upgraded_directory():
        return any("feature_level" in path.read_text() for path in cluster.directory.glob("data/*/node.identity"))

    (cluster.directory / "logs").mkdir(exist_ok=True)
    # `baton up` has yet to generate the proxies' certificate.
    node_ids = [node_id for node_id in cluster.list_local_node_ids() if not node_id.startswith("proxy")]
    for delay_seconds in KILL_DELAYS_SECONDS:
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(spawn_node(cluster, node_id)) for node_id in node_ids]
            stack.callback(kill_trees, [process.pid for process in processes])
            wait_until(has_upgraded_directory, "an upgraded data directory", interval=0.002)
            time.sleep(delay_seconds)
            assert [process.poll() for process in processes] == [None] * len(processes)


def start_keeper_beside_earlier_etcd(cluster):
    """The keeper must change no file. As under 0.1.0, this etcd has another certificate authority."""

    def is_etcd_listening():
        with socket.socket() as client:
            return client.connect_ex((cluster.host, cluster.base_port + ETCD_PORT_OFFSET)) == 0

    def read_files():
        paths = (cluster.directory / "data/keeper-1").rglob("*")
        return {path: path.read_bytes() for path in paths if path.is_file() and path.name != "node.lock"}

    (cluster.directory / "logs").mkdir(exist_ok=True)
    expected_files = read_files()
    (cluster.directory / "other-secret").touch(mode=0o600)
    (cluster.directory / "other-secret").write_text("x" * 32)
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(spawn_node(cluster, "etcd-1", "--secret_file=other-secret", "--data_dir=other-etcd"))
        stack.callback(etcd.terminate)
        wait_until(is_etcd_listening, "etcd's start")
        stack.callback(stack.enter_context(spawn_node(cluster, "keeper-1")).kill)
        wait_until(lambda: "is of Baton 0.1.0" in cluster.read_log("keeper-1"), "the keeper's warning")
    assert read_files() == expected_files


def open_fixture(cluster, fixture_path, preparations=()):
    """Runs the functions in `preparations` on the stopped cluster, then starts and checks it."""
    is_catalog_lost = restore_catalog in preparations
    cluster.directory.mkdir()
    run_program("tar", "--extract", "--no-same-owner", "--file", fixture_path, "--directory", cluster.directory)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    # The journals and the catalog contain the nodes' addresses.
    layout = tomllib.loads((cluster.directory / "cluster.toml").read_text())["local"]
    cluster.host, cluster.base_port = layout["host"], int(layout["base_port"])
    with lock_host(cluster.host):
        try:
            for prepare_cluster in preparations:
                prepare_cluster(cluster)
            cluster.start()
            check_cluster(cluster, expected)
            # The fixture of 0.1.0 predates these features, and the catalog's backup of 57b6eab has no retained history.
            if fixture_path.name != "0.1.0.tar.xz":
                check_tenant(cluster, "suspended", expected["suspended_checks"])
                check_logical_replication(cluster, expected["slot_changes"])
                if not (is_catalog_lost and fixture_path.name == "0.1.0-57b6eab.tar.xz"):
                    check_retained_histories(cluster, expected["retained_checks"])
            check_dumped_token(cluster)
            check_further_writes(cluster, list(expected["tenants"]))
        finally:
            cluster.stop()


@pytest.mark.parametrize("is_catalog_lost", [False, True], ids=["every_disk", "journals_and_objects"])
@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_stored_cluster_opens(new_cluster, fixture_path, is_catalog_lost):
    open_fixture(new_cluster, fixture_path, [restore_catalog] if is_catalog_lost else [])


@pytest.mark.parametrize("fixture_path", sorted(FIXTURE_DIRECTORY.glob("0.1.0*.tar.xz")), ids=lambda path: path.name)
def test_interrupted_upgrade_can_be_repeated(new_cluster, fixture_path):
    open_fixture(new_cluster, fixture_path, [start_keeper_beside_earlier_etcd, interrupt_first_start])


@pytest.mark.parametrize(
    "fixture_path", [path for path in FIXTURE_PATHS if not path.name.startswith("0.1.0")], ids=lambda path: path.name
)
def test_stored_backup_is_restored(new_cluster, fixture_path, tmp_path):
    cluster, directory = new_cluster, tmp_path / "second-bucket"
    members = ["./expected.json", "./second-bucket"]
    run_program("tar", "--extract", "--no-same-owner", "--file", fixture_path, "--directory", tmp_path, *members)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with run_second_bucket() as bucket:
        client = make_s3_client(bucket)
        for path in filter(Path.is_file, directory.rglob("*")):
            client.put_object(Bucket="baton", Key=str(path.relative_to(directory)), Body=path.read_bytes())
        start_empty_site(cluster)
        bucket.run_backup(cluster, "verify")
        bucket.run_backup(cluster, "restore", "--accept-data-loss")

    for name, checks in expected["backup_checks"].items():
        assert urlsplit(cluster.get_url(name)).password == urlsplit(expected["tenants"][name]["url"]).password
        cluster.run("tenant", "set", name, "--reset", "baton.data_lost_after")
        check_tenant(cluster, name, checks)
    cluster.run("tenant", "undelete", "deleted")
    cluster.run("tenant", "branch", "main", "history", "--at", expected["history"]["lsn"])
    cluster.run("tenant", "set", "history", "--reset", "baton.data_lost_after")
    check_tenant(cluster, "deleted", expected["retained_checks"]["deleted"])
    check_tenant(cluster, "history", expected["history"]["checks"])


def test_released_version_has_a_fixture():
    path = get_fixture_path()
    heading = f"## {path.name.removesuffix('.tar.xz')} (unreleased)"
    is_released = heading not in (REPOSITORY / "CHANGELOG.md").read_text().splitlines()
    assert (path in FIXTURE_PATHS) == is_released, "run `./baton make-fixture` for a release, and only then"


def test_new_fixture_opens(new_cluster, tmp_path):
    make_fixture(tmp_path / "new.tar")
    open_fixture(new_cluster, tmp_path / "new.tar")

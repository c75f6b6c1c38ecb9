"""Stores a small cluster of the current version, with queries and their results, as VERSION.tar.xz."""

import contextlib
import json
import os
import sys
import tempfile
from datetime import datetime, timezone
from pathlib import Path

from support.addresses import ETCD_PORT_OFFSET
from support.cluster import BATON, Cluster, run_program
from support.control_plane import make_s3_client
from support.page_store import list_objects
from support.second_bucket import SecondBucket
from support.waiting import wait_until

FIXTURE_DIRECTORY = Path(__file__).resolve().parent
SECRET = "public-test-fixture-not-a-secret-never-use"
# No history expires, however old the fixture becomes.
TENANT_OPTIONS = ["--retention=36500d", "--set=max_prepared_transactions=2"]
# Each is written again at the next start. The proxies' certificate would expire.
EXCLUDED_PATHS = [
    "logs",
    "run",
    "up.lock",
    "proxy.crt",
    "proxy.key",
    "data/etcd-1/tls",
    "data/agent-*/computes",
    "data/agent-*/logs",
]
PAGESERVER_OPTIONS = {"pageserver.memtable_size": "1MB", "pageserver.manifest_history_layers": 1}
SCHEMA = """
CREATE TABLE parcel (id serial PRIMARY KEY, round int, tags int[], label text);
CREATE INDEX ON parcel USING gin (tags);
CREATE INDEX ON parcel USING hash (round);
"""
CHECK_STATEMENTS = [
    "SELECT count(*), md5(string_agg(parcel::text, ',' ORDER BY id)) FROM parcel",
    "SELECT count(*), sum(id) FROM parcel WHERE id BETWEEN 50 AND 250",
    "SELECT count(*) FROM parcel WHERE tags @> '{3}'",
    "SELECT count(*) FROM parcel WHERE round = 2",
    "SELECT baton.get_outcome('round 1'), baton.get_outcome('unused')",
    "SELECT gid FROM pg_prepared_xacts",
]


def get_fixture_path():
    return FIXTURE_DIRECTORY / f"{run_program(BATON, '--version').stdout.split()[1]}.tar.xz"


def start_cluster(cluster):
    cluster.directory.mkdir(mode=0o700)
    (cluster.directory / "secret").touch(mode=0o600)
    (cluster.directory / "secret").write_text(SECRET + "\n")
    (cluster.directory / "cluster.toml").write_text(
        f'etcd = "https://{cluster.host}:{cluster.base_port + ETCD_PORT_OFFSET}"\nsecret_file = "secret"\n'
        f'local = {{host = "{cluster.host}", base_port = {cluster.base_port}}}\n'
    )
    keys = [f"{role}.object_store.secret_key" for role in ("keeper", "pageserver", "controller")] + ["blob.secret_key"]
    cluster.start(node_options={**dict.fromkeys(keys, SECRET), **PAGESERVER_OPTIONS})


def write_round(cluster, name, round_number):
    with cluster.connect(name) as connection, connection.transaction():
        connection.execute("SELECT baton.tag_transaction(%s)", (f"round {round_number}",))
        connection.execute(
            "INSERT INTO parcel (round, tags, label) SELECT %s, ARRAY[n %% 7, n %% 11], "
            "repeat(%s, CASE WHEN n = 1 THEN 200000 ELSE 5 END) FROM generate_series(1, 200) n",
            (round_number, name),
        )
        connection.execute("UPDATE parcel SET label = label || %s WHERE id %% 5 = 0", (str(round_number),))
        connection.execute("DELETE FROM parcel WHERE id %% 17 = %s", (round_number + 1,))


def move_runs_to_history(cluster):
    """Dropping most of a tenant's data causes a base run, which ends the need for the earlier runs."""
    cluster.query("CREATE TABLE filler AS SELECT repeat('x', 1900) FROM generate_series(1, 18000)")
    cluster.run("tenant", "flush", "main")
    cluster.query("DROP TABLE filler")

    def has_history_object():
        cluster.query("CHECKPOINT", admin=True)
        cluster.run("tenant", "flush", "main")
        return any("/history-" in key for key in list_objects(cluster))

    wait_until(has_history_object, "a history object", interval=1)


def record_checks(cluster, name):
    return [[statement, cluster.query(statement, name=name)] for statement in CHECK_STATEMENTS]


def create_parcel_tenant(cluster, name, *arguments):
    cluster.create_tenant(name, "--set=shared_buffers=16MB", *TENANT_OPTIONS, *arguments)
    cluster.query(SCHEMA, name=name)
    write_round(cluster, name, 1)


def create_restored_tenant(cluster):
    """Returns the checks of the replaced history."""
    create_parcel_tenant(cluster, "restored")
    lsn = cluster.query("SELECT baton.get_session_lsn()::text", name="restored")[0][0]
    write_round(cluster, "restored", 2)
    checks = record_checks(cluster, "restored")
    cluster.run("tenant", "restore", "restored", "--at", lsn)
    return checks


def create_subscription(cluster):
    for name in ("publisher", "subscriber"):
        cluster.create_tenant(name, "--set=shared_buffers=16MB", "--set=wal_level=logical", *TENANT_OPTIONS)
        cluster.query("CREATE TABLE scan (id int PRIMARY KEY)", name=name)
    with cluster.connect("publisher", admin=True) as connection:
        connection.execute("CREATE PUBLICATION scans FOR TABLE scan; INSERT INTO scan VALUES (1)")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    url = cluster.get_url("publisher", admin=True).partition("?")[0]
    cluster.query(f"CREATE SUBSCRIPTION scans CONNECTION '{url}' PUBLICATION scans", name="subscriber", admin=True)
    statement = "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"
    wait_until(lambda: cluster.query(statement, name="subscriber"), "the initial copy")


def create_suspended_tenant(cluster):
    """Returns the checks of its unlogged table."""
    cluster.create_tenant("suspended", "--set=shared_buffers=16MB", *TENANT_OPTIONS)
    cluster.query(SCHEMA.replace("CREATE TABLE", "CREATE UNLOGGED TABLE"), name="suspended")
    write_round(cluster, "suspended", 1)
    checks = record_checks(cluster, "suspended")
    cluster.run("tenant", "set", "suspended", "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant("suspended")["primary"] is None, "the suspension")
    return checks


@contextlib.contextmanager
def run_second_bucket():
    with tempfile.TemporaryDirectory(prefix="baton-fixture-") as parent_directory:
        bucket = SecondBucket(Path(parent_directory) / "bucket")
        try:
            bucket.start()
            bucket.settings_path.write_text(f'passphrase = "{SECRET}"\n{bucket.settings_path.read_text()}')
            yield bucket
        finally:
            bucket.destroy()


def store_backup(cluster, names):
    """Stores the objects of a continuous backup below second-bucket/, and returns the checks of `names` in it."""

    def has_all_commits():
        entries = bucket.read_report(cluster, "verify")["timelines"]
        return all(
            datetime.fromisoformat(entry["complete_until"]) > commit_time
            for entry in entries
            if entry["name"] in names and entry["state"] == "active"
        )

    with run_second_bucket() as bucket:
        bucket.run_backup(cluster, "create", "--continuous")
        # Only WAL batches have these commits.
        for name in names:
            write_round(cluster, name, 6)
        commit_time = datetime.now(timezone.utc)
        wait_until(has_all_commits, "the copy of the last commits", interval=1)
        checks = {name: record_checks(cluster, name) for name in names}
        cluster.run("backup", "stop")
        client, keys = make_s3_client(bucket), list(list_objects(bucket, "baton-backup/"))
        assert any("/batches/" in key for key in keys), keys
        for key in keys:
            path = cluster.directory / "second-bucket" / key
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(client.get_object(Bucket="baton", Key=key)["Body"].read())
    return checks


def fill_cluster(cluster):
    """Returns the content of expected.json."""
    cluster.run("tenant", "set", "main", TENANT_OPTIONS[0], "max_prepared_transactions=2")
    cluster.create_tenant("sharded", "--shards=2", *TENANT_OPTIONS)
    cluster.swap()
    for name in ("main", "sharded"):
        cluster.query(SCHEMA, name=name)
        write_round(cluster, name, 1)
        cluster.run("tenant", "flush", name)
    history = {"checks": record_checks(cluster, "main")}
    history["lsn"] = cluster.query("SELECT baton.get_session_lsn()::text")[0][0]
    cluster.run("tenant", "branch", "main", "branch", *TENANT_OPTIONS)
    move_runs_to_history(cluster)
    names = ("main", "sharded", "branch")
    for name in names:
        write_round(cluster, name, 2)
        cluster.query("VACUUM parcel", name=name)
        cluster.swap(name)
        cluster.run("tenant", "flush", name)
    replaced_checks = create_restored_tenant(cluster)
    create_parcel_tenant(cluster, "deleted")
    deleted_checks = record_checks(cluster, "deleted")
    cluster.run("tenant", "delete", "deleted")
    create_subscription(cluster)
    suspended_checks = create_suspended_tenant(cluster)
    names += ("restored",)
    backup_checks = store_backup(cluster, names)
    wait_for_catalog_backup(cluster)
    for pattern in ("/wal/", "/shard-0-2/layer-", "/shard-1-2/layer-", "/shard-1-2/manifest", "/family/"):
        assert any(pattern in key for key in list_objects(cluster)), pattern

    # These writes exist only in the keepers' journals.
    cluster.run("blob", "fault", "--outage")
    for name in names:
        write_round(cluster, name, 3)
    cluster.query("BEGIN; INSERT INTO parcel (round) VALUES (4); PREPARE TRANSACTION 'pending'")
    cluster.query("INSERT INTO scan VALUES (2)", name="publisher")
    tenants = {name: {"url": cluster.get_url(name), "checks": record_checks(cluster, name)} for name in names}
    return {
        "tenants": tenants,
        "history": history,
        "retained_checks": {"restored": replaced_checks, "deleted": deleted_checks},
        "suspended_checks": suspended_checks,
        "backup_checks": backup_checks,
        "slot_changes": ["table public.scan: INSERT: id[integer]:2"],
    }


def wait_for_catalog_backup(cluster):
    def get_etag():
        return make_s3_client(cluster).head_object(Bucket="baton", Key="catalog.backup")["ETag"]

    previous_etag = get_etag()
    cluster.run("tenant", "set", "branch", "work_mem=7MB")
    wait_until(lambda: get_etag() != previous_etag, "the catalog's backup")


def make_fixture(output_path):
    with tempfile.TemporaryDirectory(prefix="baton-fixture-") as parent_directory:
        cluster = Cluster(Path(parent_directory) / "cluster")
        try:
            start_cluster(cluster)
            expected = fill_cluster(cluster)
        finally:
            cluster.stop_if_configured()
        (cluster.directory / "expected.json").write_text(json.dumps(expected, indent=1))
        flags = ["--sparse", "--sort=name", "--owner=0", "--group=0", "--auto-compress"]
        flags += [f"--exclude=./{path}" for path in EXCLUDED_PATHS]
        # This dictionary spans the copies of a file on different nodes.
        environment = {**os.environ, "XZ_OPT": "--lzma2=dict=192MiB"}
        run_program("tar", "--create", *flags, "--file", output_path, ".", cwd=cluster.directory, env=environment)


if __name__ == "__main__":
    fixture_path = get_fixture_path()
    if fixture_path.exists():
        sys.exit(f"{fixture_path} exists, and a released version's fixture is never replaced")
    make_fixture(fixture_path)
    print(fixture_path)

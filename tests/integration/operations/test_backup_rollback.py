"""`baton backup roll-back` against a mock of a versioned bucket, with the objects of real backups."""

import pytest

from support.cluster import BATON, run_program
from support.control_plane import make_s3_client
from support.items import create_item_tenant, insert_item
from support.page_store import list_objects
from support.second_bucket import SecondBucket, wait_for_streams
from support.versioned_bucket import serve_versioned_bucket

INDEX_KEY = "baton-backup/index"
BATCH_PREFIX = "baton-backup/batches/"


@pytest.fixture(scope="module")
def backups(shared_cluster, tmp_path_factory):
    """The objects of a backup: before the tenant `depot` exists, with it, and after it has streamed two commits."""

    def read_objects():
        client = make_s3_client(bucket)
        keys = list_objects(bucket, "baton-backup/")
        return {key: client.get_object(Bucket="baton", Key=key)["Body"].read() for key in keys}

    bucket = SecondBucket(tmp_path_factory.mktemp("rollback") / "bucket")
    try:
        bucket.start()
        bucket.run_backup(shared_cluster, "create", "--tenant=main")
        states = [read_objects()]
        url = create_item_tenant(shared_cluster, "depot")
        shared_cluster.run("tenant", "flush", "depot")
        bucket.run_backup(shared_cluster, "create", "--tenant=depot")
        states.append(read_objects())
        bucket.run_backup(shared_cluster, "create", "--continuous")
        for item in range(2):
            insert_item(url, item)
            wait_for_streams(shared_cluster)
        shared_cluster.run("backup", "stop")
        return [*states, read_objects()]
    finally:
        bucket.destroy()


@pytest.fixture
def server(tmp_path):
    with serve_versioned_bucket(tmp_path / "backup.toml") as server:
        yield server


def roll_back(server, second):
    """Returns the command's result, and the objects that it has written, in that order."""
    version_count = len(server.versions)
    time = f"2027-01-09T12:00:{second}Z"
    result = run_program(BATON, "backup", "roll-back", "--from", server.settings_path, "--to", time, check=False)
    return result, [(version.key, version.content) for version in server.versions[version_count:]]


def test_roll_back_rewrites_only_what_was_deleted_or_replaced_later(server, backups):
    unchanged = backups[1] | {"baton-backup/unchanged": b"10"}
    server.set_objects(10, backups[0] | {f"baton-backup/{key}": b"10" for key in ("deleted-after", "deleted-before")})
    server.set_objects(11, unchanged | {"baton-backup/deleted-after": b"10"})
    server.set_objects(13, unchanged | {INDEX_KEY: b"13", "baton-backup/new": b"13"})
    result, written_objects = roll_back(server, 12)
    assert result.returncode == 0, result.stderr
    assert written_objects == [("baton-backup/deleted-after", b"10"), (INDEX_KEY, backups[1][INDEX_KEY])]


@pytest.mark.parametrize("second", ["20", "20.05"])
def test_deletions_of_the_same_second_are_undone(server, backups, second):
    server.set_objects(10, backups[1])
    server.set_objects(20, {})
    result, _ = roll_back(server, second)
    assert result.returncode == 0 and "depot" in result.stdout and server.get_objects() == backups[1]


def test_index_of_the_same_second_is_refused_with_the_two_certain_times(server, backups):
    server.set_objects(10, backups[1])
    server.set_objects(20, backups[0])
    result, written_objects = roll_back(server, "20.5")
    assert result.returncode == 1 and not written_objects
    assert "12:00:20Z to undo" in result.stderr and "12:00:21Z to keep" in result.stderr
    assert "depot" not in roll_back(server, 21)[0].stdout
    assert "depot" in roll_back(server, 20)[0].stdout


@pytest.mark.parametrize("expired_text", ["/index", "/layer-", "/wal/"])
def test_roll_back_fails_without_the_versions_of_that_time(server, backups, expired_text):
    server.set_objects(5, backups[0])
    server.set_objects(10, backups[1])
    server.set_objects(20, backups[0])
    server.versions = [
        version
        for version in server.versions
        if expired_text not in version.key
        or version.second == 20
        or (version.key != INDEX_KEY and version.key in backups[0])
    ]
    result, written_objects = roll_back(server, 15)
    assert result.returncode == 1
    if expired_text == "/index":
        assert f"no version of object {INDEX_KEY}" in result.stderr and not written_objects
    else:
        assert "tenant depot" in result.stderr


def test_later_batches_need_not_continue_the_earlier_copy(server, backups):
    last_key = max(key for key in backups[2] if key.startswith(BATCH_PREFIX))
    # The key of a batch starts with its time, which must be after the mock's.
    later_key = f"{BATCH_PREFIX}{2**62:016x}{last_key.removeprefix(BATCH_PREFIX)[16:]}"
    server.set_objects(10, backups[1])
    server.set_objects(20, {later_key: backups[2][last_key]})
    result, _ = roll_back(server, 15)
    assert result.returncode == 0 and "depot" in result.stdout, result.stderr

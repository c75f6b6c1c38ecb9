"""A second bucket for `baton backup`."""

import contextlib
import json
import shutil
from datetime import datetime, timezone

from support.cluster import Cluster
from support.control_plane import list_etcd_keys, make_s3_client
from support.page_store import list_objects
from support.processes import kill_trees
from support.waiting import wait_until


def read_bucket_settings(cluster):
    lines = (cluster.directory / "nodes/keeper-1.toml").read_text().splitlines(keepends=True)
    authority_path = cluster.directory / "authority.crt"
    authority_path.write_text(cluster.run("monitoring", "authority").stdout)
    lines.append(f'object_store.ca_file = "{authority_path}"\n')
    return "".join(line for line in lines if line.startswith("object_store."))


def destroy_site(cluster):
    """Kills every node at the same moment, and deletes their disks, the bucket and the secret."""
    kill_trees([node["pid"] for node in cluster.get_status()["nodes"] if node["pid"]])
    shutil.rmtree(cluster.directory)


def start_empty_site(cluster, node_options=None):
    cluster.host = Cluster(cluster.directory).host
    cluster.start(node_options=node_options)
    cluster.run("tenant", "delete", "main")


@contextlib.contextmanager
def replace_objects(bucket, substring, content=None):
    """Overwrites the objects whose keys have substring during the block, or without content removes them."""
    client = make_s3_client(bucket)
    keys = list_objects(bucket, substring)
    originals = {key: client.get_object(Bucket="baton", Key=key)["Body"].read() for key in keys}
    assert originals
    for key in originals:
        if content is None:
            client.delete_object(Bucket="baton", Key=key)
        else:
            client.put_object(Bucket="baton", Key=key, Body=content)
    yield
    for key, original in originals.items():
        client.put_object(Bucket="baton", Key=key, Body=original)


def wait_for_streams(cluster):
    """Returns once the continuous backup has every earlier commit."""

    def is_current():
        entries = json.loads(cluster.run("backup", "status", "--json", check=False).stdout)["timelines"]
        times = [entry["complete_until"] for entry in entries if entry["state"] == "active"]
        return times and all(times) and min(map(datetime.fromisoformat, times)) > start_time

    start_time = datetime.now(timezone.utc)
    wait_until(is_current, "the streams")


def wait_for_expiry(cluster, timeline):
    wait_until(lambda: not list_etcd_keys(cluster, f"/baton/v1/deletions/{timeline}"), f"the expiry of {timeline}")


class SecondBucket(Cluster):
    """The blob service of a further local cluster."""

    def start(self):
        super().start("--keepers=1", "--pageservers=1", "--agents=1")
        self.settings_path = self.directory / "backup.toml"
        self.settings_path.write_text(read_bucket_settings(self))

    def run_backup(self, cluster, command, *flags, **options):
        bucket_flag = "--to" if command == "create" else "--from"
        return cluster.run("backup", command, bucket_flag, self.settings_path, "--json", *flags, **options)

    def read_report(self, cluster, command, *flags):
        return json.loads(self.run_backup(cluster, command, *flags).stdout)

    def read_error(self, cluster, command, *flags):
        """Runs a backup command that must fail."""
        result = self.run_backup(cluster, command, *flags, check=False)
        assert result.returncode == 1, result.stdout
        return result.stderr

    def move_tenant(self, source, target, name):
        source.run("tenant", "delete", name)
        self.run_backup(source, "create", f"--tenant={name}")
        self.run_backup(target, "restore", f"--tenant={name}")

    def recover_site(self, cluster, node_options=None):
        destroy_site(cluster)
        start_empty_site(cluster, node_options)
        return self.read_report(cluster, "restore", "--accept-data-loss")

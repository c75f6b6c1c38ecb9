"""A change without an operation has its audit entry before it takes effect, and entries outlast etcd."""

import json
import os
import subprocess

import pytest

from support.api import ApiClient
from support.cluster import BATON, CLIENT_ENVIRONMENT
from support.control_plane import list_etcd_keys, make_s3_client
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until


@pytest.mark.parametrize("uses_token", [False, True])
def test_swap_is_audited_before_its_end(cluster, uses_token):
    client = ApiClient(cluster, "set")
    variables = {"BATON_URL": client.url, "BATON_TOKEN": client.token} if uses_token else {}

    def list_results():
        entries = json.loads(cluster.run("audit", "--json").stdout)
        return [entry["result"] for entry in entries if "swap" in entry["action"]]

    def observe_unfinished_swap():
        """Frozen agents delay the swap by some seconds. On a busy machine, it can still end unobserved."""
        processes = [process for pid in agent_pids for process in freeze_tree(pid)]
        previous_count = len(list_results())
        arguments = [BATON, "--dir", cluster.directory, "tenant", "swap", "main"]
        with subprocess.Popen(arguments, env=CLIENT_ENVIRONMENT | variables):
            try:
                return wait_until(lambda: list_results()[previous_count:], "the swap's entry") == ["unknown"]
            finally:
                resume_processes(processes)

    agent_pids = [node["pid"] for node in cluster.list_nodes("agent")]
    wait_until(observe_unfinished_swap, "an entry before the end of a swap")
    assert "unknown" not in list_results()


def test_change_that_spans_an_upload_has_one_entry(new_cluster, tmp_path):
    def list_results():
        entries = json.loads(cluster.run("audit", "--json").stdout)
        return [entry["result"] for entry in entries if "backup create" in entry["action"]]

    cluster = new_cluster
    cluster.start(node_options={"controller.audit_upload_interval": "1s"})
    # The command blocks while it opens this file.
    path = tmp_path / "backup.toml"
    os.mkfifo(path)
    arguments = [BATON, "--dir", cluster.directory, "backup", "create", "--to", path]
    with subprocess.Popen(arguments, env=CLIENT_ENVIRONMENT) as process:
        try:
            wait_until(lambda: list_results() == ["unknown"], "the command's entry")
            earlier_keys = set(list_etcd_keys(cluster, "/baton/audit/"))
            cluster.run("tenant", "url", "main")
            wait_until(lambda: set(list_etcd_keys(cluster, "/baton/audit/")) <= earlier_keys, "a later entry's upload")
            path.write_text("")
            process.wait()
        finally:
            process.kill()
    assert list_results() == ["invalid_argument"]


def test_recent_entries_outlast_a_loss_of_etcd(cluster):
    def list_entries():
        return json.loads(cluster.run("audit", "--tenant=main", "--json").stdout)

    def is_stored(text):
        objects = s3_client.list_objects_v2(Bucket="baton", Prefix="catalog.backup.audit").get("Contents", [])
        return any(text in s3_client.get_object(Bucket="baton", Key=entry["Key"])["Body"].read() for entry in objects)

    s3_client = make_s3_client(cluster)
    cluster.swap()
    ApiClient(cluster, "set").fetch_result("PATCH", "/v1/tenants/main", {"cpu_weight": 7919})
    entries = list_entries()
    wait_until(lambda: is_stored(b"7919"), "the copy of the last entry")

    cluster.wipe_nodes(["etcd-1"])
    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the restoration")
    wait_until(lambda: is_stored(b"catalog restore"), "the copy of a later entry")
    assert list_entries() == entries

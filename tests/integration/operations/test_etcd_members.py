"""Replacing one of three etcd members, and upgrading all of them."""

import contextlib
import http.client
import json
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.addresses import BASE_PORT, reserve_loopback_host
from support.cluster import BATON, BUILD_DIRECTORY, REPOSITORY, Cluster, run_program
from support.control_plane import call_etcd, encode_base64, send_etcd_request
from support.page_store import repeat_in_background
from support.processes import freeze_tree, kill_tree, resume_processes
from support.waiting import wait_until

# With this, the members have the client port that call_etcd expects.
MACHINE_BASE_PORT = BASE_PORT + 14


class Members:
    def __init__(self, directory):
        self.site = Cluster(directory)
        self.hosts = [reserve_loopback_host() for _ in range(3)]
        self.processes = {}
        self.site.run("credentials", "--etcd", self.format_urls(), "--proxy-host", "localhost")
        (directory / "site.toml").touch()
        self.start_count = 0

    def format_urls(self):
        return ",".join(f"https://{host}:{MACHINE_BASE_PORT + 2}" for host in self.hosts)

    def start_empty_member(self, host, program=BATON):
        """Follows the manual, with a new data directory."""
        (self.site.directory / "cluster.toml").write_text(f'etcd = "{self.format_urls()}"\nsecret_file = "secret"\n')
        self.start_count += 1
        machine = Cluster(self.site.directory.with_name(f"machine-{self.start_count}"))
        machine.host = host
        run_program("cp", "-a", self.site.directory, machine.directory)
        flags = ["--host", host, "--listen-host", host, "--base-port", MACHINE_BASE_PORT]
        machine.run("configure", "etcd", *flags)
        self.start_member(machine, program)
        return machine

    def start_member(self, machine, program=BATON):
        command = [program, "serve", "etcd", "--config", "etcd.toml", "--data_dir=data/etcd-1"]
        with open(machine.directory / "log", "a") as log:
            self.processes[machine.host] = subprocess.Popen(command, cwd=machine.directory, stdout=log, stderr=log)

    def kill_member(self, host):
        kill_tree(self.processes[host].pid)
        self.processes.pop(host).wait()


@pytest.fixture
def members(tmp_path):
    members = Members(tmp_path / "site")
    yield members
    for host in list(members.processes):
        members.kill_member(host)


def wait_for_reply(machine, path, request):
    def call():
        with contextlib.suppress(OSError, json.JSONDecodeError):
            return "header" in (reply := call_etcd(machine, path, request)) and reply

    return wait_until(call, f"{path} at {machine.host}", interval=0.2)


@pytest.mark.parametrize("has_new_host", [False, True], ids=["empty_disk", "new_host"])
def test_empty_member_replaces_the_lost_one(members, has_new_host):
    key = {"key": encode_base64("depot")}
    machines = list(map(members.start_empty_member, members.hosts))
    for machine in machines:
        wait_for_reply(machine, "kv/put", {**key, "value": encode_base64("north")})
    old_id = wait_for_reply(machines[0], "kv/range", key)["header"]["member_id"]

    members.kill_member(members.hosts[0])
    if has_new_host:
        members.hosts[0] = reserve_loopback_host()
    # Until its peers answer, the member cannot tell a lost disk from a new cluster.
    frozen_processes = [child for process in members.processes.values() for child in freeze_tree(process.pid)]
    replacement = members.start_empty_member(members.hosts[0])
    wait_until(lambda: "waits for its peers" in (replacement.directory / "log").read_text(), "the member to wait")
    assert not (replacement.directory / "data/etcd-1/member").exists()
    resume_processes(frozen_processes)
    reply = wait_for_reply(replacement, "kv/range", key)
    assert reply["kvs"][0]["value"] == encode_base64("north") and reply["header"]["member_id"] != old_id
    assert len(wait_for_reply(replacement, "cluster/member/list", {})["members"]) == 3

    # The replacement now counts toward the quorum.
    members.kill_member(members.hosts[1])
    wait_for_reply(replacement, "kv/put", {**key, "value": encode_base64("south")})


@pytest.fixture
def program_with_old_etcd():
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        program = Path(directory) / "bin/baton"
        program.parent.mkdir()
        program.hardlink_to(BATON)
        program.with_name("etcd").symlink_to(run_program(REPOSITORY / "scripts/fetch-etcd", "3.4").stdout.strip())
        (Path(directory) / "postgres").symlink_to(BUILD_DIRECTORY / "postgres")
        yield program


def get_versions(machine):
    versions = send_etcd_request(machine, "GET", "/version")
    return versions["etcdserver"][:3], versions["etcdcluster"][:3]


def test_rolling_upgrade_from_version_3_4_loses_no_write(members, program_with_old_etcd):
    machines = [members.start_empty_member(host, program_with_old_etcd) for host in members.hosts]
    acknowledged_keys = []

    def write_key():
        key = encode_base64(f"parcel-{len(acknowledged_keys)}")
        for machine in machines:
            with contextlib.suppress(OSError, http.client.HTTPException, json.JSONDecodeError):
                if "header" in call_etcd(machine, "kv/put", {"key": key}):
                    return acknowledged_keys.append(key)

    def wait_for_writes():
        key_count = len(acknowledged_keys)
        wait_until(lambda: len(acknowledged_keys) > key_count + 5, "further writes")

    with repeat_in_background(write_key):
        for machine in machines:
            wait_for_reply(machine, "kv/range", {"key": encode_base64("parcel")})
            wait_until(lambda: get_versions(machine) == ("3.4", "3.4"), "the old version")
            members.processes[machine.host].terminate()
            assert members.processes[machine.host].wait() == 0
            wait_for_writes()
            members.start_member(machine)
            wait_for_reply(machine, "kv/range", {"key": encode_base64("parcel")})
        wait_until(lambda: set(map(get_versions, machines)) == {("3.5", "3.5")}, "the new cluster version")
        wait_for_writes()

    for machine in machines:
        reply = wait_for_reply(machine, "kv/range", {"key": encode_base64("parcel"), "range_end": encode_base64("q")})
        assert {entry["key"] for entry in reply["kvs"]} >= set(acknowledged_keys)

"""The first start of three etcd members, and the replacement of one."""

import contextlib
import http.server
import json
import os
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.network import CLONE_NEWNET, call_libc
from support.addresses import BASE_PORT, reserve_loopback_host
from support.cluster import BATON, Cluster, run_program
from support.control_plane import call_etcd, encode_base64
from support.holding_relay import HoldingRelay
from support.namespaces import needs_namespaces
from support.processes import freeze_tree, kill_tree, resume_processes
from support.rpc import run_protoc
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

    def start_empty_member(self, host, listen_host=None, environment=None):
        """Follows the manual, with a new data directory."""
        (self.site.directory / "cluster.toml").write_text(f'etcd = "{self.format_urls()}"\nsecret_file = "secret"\n')
        self.start_count += 1
        machine = Cluster(self.site.directory.with_name(f"machine-{self.start_count}"))
        machine.host = host
        run_program("cp", "-a", self.site.directory, machine.directory)
        flags = ["--host", host, "--listen-host", listen_host or host, "--base-port", MACHINE_BASE_PORT]
        machine.run("configure", "etcd", *flags)
        command = [BATON, "serve", "etcd", "--config", "etcd.toml", "--data_dir=data/etcd-1"]
        with open(machine.directory / "log", "w") as log:
            self.processes[host] = subprocess.Popen(
                command, cwd=machine.directory, stdout=log, stderr=log, env=environment
            )
        return machine

    def start_cluster(self):
        wait_until(lambda: self.site.run("etcd", "init", check=False).returncode == 0, "the first start")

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
    members.start_cluster()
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


@pytest.mark.parametrize("new_owner_index", [0, 1], ids=["replacement", "survivor"])
def test_lost_member_is_replaced_although_another_answers_at_its_address(members, new_owner_index):
    key = {"key": encode_base64("depot")}
    machines = list(map(members.start_empty_member, members.hosts))
    members.start_cluster()
    for machine in machines:
        wait_for_reply(machine, "kv/put", {**key, "value": encode_base64("north")})
    lost_host, members.hosts[0] = members.hosts[0], reserve_loopback_host()
    members.kill_member(lost_host)
    with contextlib.ExitStack() as stack:
        for port in (MACHINE_BASE_PORT + 2, MACHINE_BASE_PORT + 3):
            url = f"host={members.hosts[new_owner_index]} port={port}"
            stack.enter_context(HoldingRelay(url, address=(lost_host, port)))
        replacement = members.start_empty_member(members.hosts[0])
        assert wait_for_reply(replacement, "kv/range", key)["kvs"][0]["value"] == encode_base64("north")


@needs_namespaces
def test_member_ignores_proxy_variables(tmp_path):
    """Go exempts loopback addresses from a proxy, but not 0.0.0.0, on which a member listens by default."""

    def run_in_namespace():
        call_libc("unshare", CLONE_NEWNET)
        run_program("ip", "link", "set", "lo", "up")
        members = Members(tmp_path / "site")
        del members.hosts[1:]
        with socket.socket() as refusing_socket:
            refusing_socket.bind(("127.0.0.1", 0))
            proxy_url = f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"
            environment = {"PATH": os.environ["PATH"], "https_proxy": proxy_url, "HTTPS_PROXY": proxy_url}
            machine = members.start_empty_member(members.hosts[0], "0.0.0.0", environment)
            try:
                wait_for_reply(machine, "kv/range", {"key": encode_base64("depot")})
            finally:
                members.kill_member(machine.host)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_in_namespace).result()


def test_empty_members_found_no_cluster_while_another_may_have_a_log(members):
    """That member would return into the new cluster with other keys."""
    *hosts, absent_host = members.hosts
    machines = list(map(members.start_empty_member, hosts))
    for machine in machines:
        wait_until(
            lambda: f"no answer from https://{absent_host}:{MACHINE_BASE_PORT + 3}\n"
            in (machine.directory / "log").read_text(),
            f"{machine.host} to wait for only the absent member",
        )
    assert absent_host in members.site.run("etcd", "init", check=False).stderr
    machines.append(members.start_empty_member(absent_host))
    for machine in machines:
        wait_until(lambda: "every member is empty" in (machine.directory / "log").read_text(), "three empty members")
    assert "header" not in call_etcd(machines[0], "baton/first-start", {"secret": "wrong"})
    assert not any((machine.directory / "data/etcd-1/member").exists() for machine in machines)
    members.start_cluster()
    for machine in machines:
        wait_for_reply(machine, "kv/put", {"key": encode_base64("depot"), "value": encode_base64("north")})


@pytest.mark.parametrize("has_replayed_members", [False, True])
def test_empty_members_do_not_bootstrap_while_another_replays_its_log(members, has_replayed_members):
    """A mock member repeats the reply of an etcd that stalls during its start."""
    *hosts, mock_host = members.hosts
    entries = [
        {"id": index + 1, "name": host, "peerURLs": [f"https://{host}:{MACHINE_BASE_PORT + 3}"]}
        for index, host in enumerate(members.hosts)
    ]
    body = json.dumps(entries if has_replayed_members else None)
    request_times = []

    class MemberHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(
                f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            request_times.append(time.monotonic())

    def serve_request():
        server.handle_request()
        assert not any((machine.directory / "data/etcd-1/member").exists() for machine in machines)
        return len(request_times) >= 12 and time.monotonic() > request_times[0] + 5

    machines = list(map(members.start_empty_member, hosts))
    wait_until(lambda: "waits for its peers" in (machines[0].directory / "log").read_text(), "the member to wait")
    tls_directory = machines[0].directory / "data/etcd-1/tls"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls_directory / "member.crt", tls_directory / "member.key")
    with http.server.HTTPServer((mock_host, MACHINE_BASE_PORT + 3), MemberHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.timeout = 0.1
        wait_until(serve_request, "12 requests for the member list")


def test_controller_starts_etcd_only_for_a_new_fleet(members):
    machines = list(map(members.start_empty_member, members.hosts))
    host = machines[0].host
    machines[0].run("configure", "controller", "--host", host, "--listen-host", host, "--base-port", MACHINE_BASE_PORT)
    command = [BATON, "serve", "controller", "--config", "controller.toml", "--data_dir=data/controller"]
    members.processes["controller"] = subprocess.Popen(command, cwd=machines[0].directory)
    identity = {"key": encode_base64("/baton/v1/catalog/identity")}
    wait_until(lambda: "kvs" in wait_for_reply(machines[0], "kv/range", identity), "a catalog")
    cache_path = machines[0].directory / "data/controller/catalog.cache"
    wait_until(
        lambda: cache_path.exists()
        and b"catalog_id" in run_protoc("--decode=baton.proto.CatalogSnapshot", cache_path.read_bytes()[12:]),
        "the controller's copy of the catalog",
    )

    for name in list(members.processes):
        members.kill_member(name)
    members.processes["controller"] = subprocess.Popen(command, cwd=machines[0].directory)
    machines = list(map(members.start_empty_member, members.hosts))
    for machine in machines:
        wait_until(lambda: "every member is empty" in (machine.directory / "log").read_text(), "three empty members")
    assert not any((machine.directory / "data/etcd-1/member").exists() for machine in machines)
    assert "Restored 0 tenants" in members.site.run("catalog", "restore", "--skip-unreachable").stdout
    assert "kvs" in wait_for_reply(machines[0], "kv/range", identity)

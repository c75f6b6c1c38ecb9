"""A cluster with one unnamed network namespace per node, routed by a further namespace that this process enters.

None of the namespaces has a link to the machine's network.
"""

import contextlib
import ctypes
import itertools
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import psycopg

BATON = os.environ["BATON"]
BASE_PORT = int(os.environ["BASE_PORT"])
IS_CONTROL = bool(os.environ.get("CONTROL"))
PRIMARY_PORT, REPLICA_PORT, S3_PORT, ETCD_PORT, ETCD_PEER_PORT, RPC_PORT = range(BASE_PORT, BASE_PORT + 6)
NODE_COUNTS = {"etcd": 1, "blob": 1, "keeper": 3, "pageserver": 2, "agent": 3, "proxy": 2, "controller": 1}
ROUTER_ADDRESS = "10.78.0.1"
CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def call_libc(name, *arguments):
    if getattr(libc, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}{arguments} failed")


def run_script(script, *command):
    subprocess.run(command, input=script + "\n", text=True, check=True)


def enter_new_namespace():
    """Returns a descriptor of the new namespace."""
    call_libc("unshare", CLONE_NEWNET)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def get_role(node_id):
    return node_id.rpartition("-")[0]


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not within timeout_seconds={timeout_seconds}")
        time.sleep(0.2)
    return value


def exit_with_result(is_defect, message):
    print(" ".join(message.split()))
    sys.exit(10 if is_defect else 0)


def execute_statement(connection_string, statement):
    """Returns the rows, or None for a statement without a result."""
    with psycopg.connect(connection_string, autocommit=True) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else None


class Cluster:
    def __init__(self, node_settings=None, **node_counts):
        """node_settings maps a role to settings that replace or extend those of its nodes."""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        os.environ["PATH"] += ":/usr/sbin"
        self.directory = Path(os.environ["BATON_DIR"])
        self.processes, self.addresses, self.namespace_paths = {}, {}, {}
        self.table_numbers = itertools.count()
        router_descriptor = enter_new_namespace()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # A setting of the new namespace.
        run_script("link set lo up", "ip", "-batch", "-")
        for role, count in {**NODE_COUNTS, **node_counts}.items():
            for number in range(1, count + 1):
                self.add_namespace(f"{role}-{number}", router_descriptor)
        self.write_configuration(node_settings or {})

    def add_namespace(self, node_id, router_descriptor):
        path = self.namespace_paths[node_id] = f"/proc/{os.getpid()}/fd/{enter_new_namespace()}"
        call_libc("setns", router_descriptor, CLONE_NEWNET)
        device = f"node{len(self.addresses)}"
        address = self.addresses[node_id] = f"10.78.0.{len(self.addresses) + 2}"
        run_script(
            f"link add name {device} type veth peer name eth0 netns {path}\n"
            f"address add {ROUTER_ADDRESS} peer {address} dev {device}\nlink set dev {device} up",
            "ip",
            "-batch",
            "-",
        )
        run_script(
            f"link set dev lo up\naddress add {address} peer {ROUTER_ADDRESS} dev eth0\nlink set dev eth0 up\n"
            f"route add default via {ROUTER_ADDRESS}",
            "nsenter",
            f"--net={path}",
            "ip",
            "-batch",
            "-",
        )

    def write_configuration(self, node_settings):
        def write_settings(path, settings):
            path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))

        (self.directory / "nodes").mkdir(parents=True)
        (self.directory / "logs").mkdir()
        etcd_address = self.addresses["etcd-1"]
        shared_settings = {
            "etcd": [f"https://{etcd_address}:{ETCD_PORT}"],
            "secret_file": "secret",
            "catalog_peers": [f"{self.addresses[node_id]}:{RPC_PORT}" for node_id in self.list_other_nodes("etcd-1")],
        }
        self.run_command(
            "credentials",
            "--etcd",
            shared_settings["etcd"][0],
            "--proxy-host",
            ",".join(self.addresses[node_id] for node_id in self.list_nodes("proxy")),
        )
        write_settings(self.directory / "cluster.toml", shared_settings)
        bucket = self.bucket = {
            "bucket": "baton",
            "access_key": secrets.token_hex(8),
            "secret_key": secrets.token_hex(16),
        }
        endpoint = f"https://{self.addresses['blob-1']}:{S3_PORT}"
        object_store = {f"object_store.{key}": value for key, value in {**bucket, "endpoint": endpoint}.items()}
        for node_id, address in self.addresses.items():
            settings = {"id": node_id, "data_dir": f"data/{node_id}", "secret_file": "secret"}
            if node_id != "etcd-1":
                settings.update(
                    shared_settings, listen=f"{address}:{RPC_PORT}", zone=f"zone-{(int(node_id[-1]) - 1) % 3 + 1}"
                )
            settings.update(
                {
                    "etcd": {
                        "listen": f"{address}:{ETCD_PORT}",
                        "peer_listen": f"{address}:{ETCD_PEER_PORT}",
                        "members": [f"etcd-1=https://{address}:{ETCD_PEER_PORT}"],
                    },
                    "blob": {"s3_listen": f"{address}:{S3_PORT}", **bucket},
                    "agent": {"compute_ports": f"{BASE_PORT + 100}-{BASE_PORT + 499}"},
                    "proxy": {
                        "primary_listen": f"{address}:{PRIMARY_PORT}",
                        "replica_listen": f"{address}:{REPLICA_PORT}",
                        "tls_certificate_file": "proxy.crt",
                        "tls_key_file": "proxy.key",
                    },
                }.get(get_role(node_id), object_store)
            )
            settings.update(node_settings.get(get_role(node_id), {}))
            write_settings(self.directory / "nodes" / f"{node_id}.toml", settings)

    def __enter__(self):
        try:
            for node_id in self.addresses:
                self.start_node(node_id)
            wait_until(lambda: all(map(self.is_node_up, self.addresses)), 90, "all nodes are up")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node_id in self.list_nodes("keeper"):  # A clean stop removes the keeper's file in /dev/shm.
            if process := self.processes.get(node_id):
                process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(3)
        for node_id in list(self.processes):
            self.kill_node(node_id)

    def list_nodes(self, *roles):
        return [node_id for node_id in self.addresses if get_role(node_id) in roles]

    def list_other_nodes(self, *node_ids):
        return [node_id for node_id in self.addresses if node_id not in node_ids]

    def run_command(self, *arguments, check=True):
        result = subprocess.run([BATON, *arguments], text=True, capture_output=True, timeout=150)
        if check and result.returncode:
            raise RuntimeError(f"baton {' '.join(arguments)}: exit_status={result.returncode} {result.stderr.strip()}")
        return result

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout or '{"nodes": [], "tenants": []}')

    def get_tenant(self, name):
        return next((tenant for tenant in self.get_status()["tenants"] if tenant["name"] == name), {})

    def is_node_up(self, node_id):
        return any(node["id"] == node_id and node["state"] == "up" for node in self.get_status()["nodes"])

    def create_tenant(self, name, *arguments):
        self.run_command("tenant", "create", name, "--set", "shared_buffers=16MB", *arguments)
        return self.get_tenant(name)

    def get_connection_string(self, tenant, proxy="proxy-1", is_replica=False):
        password = self.run_command("tenant", "url", tenant).stdout.partition("@")[0].rpartition(":")[2]
        port = REPLICA_PORT if is_replica else PRIMARY_PORT
        return (
            f"host={self.addresses[proxy]} port={port} dbname={tenant} user=app password={password} connect_timeout=30"
        )

    def start_node(self, node_id):
        command = [
            "nsenter",
            f"--net={self.namespace_paths[node_id]}",
            BATON,
            "serve",
            get_role(node_id),
            "--config",
            f"nodes/{node_id}.toml",
        ]
        with open(self.directory / "logs" / f"{node_id}.log", "a") as log_file:
            self.processes[node_id] = subprocess.Popen(
                command,
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def kill_node(self, node_id, removes_data=False):
        """Kills the node and its descendants."""
        process = self.processes.pop(node_id)
        if process.poll() is None:
            for target in [process, *psutil.Process(process.pid).children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    target.kill()
        process.wait()
        if removes_data:
            shutil.rmtree(self.directory / "data" / node_id)

    def add_partition(self, first_nodes, second_nodes, match=""):
        """Drops the packets between the groups that satisfy `match`. Returns the argument of remove_partition."""
        first, second = (
            "{" + ",".join(self.addresses[node_id] for node_id in nodes) + "}" for nodes in (first_nodes, second_nodes)
        )
        table = f"partition{next(self.table_numbers)}"
        rules = f"ip saddr {first} ip daddr {second} {match} drop; ip saddr {second} ip daddr {first} {match} drop;"
        run_script(
            f"table ip {table} {{\nchain rules {{ type filter hook forward priority 0; {rules} }}\n}}", "nft", "-f", "-"
        )
        return table

    def remove_partition(self, table):
        run_script(f"delete table ip {table}", "nft", "-f", "-")

"""A Baton cluster whose nodes are child processes, each in an unnamed network namespace of its own.

The calling process moves into a new namespace that routes between the nodes and has no link to the machine's network.
Needs root, nftables and iproute2.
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
import threading
import time
from pathlib import Path

CLONE_NEWNET = 0x40000000
ROUTER_ADDRESS = "10.77.0.1"
BATON = os.path.realpath(os.environ.get("BATON", "./baton"))
BASE_PORT = int(os.environ.get("BASE_PORT", 15000))
PRIMARY_PORT, REPLICA_PORT, S3_PORT, ETCD_PORT, ETCD_PEER_PORT, RPC_PORT = range(BASE_PORT, BASE_PORT + 6)
DEFAULT_NODE_COUNTS = {"etcd": 1, "blob": 1, "keeper": 3, "pageserver": 2, "agent": 3, "proxy": 2, "controller": 1}
libc = ctypes.CDLL(None, use_errno=True)


def run_program(*arguments, input_text=None):
    return subprocess.run(arguments, input=input_text, text=True, capture_output=True, check=True).stdout


def check_libc_result(return_value, function_name):
    if return_value != 0:
        raise OSError(ctypes.get_errno(), f"{function_name} failed")


def get_role(node_id):
    return node_id.rpartition("-")[0]


def list_process_tree(pid):
    """Returns pid and all of its descendants."""
    pids = [pid]
    for parent_pid in pids:
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{parent_pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    pids += map(int, path.read_text().split())
    return pids


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not within timeout_seconds={timeout_seconds}")
        time.sleep(0.2)
    return value


class Network:
    def __init__(self):
        os.environ["PATH"] += ":/usr/sbin"
        check_libc_result(libc.unshare(CLONE_NEWNET), "unshare")
        self.router_descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.addresses, self.namespace_paths, self.table_numbers = {}, {}, itertools.count()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # Applies to the new namespace only.
        run_program("ip", "link", "set", "lo", "up")

    def add_host(self, node_id):
        """For a known node_id, replaces its namespace, which discards its sockets as a reboot does."""
        check_libc_result(libc.unshare(CLONE_NEWNET), "unshare")
        path = f"/proc/{os.getpid()}/fd/{os.open('/proc/thread-self/ns/net', os.O_RDONLY)}"
        check_libc_result(libc.setns(self.router_descriptor, CLONE_NEWNET), "setns")
        address = self.addresses.setdefault(node_id, f"10.77.0.{len(self.addresses) + 2}")
        device = f"veth{address.rpartition('.')[2]}"
        if previous_path := self.namespace_paths.get(node_id):
            run_program("ip", "link", "delete", device)
            os.close(int(previous_path.rpartition("/")[2]))
        self.namespace_paths[node_id] = path
        run_program(
            "ip",
            "-batch",
            "-",
            input_text=(
                f"link add name {device} type veth peer name eth0 netns {path}\n"
                f"address add {ROUTER_ADDRESS} peer {address} dev {device}\nlink set dev {device} up\n"
            ),
        )
        run_program(
            "nsenter",
            f"--net={path}",
            "ip",
            "-batch",
            "-",
            input_text=(
                f"link set dev lo up\naddress add {address} peer {ROUTER_ADDRESS} dev eth0\n"
                f"link set dev eth0 up\nroute add default via {ROUTER_ADDRESS}\n"
            ),
        )

    def disconnect_host(self, node_id):
        """Drops every packet of the node, those of clients too, until add_host replaces its namespace."""
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; policy drop; }}\n" for hook in ("input", "output")
        )
        run_program(
            "nsenter",
            f"--net={self.namespace_paths[node_id]}",
            "nft",
            "-f",
            "-",
            input_text=f"table ip power {{\n{chains}}}\n",
        )

    def format_addresses(self, node_ids):
        return "{" + ",".join(self.addresses[node_id] for node_id in node_ids) + "}"

    def add_rules(self, directions, action="drop"):
        """Applies the nftables action to each (source nodes, destination nodes) pair. Returns the table's name."""
        table = f"fault{next(self.table_numbers)}"
        rules = "".join(
            f"ip saddr {self.format_addresses(sources)} ip daddr {self.format_addresses(destinations)} {action};"
            for sources, destinations in directions
        )
        run_program(
            "nft",
            "-f",
            "-",
            input_text=(f"table ip {table} {{\nchain rules {{ type filter hook forward priority 0; {rules} }}\n}}\n"),
        )
        return table

    def delete_rules(self, table):
        run_program("nft", "delete", "table", "ip", table)

    @contextlib.contextmanager
    def partition(self, first_nodes, second_nodes, is_one_way=False, action="drop"):
        """Clients run in the router's namespace, so they still reach every node."""
        directions = [(first_nodes, second_nodes)] + ([] if is_one_way else [(second_nodes, first_nodes)])
        table = self.add_rules(directions, action)
        try:
            yield
        finally:
            self.delete_rules(table)


class Cluster:
    def __init__(self, directory, node_counts=None, node_options=None):
        """node_options maps ROLE.KEY to a value."""
        self.directory, self.network = Path(directory), Network()
        counts = {**DEFAULT_NODE_COUNTS, **(node_counts or {})}
        self.node_ids = [f"{role}-{index + 1}" for role, count in counts.items() for index in range(count)]
        for node_id in self.node_ids:
            self.network.add_host(node_id)
        self.processes, self.lock = {}, threading.Lock()
        self.write_configuration(node_options or {})

    def __enter__(self):
        try:
            for node_id in self.node_ids:
                self.start_node(node_id)
            wait_until(self.are_all_nodes_up, 90, "all nodes are up")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node_id in self.list_nodes("controller", "proxy", "agent", "pageserver", "blob"):
            self.kill_node(node_id)
        for node_id in self.list_nodes(
            "keeper"
        ):  # A clean stop that reaches etcd removes the keeper's file in /dev/shm.
            self.stop_node(node_id, timeout_seconds=5)
        for node_id in self.list_nodes("etcd"):
            self.kill_node(node_id)

    def list_nodes(self, *roles):
        return [node_id for node_id in self.node_ids if get_role(node_id) in roles]

    def list_other_nodes(self, *node_ids):
        return [node_id for node_id in self.node_ids if node_id not in node_ids]

    def write_configuration(self, node_options):
        def write_settings(path, settings):
            path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))

        addresses, etcd_nodes = self.network.addresses, self.list_nodes("etcd")
        for name in ("nodes", "logs"):
            (self.directory / name).mkdir(parents=True)
        shared_settings = {
            "etcd": [f"https://{addresses[node_id]}:{ETCD_PORT}" for node_id in etcd_nodes],
            "catalog_peers": [f"{addresses[node_id]}:{RPC_PORT}" for node_id in self.list_other_nodes(*etcd_nodes)],
            "secret_file": "secret",
        }
        self.run_command(
            "credentials",
            "--etcd",
            ",".join(shared_settings["etcd"]),
            "--proxy-host",
            ",".join(addresses[node_id] for node_id in self.list_nodes("proxy")),
        )
        write_settings(self.directory / "cluster.toml", shared_settings)
        bucket = {"bucket": "baton", "access_key": secrets.token_hex(8), "secret_key": secrets.token_hex(16)}
        object_store = {f"object_store.{key}": value for key, value in bucket.items()}
        object_store["object_store.endpoint"] = f"https://{addresses['blob-1']}:{S3_PORT}"
        for node_id, address in addresses.items():
            role = get_role(node_id)
            settings = {"id": node_id, "data_dir": f"data/{node_id}", "secret_file": "secret"}
            if role == "etcd":
                settings.update(
                    listen=f"{address}:{ETCD_PORT}",
                    peer_listen=f"{address}:{ETCD_PEER_PORT}",
                    members=[f"{member}=https://{addresses[member]}:{ETCD_PEER_PORT}" for member in etcd_nodes],
                )
            else:
                zone_number = (int(node_id.rpartition("-")[2]) - 1) % 3 + 1
                settings.update(shared_settings, listen=f"{address}:{RPC_PORT}", zone=f"zone-{zone_number}")
            settings.update(
                {
                    "keeper": object_store,
                    "pageserver": object_store,
                    "controller": object_store,
                    "blob": {"s3_listen": f"{address}:{S3_PORT}", **bucket},
                    "agent": {"compute_ports": f"{BASE_PORT + 100}-{BASE_PORT + 499}"},
                    "proxy": {
                        "primary_listen": f"{address}:{PRIMARY_PORT}",
                        "replica_listen": f"{address}:{REPLICA_PORT}",
                        "tls_certificate_file": "proxy.crt",
                        "tls_key_file": "proxy.key",
                    },
                }.get(role, {})
            )
            settings.update(
                {key.partition(".")[2]: value for key, value in node_options.items() if key.startswith(role + ".")}
            )
            write_settings(self.directory / "nodes" / f"{node_id}.toml", settings)

    def run_command(self, *arguments, check=True, timeout_seconds=150):
        command = [BATON, "--dir", str(self.directory), *arguments]
        result = subprocess.run(command, text=True, capture_output=True, timeout=timeout_seconds)
        if check and result.returncode:
            raise RuntimeError(f"baton {' '.join(arguments)}: exit_status={result.returncode} {result.stderr.strip()}")
        return result

    def get_status(self):
        result = self.run_command("status", "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {"nodes": [], "tenants": []}

    def get_tenant(self, name):
        return next((tenant for tenant in self.get_status()["tenants"] if tenant["name"] == name), {})

    def are_all_nodes_up(self):
        return {node["id"] for node in self.get_status()["nodes"] if node["state"] == "up"} >= set(self.node_ids)

    def get_connection_strings(self, tenant, is_replica=False, is_admin=False):
        """Returns a libpq connection string for each proxy."""
        url = self.run_command("tenant", "url", tenant, *(["--admin"] if is_admin else [])).stdout
        user, password = url.partition("://")[2].partition("@")[0].split(":")
        port = REPLICA_PORT if is_replica else PRIMARY_PORT
        return {
            proxy: f"host={self.network.addresses[proxy]} port={port} dbname={tenant} user={user} password={password} "
            "keepalives_idle=3 keepalives_interval=1 keepalives_count=3"
            for proxy in self.list_nodes("proxy")
        }

    def start_node(self, node_id):
        command = [
            "nsenter",
            f"--net={self.network.namespace_paths[node_id]}",
            BATON,
            "serve",
            get_role(node_id),
            "--config",
            f"nodes/{node_id}.toml",
        ]
        with open(self.directory / "logs" / f"{node_id}.log", "a") as log_file, self.lock:
            self.processes[node_id] = subprocess.Popen(
                command,
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def list_node_pids(self, node_id):
        process = self.processes.get(node_id)
        return list_process_tree(process.pid) if process and process.poll() is None else []

    def kill_node(self, node_id, wipe=False, include_descendants=True):
        pids = self.list_node_pids(node_id)
        with self.lock:
            process = self.processes.pop(node_id, None)
        send_signal(pids if include_descendants else pids[:1], signal.SIGKILL)
        if process:
            process.wait()
        if wipe:
            shutil.rmtree(self.directory / "data" / node_id, ignore_errors=True)

    def stop_node(self, node_id, timeout_seconds=25):
        """Sends SIGTERM, and SIGKILL after timeout_seconds. Returns the exit status, or None after a timeout."""
        with self.lock:
            process = self.processes.pop(node_id, None)
        if not process:
            return 0
        process.terminate()
        process.send_signal(signal.SIGCONT)
        try:
            return process.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            send_signal(list_process_tree(process.pid), signal.SIGKILL)
            process.wait()
            return None

    @contextlib.contextmanager
    def power_off_nodes(self, node_ids):
        """Kills the nodes without closing a connection. Unsynced writes survive, unlike in a real power loss."""
        for node_id in node_ids:
            self.network.disconnect_host(node_id)
        for node_id in node_ids:
            self.kill_node(node_id)
        try:
            yield
        finally:
            for node_id in node_ids:
                self.network.add_host(node_id)
                self.start_node(node_id)

    @contextlib.contextmanager
    def pause_node(self, node_id, include_descendants=True):
        pids = self.list_node_pids(node_id)[: None if include_descendants else 1]
        send_signal(pids, signal.SIGSTOP)
        try:
            yield
        finally:
            send_signal(pids, signal.SIGCONT)

    def pop_exited_nodes(self):
        """Returns the exit status of each node that exited without a call of kill_node or stop_node."""
        with self.lock:
            exit_statuses = {
                node_id: process.returncode for node_id, process in self.processes.items() if process.poll() is not None
            }
            for node_id in exit_statuses:
                del self.processes[node_id]
        return exit_statuses

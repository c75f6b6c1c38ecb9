"""Gives each node an address of its own, and drops the packets between chosen nodes."""

import ctypes
import json
import os
import random
import shutil
import subprocess
from pathlib import Path

CLONE_NEWNET = 0x40000000
ROUTER_ADDRESS = "10.0.0.1"
libc = ctypes.CDLL(None, use_errno=True)


def run_command(*arguments, script=None):
    return subprocess.run(arguments, input=script, text=True, stdout=subprocess.PIPE, check=True).stdout


def call_libc(name, *arguments):
    if getattr(libc, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}{arguments} failed: {os.strerror(ctypes.get_errno())}")


def find_missing_privilege():
    """Returns why network namespaces are unavailable, or None."""
    result = subprocess.run(["unshare", "--net", "true"], capture_output=True, text=True)
    return f"partitions need CAP_SYS_ADMIN and CAP_NET_ADMIN: {result.stderr.strip()}" if result.returncode else None


class LoopbackNetwork:
    """Needs no privilege, and cannot partition."""

    shared_host = None  # Every node reaches every loopback address.

    def __init__(self):
        generator = random.SystemRandom()
        self.prefix = f"127.{generator.randint(1, 254)}.{generator.randint(1, 254)}"
        self.hosts = {}

    def add_host(self, node_id):
        self.hosts[node_id] = f"{self.prefix}.{len(self.hosts) + 1}"
        return self.hosts[node_id]

    def get_command_prefix(self, node_id):
        return []


class NamespaceNetwork:
    """Moves this process into a new network namespace, which routes between one further namespace per node.

    The namespaces have no name and no link to the machine's network, and disappear with their processes.
    """

    shared_host = ROUTER_ADDRESS  # An address of this process that every node reaches.

    def __init__(self, mtu=1500):
        self.mtu = mtu
        os.environ["PATH"] += ":/usr/sbin"
        if not shutil.which("nft") or not shutil.which("ip"):
            raise FileNotFoundError("partitions need the packages nftables and iproute2")
        call_libc("unshare", CLONE_NEWNET)
        self.router_descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.hosts, self.namespace_paths = {}, {}
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run_command("ip", "link", "set", "lo", "up")

    def add_host(self, node_id):
        call_libc("unshare", CLONE_NEWNET)
        path = f"/proc/{os.getpid()}/fd/{os.open('/proc/thread-self/ns/net', os.O_RDONLY)}"
        call_libc("setns", self.router_descriptor, CLONE_NEWNET)
        host, link = f"10.0.0.{len(self.hosts) + 2}", f"link{len(self.hosts)}"
        self.hosts[node_id], self.namespace_paths[node_id] = host, path
        router_commands = f"""link add name {link} type veth peer name eth0 netns {path}
            address add {ROUTER_ADDRESS} peer {host} dev {link}
            link set dev {link} up mtu {self.mtu}"""
        node_commands = f"""link set dev lo up
            address add {host} peer {ROUTER_ADDRESS} dev eth0
            link set dev eth0 up mtu {self.mtu}
            route add default via {ROUTER_ADDRESS}"""
        run_command("ip", "-batch", "-", script=router_commands + "\n")
        run_command(*self.get_command_prefix(node_id), "ip", "-batch", "-", script=node_commands + "\n")
        return host

    def get_command_prefix(self, node_id):
        return ["nsenter", f"--net={self.namespace_paths[node_id]}"]

    def drop_packets(self, table, directions, min_size_bytes=0):
        """Drops the packets of each (source nodes, destination nodes) pair. Clients still reach every node."""
        rules = "".join(
            f"ip saddr {self.format_hosts(sources)} ip daddr {self.format_hosts(destinations)} "
            f"meta length >= {min_size_bytes} counter drop;"
            for sources, destinations in directions
        )
        chain = f"chain partition {{ type filter hook forward priority 0; {rules} }}"
        run_command("nft", "-f", "-", script=f"table ip {table} {{\n{chain}\n}}\n")

    def restore_packets(self, table):
        """Ends drop_packets and returns the number of packets that it dropped."""
        objects = json.loads(run_command("nft", "--json", "list", "table", "ip", table))["nftables"]
        run_command("nft", "delete", "table", "ip", table)
        expressions = [expression for item in objects for expression in item.get("rule", {}).get("expr", [])]
        return sum(expression["counter"]["packets"] for expression in expressions if "counter" in expression)

    def format_hosts(self, node_ids):
        return "{" + ",".join(self.hosts[node_id] for node_id in node_ids) + "}"

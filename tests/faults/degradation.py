"""Makes the network of nodes in a NamespaceNetwork slow: delay, packet loss or low bandwidth for what they send."""

import collections
import contextlib
import fcntl
import os
import select
import struct
import sys
import time
from subprocess import PIPE, Popen

from faults.network import run_command

TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFORMATION = 0x1001
DEGRADATIONS = ["delay=100", "delay=700", "loss=20", "loss=40", "megabits=10"]


def delay_packets(descriptor, seconds):
    """Writes each packet of a TUN device back to it later, until standard input closes."""
    queue = collections.deque()
    while True:
        timeout = max(queue[0][0] - time.monotonic(), 0) if queue else None
        readable = select.select([descriptor, 0], [], [], timeout)[0]
        if 0 in readable:
            return
        if readable:
            queue.append((time.monotonic() + seconds, os.read(descriptor, 65536)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


@contextlib.contextmanager
def add_delay(network, node_id, milliseconds):
    """Not every kernel has netem, so the router passes the node's packets through a process."""
    index = list(network.hosts).index(node_id)
    device, rule = f"delay{index}", f"iif link{index} table {100 + index}"
    with open("/dev/net/tun", "r+b", buffering=0) as tun:
        fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", device.encode(), TUN_WITHOUT_PACKET_INFORMATION))
        for name in ("all", device):
            with open(f"/proc/sys/net/ipv4/conf/{name}/rp_filter", "w") as setting:
                setting.write("0")
        # A wait for a CPU would add to the delay. The kernel can group priorities by session.
        command = ["nice", "-n", "-20", sys.executable, "-m", __name__, str(tun.fileno()), str(milliseconds / 1000)]
        directory = os.path.dirname(os.path.dirname(__file__))
        with Popen(command, stdin=PIPE, pass_fds=[tun.fileno()], cwd=directory, start_new_session=True):
            script = f"""link set dev {device} txqueuelen 10000 mtu {network.mtu} up
                route add default dev {device} table {100 + index}
                rule add {rule}\n"""
            run_command("ip", "-batch", "-", script=script)
            try:
                yield
            finally:
                run_command("ip", "rule", "delete", *rule.split())


@contextlib.contextmanager
def add_loss(network, node_id, percent):
    table = "loss_" + node_id.replace("-", "_")
    rule = f"ip saddr {network.hosts[node_id]} numgen random mod 100 < {percent} counter drop"
    chain = f"chain loss {{ type filter hook forward priority 0; {rule}; }}"
    run_command("nft", "-f", "-", script=f"table ip {table} {{\n{chain}\n}}\n")
    try:
        yield
    finally:
        network.restore_packets(table)


@contextlib.contextmanager
def limit_bandwidth(network, node_id, megabits):
    command = [*network.get_command_prefix(node_id), "tc", "qdisc"]
    run_command(*command, *f"add dev eth0 root tbf rate {megabits}mbit burst 16k latency 100ms".split())
    try:
        yield
    finally:
        run_command(*command, "delete", "dev", "eth0", "root")


def degrade_node(network, node_id, degradation):
    """Returns a context manager. degradation has the form of the entries of DEGRADATIONS."""
    kind, amount = degradation.split("=")
    return {"delay": add_delay, "loss": add_loss, "megabits": limit_bandwidth}[kind](network, node_id, int(amount))


if __name__ == "__main__":
    delay_packets(int(sys.argv[1]), float(sys.argv[2]))

"""Delays and drops the packets of chosen nodes of a NamespaceNetwork. Needs no netem, only a TUN device."""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import random
import select
import struct
import time
from pathlib import Path

from faults.network import run_command

TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
DEVICE = "delay0"
ROUTING_TABLE = 100


def forward_packets(descriptor, delay_seconds, loss_fraction):
    queue = collections.deque()
    while True:
        timeout = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([descriptor], [], [], timeout)[0]:
            packet = os.read(descriptor, 65536)
            if random.random() >= loss_fraction:
                queue.append((time.monotonic() + delay_seconds, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


@contextlib.contextmanager
def delay_packets(network, node_ids, round_trip_ms, loss_fraction=0):
    """Affects the packets between node_ids and every other node, in both directions."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN_WITHOUT_HEADER))
    for interface in ("all", DEVICE):
        Path(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter").write_text("0")
    process = multiprocessing.Process(target=forward_packets, args=(descriptor, round_trip_ms / 2000, loss_fraction))
    process.start()
    rules = [f"priority 1 iif {interface} lookup main" for interface in (DEVICE, "lo")]
    for node_id in node_ids:
        rules += [f"priority 2 {side} {network.hosts[node_id]} lookup {ROUTING_TABLE}" for side in ("from", "to")]
    commands = [f"link set dev {DEVICE} up mtu {network.mtu} txqueuelen 10000", f"route add default dev {DEVICE} table {ROUTING_TABLE}"]
    try:
        run_command("ip", "-batch", "-", script="\n".join([*commands, *(f"rule add {rule}" for rule in rules), ""]))
        yield
    finally:
        process.kill()
        process.join()
        os.close(descriptor)
        run_command("ip", "-batch", "-", script="".join(f"rule delete {rule}\n" for rule in rules))

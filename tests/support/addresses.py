"""Gives each test cluster a loopback address that no other cluster of the machine has."""

import collections
import contextlib
import errno
import random
import re
import socket
import subprocess

from support.waiting import wait_until

# Below the kernel's range of ephemeral ports.
BASE_PORT = 31000
RESERVATION_PORT = BASE_PORT - 1
LOCK_PORT = BASE_PORT - 2
ETCD_PORT_OFFSET = 16
# Exceeds the number of clusters that one test process has at a time.
MAX_RESERVATION_COUNT = 64
reservations = collections.deque()


def try_reserve_host(host):
    """Fails if a test process has reserved host, or if a cluster of a killed test run still listens there."""
    try:
        socket.create_server((host, BASE_PORT + ETCD_PORT_OFFSET)).close()
        reservations.append(socket.create_server((host, RESERVATION_PORT)))
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise
        return False
    if len(reservations) > MAX_RESERVATION_COUNT:
        reservations.popleft().close()
    return True


def reserve_loopback_host():
    generator = random.SystemRandom()
    hosts = ["127." + ".".join(str(generator.randint(1, 254)) for _ in range(3)) for _ in range(3)]
    host = next(filter(try_reserve_host, hosts), None)
    assert host, f"port {RESERVATION_PORT} or {BASE_PORT + ETCD_PORT_OFFSET} is in use on each of hosts={hosts}"
    return host


@contextlib.contextmanager
def lock_host(host):
    """Serializes the tests of this machine that need one particular address."""

    def try_lock():
        with contextlib.suppress(OSError):
            return socket.create_server((host, LOCK_PORT))

    with wait_until(try_lock, f"another test to release {host}", timeout=500, interval=0.2):
        yield


def list_conflicting_sockets(error_text):
    """If error_text reports a port in use, returns the sockets that have it, with their processes."""
    if not (match := re.search(r"(\S+):(\d+): Address already in use", error_text)):
        return ""
    command = ["ss", "--tcp", "--all", "--numeric", "--processes", f"sport = :{match[2]}"]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return "\n".join(line for line in lines if f"{match[1]}:" in line or line.startswith("LISTEN"))

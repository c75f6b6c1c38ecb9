"""A cluster whose nodes have host names, in network and mount namespaces with a mock name server."""

import contextlib
import os
import socket
import struct
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.network import CLONE_NEWNET, call_libc
from support.cluster import Cluster, run_program
from support.cluster_logs import keep_logs

CLONE_NEWNS = 0x20000
TYPE_A, TYPE_AAAA = 1, 28
BLOB_PORT_OFFSET = 110
NAME_SERVER_HOST = "127.0.0.53"
NODE_IDS = "keeper-1 keeper-2 keeper-3 pageserver-1 pageserver-2 agent-1 agent-2 proxy-1 controller-1".split()


class NameServer:
    """Answers with `addresses` for every name that is not in `addresses_by_name`. `silent_names` get no reply."""

    def __init__(self, addresses):
        self.addresses, self.addresses_by_name, self.silent_names = addresses, {}, set()
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind((NAME_SERVER_HOST, 53))
        self._socket.settimeout(0.1)
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._serve_queries)
        self._thread.start()

    def close(self):
        self._is_stopped.set()
        self._thread.join()
        self._socket.close()

    def _serve_queries(self):
        while not self._is_stopped.is_set():
            with contextlib.suppress(TimeoutError):
                query, client = self._socket.recvfrom(4096)
                if reply := self._make_reply(query):
                    self._socket.sendto(reply, client)

    def _make_reply(self, query):
        name = query[13 : 13 + query[12]].decode()
        if name in self.silent_names:
            return None
        name_end = query.index(0, 12) + 1
        (query_type,) = struct.unpack_from("!H", query, name_end)
        answers = []
        for address in self.addresses_by_name.get(name, self.addresses):
            family, record_type = (socket.AF_INET6, TYPE_AAAA) if ":" in address else (socket.AF_INET, TYPE_A)
            if record_type == query_type:
                data = socket.inet_pton(family, address)
                answers.append(struct.pack("!HHHIH", 0xC00C, record_type, 1, 60, len(data)) + data)
        header = query[:2] + struct.pack("!HHHHH", 0x8580, 1, len(answers), 0, 0)
        return header + query[12 : name_end + 4] + b"".join(answers)


def mount_private_etc(scratch_directory):
    """Makes changes to /etc private to this mount namespace."""
    scratch_directory.mkdir()
    run_program("mount", "-t", "tmpfs", "tmpfs", scratch_directory)
    for name in ("upper", "work"):
        (scratch_directory / name).mkdir(0o755)
    options = f"lowerdir=/etc,upperdir={scratch_directory}/upper,workdir={scratch_directory}/work"
    run_program("mount", "-t", "overlay", "overlay", "-o", options, "/etc")
    run_program("umount", "--lazy", scratch_directory)


def replace_resolver_configuration():
    """Gives /etc/resolv.conf a new inode. A lookup without a reply then takes 30 s."""
    assert os.readlink("/proc/thread-self/ns/mnt") != os.readlink("/proc/self/ns/mnt"), "/etc is not private"
    path = Path("/etc/resolv.conf.new")
    path.write_text(f"nameserver {NAME_SERVER_HOST}\noptions timeout:30 attempts:1\n")
    path.chmod(0o644)
    path.rename("/etc/resolv.conf")


def run_with_host_names(check_cluster, extra_addresses=()):
    """Calls check_cluster(cluster, name_server). The nodes and the blob service have the names NODE_ID.test."""

    def run_in_namespaces():
        # The namespaces belong to this thread and its descendants.
        call_libc("unshare", CLONE_NEWNET | CLONE_NEWNS)
        run_program("mount", "--make-rprivate", "/")
        run_program("ip", "link", "set", "lo", "up")
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="baton-test-")))
            cluster = Cluster(directory / "cluster")
            name_server = NameServer([*extra_addresses, cluster.host])
            stack.callback(name_server.close)
            mount_private_etc(directory / "etc")
            replace_resolver_configuration()
            stack.callback(cluster.destroy)
            stack.enter_context(keep_logs(cluster))
            stack.callback(name_server.silent_names.clear)
            options = {f"{node_id}.advertise_host": f"{node_id}.test" for node_id in NODE_IDS}
            for role in ("keeper", "pageserver"):
                options[f"{role}.object_store.endpoint"] = f"http://blob.test:{cluster.base_port + BLOB_PORT_OFFSET}"
                options[f"{role}.object_store.allow_unencrypted"] = "true"
            cluster.start(node_options=options)
            check_cluster(cluster, name_server)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_in_namespaces).result()

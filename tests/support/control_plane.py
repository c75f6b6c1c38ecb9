"""Observes etcd and object storage, and crashes or pauses a controller at chosen catalog writes."""

import base64
import contextlib
import http.client
import json
import re
import select
import socket
import ssl
import threading
import tomllib
from concurrent.futures import Future, ThreadPoolExecutor

import boto3
import botocore.config

from support.addresses import ETCD_PORT_OFFSET
from support.processes import freeze_tree, kill_tree, resume_processes
from support.rpc import call_node
from support.waiting import wait_until


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


def make_etcd_context(cluster):
    """Returns a TLS context with the identity that etcd-1 has derived from the cluster secret."""
    directory = cluster.directory / "data/etcd-1/tls"
    context = ssl.create_default_context(cafile=directory / "authority.crt")
    context.load_cert_chain(directory / "member.crt", directory / "member.key")
    return context


def call_etcd(cluster, path, request):
    address = (cluster.host, cluster.base_port + ETCD_PORT_OFFSET)
    with contextlib.closing(http.client.HTTPSConnection(*address, context=make_etcd_context(cluster))) as client:
        client.request("POST", f"/v3/{path}", json.dumps(request))
        return json.load(client.getresponse())


def list_etcd_keys(cluster, prefix):
    selection = {"key": encode_base64(prefix), "range_end": encode_base64(prefix + "\x7f")}
    return [
        base64.b64decode(entry["key"]).decode() for entry in call_etcd(cluster, "kv/range", selection).get("kvs", [])
    ]


def make_s3_client(cluster, **overrides):
    """Returns a boto3 client of the cluster's blob service, whose bucket is `baton`."""
    settings = tomllib.loads(next(cluster.directory.rglob("blob-1.toml")).read_text())
    options = {
        "endpoint_url": f"http://{settings['s3_listen']}",
        "aws_access_key_id": settings["access_key"],
        "aws_secret_access_key": settings["secret_key"],
        **overrides,
    }
    config = botocore.config.Config(
        s3={"addressing_style": "path"}, retries={"max_attempts": 0}, proxies={}, signature_version="s3v4"
    )
    return boto3.client("s3", region_name="eu-west-1", config=config, **options)


def list_stored_timelines(cluster):
    """Returns the timelines that have objects, other than the template and the keepers' markers."""
    page = make_s3_client(cluster).list_objects_v2(Bucket="baton", Delimiter="/")
    names = {entry["Prefix"].rstrip("/") for entry in page.get("CommonPrefixes", [])}
    return {name for name in names if not name.startswith(("template", "witness"))}


def is_catalog_stale(cluster, node_id):
    return "is_catalog_stale: true" in call_node(cluster, node_id, "GetNodeStatusRequest", "", "NodeStatus")


def select_controller(cluster, node_id):
    """Makes the next CLI commands use this controller while it answers and reaches etcd."""
    wait_until(lambda: not is_catalog_stale(cluster, node_id), f"a current catalog on {node_id}")
    (cluster.directory / "controller.address").write_text(cluster.get_node(node_id)["address"])


def restart_with_etcd_port(cluster, roles, etcd_port):
    """Restarts the nodes of these roles with etcd_port as the port of their etcd endpoint."""
    node_ids = [node["id"] for role in roles for node in cluster.list_nodes(role)]
    for node_id in node_ids:
        cluster.kill_node(node_id)
    for node_id in node_ids:
        path = cluster.directory / "nodes" / f"{node_id}.toml"
        path.write_text(re.sub("(?m)^etcd = .*", f'etcd = "https://{cluster.host}:{etcd_port}"', path.read_text()))
        cluster.start_node(node_id)


@contextlib.contextmanager
def disconnect_from_etcd(cluster, roles):
    """The nodes of these roles serve from their cached catalogs. Yields a function that reconnects them."""
    with socket.socket() as refusing_socket:
        refusing_socket.bind((cluster.host, 0))
        restart_with_etcd_port(cluster, roles, refusing_socket.getsockname()[1])
        yield lambda: restart_with_etcd_port(cluster, roles, cluster.base_port + ETCD_PORT_OFFSET)


def receive_available_bytes(tls_socket):
    """Returns None if the socket was readable only because of a session ticket or a partial record."""
    tls_socket.setblocking(False)
    try:
        return tls_socket.recv(1 << 20)
    except ssl.SSLWantReadError:
        return None
    finally:
        tls_socket.setblocking(True)


class ControllerCrasher:
    """Relays controller-1's connections to etcd. When armed, it kills that controller after etcd has applied
    a write to a tenant's record or deletion, before the reply arrives."""

    # Both have a length that is a multiple of 3, so their encoding is a prefix of the key's.
    KEY_PREFIXES = [encode_base64(prefix).encode() for prefix in ("/baton/v1/catalog/tenant", "/baton/v1/deletion")]
    OPERATION_PREFIX = encode_base64("/baton/operations/").encode()

    def __init__(self, cluster):
        self._cluster = cluster
        self._key_prefixes = self.KEY_PREFIXES
        self._listener = socket.create_server((cluster.host, 0))
        self.node_options = {"controller-1.etcd": f"http://{cluster.host}:{self._listener.getsockname()[1]}"}
        self._pid = None
        self._remaining_write_count = 0
        self._interrupt_controller = None
        self._counts_reads = False
        self._write_callbacks = []
        self._interceptors = []
        self.has_crashed = threading.Event()
        self._is_armed = threading.Event()
        self._is_armed.set()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def arm(self, write_count=1, counts_operations=False):
        """Kills the running controller at the write_count-th write from now; 0 disarms.

        With counts_operations, the steps of operations that change no other record count too.
        """
        self._key_prefixes = self.KEY_PREFIXES + [self.OPERATION_PREFIX] * counts_operations
        self._pid = self._cluster.get_node("controller-1")["pid"]
        self._remaining_write_count = write_count
        self._interrupt_controller = kill_tree
        self._counts_reads = False
        self.has_crashed.clear()

    @contextlib.contextmanager
    def pause_command(self, write_count, *arguments):
        """Runs a CLI command through controller-1, which is frozen after its write_count-th write until the
        block ends; with 0, after its first read of a tenant's record. Commands in the block use controller-2.
        Yields the future of the completed process."""
        processes = []
        select_controller(self._cluster, "controller-1")
        other_address = self._cluster.get_node("controller-2")["address"]
        self.arm(max(write_count, 1))
        self._counts_reads = write_count == 0
        self._interrupt_controller = lambda pid: processes.extend(freeze_tree(pid))
        with ThreadPoolExecutor(1) as pool:
            command = pool.submit(self._cluster.run, *arguments, check=False)
            try:
                assert self.has_crashed.wait(60), f"{arguments} made fewer than write_count={write_count} writes"
                (self._cluster.directory / "controller.address").write_text(other_address)
                yield command
            finally:
                resume_processes(processes)

    def call_before_write(self, write_count, callback):
        """Calls `callback` before etcd receives the write_count-th write from now. Returns the future of its result."""
        result = Future()

        def run_callback():
            # A repetition of the write after a timeout waits too.
            self._is_armed.clear()
            try:
                result.set_result(callback())
            except Exception as error:
                result.set_exception(error)
            finally:
                self._is_armed.set()

        self._write_callbacks = [lambda: None] * (write_count - 1) + [run_callback]
        return result

    def intercept_operation_write(self, callback):
        """Withholds the next write of an operation from etcd until it times out, and calls `callback` meanwhile.
        Returns the future of the transaction."""
        transaction = Future()

        def intercept_request(request):
            try:
                callback()
            finally:
                transaction.set_result(json.loads(request[request.index(b"{") :]))

        self._interceptors = [intercept_request]
        return transaction

    def restart_controller(self, write_count=0):
        """Starts the controller. Its writes wait until it is armed with write_count."""
        self._is_armed.clear()
        self._cluster.start_node("controller-1")
        self.arm(write_count)
        self._is_armed.set()

    def _accept_connections(self):
        while True:
            controller, _ = self._listener.accept()
            threading.Thread(target=self._serve_connection, args=(controller,), daemon=True).start()

    def _serve_connection(self, controller):
        address = (self._cluster.host, self._cluster.base_port + ETCD_PORT_OFFSET)
        with contextlib.suppress(OSError), controller:
            context = make_etcd_context(self._cluster)
            with context.wrap_socket(socket.create_connection(address), server_hostname=address[0]) as etcd:
                self._relay_traffic(controller, etcd)

    def _relay_traffic(self, controller, etcd):
        is_write = False
        while True:
            if controller in select.select([controller, etcd], [], [])[0]:
                if not (request := controller.recv(1 << 20)):
                    # etcd cancels a request whose connection closes before the reply.
                    while is_write and receive_available_bytes(etcd) is None:
                        select.select([etcd], [], [])
                    return
                if self._interceptors and b'"success"' in request and self.OPERATION_PREFIX in request:
                    self._interceptors.pop()(request)
                    continue
                if b'"success"' in request and any(prefix in request for prefix in self._key_prefixes):
                    self._is_armed.wait()
                    if self._write_callbacks:
                        self._write_callbacks.pop(0)()
                    is_write = True
                is_write |= self._counts_reads and self.KEY_PREFIXES[0] in request
                etcd.sendall(request)
            elif (reply := receive_available_bytes(etcd)) == b"":
                return
            elif reply:
                self._remaining_write_count -= is_write
                if is_write and self._remaining_write_count == 0:
                    self._interrupt_controller(self._pid)
                    self.has_crashed.set()
                is_write = False
                controller.sendall(reply)

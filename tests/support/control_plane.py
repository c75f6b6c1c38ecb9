"""Observes etcd and object storage, and crashes a controller at chosen catalog writes."""

import base64
import contextlib
import http.client
import json
import select
import socket
import ssl
import threading
import tomllib

import boto3
import botocore.config

from support.addresses import ETCD_PORT_OFFSET
from support.processes import kill_tree


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


def make_etcd_context(cluster):
    """Returns a TLS context with the identity that etcd-1 has derived from the cluster secret."""
    directory = cluster.directory / "data/etcd-1/tls"
    context = ssl.create_default_context(cafile=directory / "authority.crt")
    context.load_cert_chain(directory / "member.crt", directory / "member.key")
    return context


def send_etcd_request(cluster, method, path, body=None):
    address = (cluster.host, cluster.base_port + ETCD_PORT_OFFSET)
    with contextlib.closing(http.client.HTTPSConnection(*address, context=make_etcd_context(cluster))) as client:
        client.request(method, path, body)
        return json.load(client.getresponse())


def call_etcd(cluster, path, request):
    return send_etcd_request(cluster, "POST", f"/v3/{path}", json.dumps(request))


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
    """Returns the timelines that have objects, other than the template."""
    page = make_s3_client(cluster).list_objects_v2(Bucket="baton", Delimiter="/")
    names = {entry["Prefix"].rstrip("/") for entry in page.get("CommonPrefixes", [])}
    return {name for name in names if not name.startswith("template")}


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

    def __init__(self, cluster):
        self._cluster = cluster
        self._listener = socket.create_server((cluster.host, 0))
        self.node_options = {"controller-1.etcd": f"http://{cluster.host}:{self._listener.getsockname()[1]}"}
        self._pid = None
        self._remaining_write_count = 0
        self.has_crashed = threading.Event()
        self._is_armed = threading.Event()
        self._is_armed.set()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def arm(self, write_count=1):
        """Kills the running controller at the write_count-th write from now; 0 disarms."""
        self._pid = self._cluster.get_node("controller-1")["pid"]
        self._remaining_write_count = write_count
        self.has_crashed.clear()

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
                    return
                if b'"success"' in request and any(prefix in request for prefix in self.KEY_PREFIXES):
                    self._is_armed.wait()
                    is_write = True
                etcd.sendall(request)
            elif (reply := receive_available_bytes(etcd)) == b"":
                return
            elif reply:
                self._remaining_write_count -= is_write
                if is_write and self._remaining_write_count == 0:
                    kill_tree(self._pid)
                    self.has_crashed.set()
                is_write = False
                controller.sendall(reply)

"""Calls a node of a test cluster directly, to set up states that no command produces."""

import contextlib
import hashlib
import hmac
import re
import socket
import ssl
import struct
import subprocess

from support.cluster import REPOSITORY
from support.preshared_keys import make_client_context
from support.waiting import wait_until

# See docs/formats/rpc.md. The checksum precedes these fields.
HEADER = struct.Struct("<HBBIIIQ")
NOTIFICATION, REQUEST, REPLY, ERROR = 0, 1, 2, 3
FEATURE_LEVEL = int(re.search(r"BATON_FEATURE_LEVEL (\d+)", (REPOSITORY / "CMakeLists.txt").read_text())[1])


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def run_protoc(option, data):
    schemas = sorted((REPOSITORY / "src/protocol").glob("*.proto"))
    arguments = ["protoc", f"-I{REPOSITORY / 'src'}", option, *schemas]
    return subprocess.run(arguments, input=data, stdout=subprocess.PIPE, check=True).stdout


def make_frame(kind, name, text, payload=b""):
    return encode_frame(kind, name, run_protoc(f"--encode=baton.proto.{name}", text.encode()), payload)


def encode_frame(kind, name, message, payload=b""):
    message_type = compute_crc32c(f"baton.proto.{name}".encode())
    body = HEADER.pack(0x7442, 1, kind, message_type, len(message), len(payload), int(kind == REQUEST)) + message
    body += payload
    return struct.pack("<I", compute_crc32c(body)) + body


def derive_token(cluster, timeline=0):
    """Timeline 0 is the scope of the cluster's nodes."""
    secret = (cluster.directory / "secret").read_bytes().split()[0]
    return hmac.new(secret, f"rpc {timeline:016x}".encode(), hashlib.sha256).hexdigest()


def make_hello(feature_level=FEATURE_LEVEL):
    return make_frame(NOTIFICATION, "Hello", f"feature_level: {feature_level}")


def connect_to_address(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=30)


def connect_with_token(address, token, timeline=0):
    return make_client_context(token, timeline).wrap_socket(connect_to_address(address))


def read_handshake_refusal(address, token, timeline=0):
    """Starts a TLS handshake, and returns the message of the unencrypted error that must answer it."""
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        make_client_context(token, timeline).wrap_bio(ssl.MemoryBIO(), output).do_handshake()
    kind, message = exchange_frames(connect_to_address(address), output.read())
    assert kind == ERROR
    return message


def exchange_frames(connection, frames):
    """Returns the kind and the message of the first reply or error, and closes the connection."""
    with connection, connection.makefile("rb") as stream:
        connection.sendall(frames)
        kind = NOTIFICATION
        while kind == NOTIFICATION:
            _, _, kind, _, message_bytes, _, _ = HEADER.unpack(stream.read(4 + HEADER.size)[4:])
            message = stream.read(message_bytes)
        return kind, message


def call_node(cluster, node_id, request_name, request_text, reply_name, later_frames=b""):
    """Sends a request in protobuf text format, then later_frames, and returns the reply in that format."""
    frames = make_hello() + make_frame(REQUEST, request_name, request_text)
    connection = connect_with_token(cluster.get_node(node_id)["address"], derive_token(cluster))
    kind, message = exchange_frames(connection, frames + later_frames)
    assert kind == REPLY, message
    return run_protoc(f"--decode=baton.proto.{reply_name}", message).decode()


def is_refused_by_node(cluster, node_id, request_name, request_text):
    connection = connect_with_token(cluster.get_node(node_id)["address"], derive_token(cluster))
    return exchange_frames(connection, make_hello() + make_frame(REQUEST, request_name, request_text))[0] == ERROR


def request_stop(cluster, tenant):
    """Sends one request of a successor, and returns whether the stop is complete."""
    request = f"timeline: {int(tenant['timeline'], 16)} term: {tenant['term']} drain_timeout_ms: 1000"
    return "true" in call_node(cluster, tenant["primary"]["agent"], "StopPrimaryRequest", request, "StopProgress")


def stop_without_successor(cluster, name):
    """Acts like a successor that fails before its election."""
    tenant = cluster.wait_for_primary(name)
    wait_until(lambda: request_stop(cluster, tenant), "the stop")


def request_waiver(cluster, tenant, no_unlogged_relations_lsn):
    """Asks the primary through its keepers to waive its clean stop, and returns whether one reports a grant."""
    request = (
        f"timeline: {int(tenant['timeline'], 16)} term: {tenant['term']} "
        f"no_unlogged_relations_lsn: {no_unlogged_relations_lsn}"
    )
    return any(
        "true" in call_node(cluster, keeper_id, "WaiveCleanStopRequest", request, "CleanStopWaiver")
        for keeper_id in tenant["keepers"]
    )

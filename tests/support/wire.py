"""Protocol messages for the cases that no driver produces, or whose SQLSTATE no driver reports."""

import base64
import functools
import hashlib
import hmac
import socket
import struct

from psycopg.conninfo import conninfo_to_dict

PROTOCOL_VERSION = 3 << 16
CANCEL_REQUEST_CODE = 80877102
derive_key = functools.cache(hashlib.pbkdf2_hmac)


def connect_to_proxy(cluster, port_offset=0):
    client = socket.create_connection((cluster.host, cluster.base_port + port_offset))
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return client


def encode_packet(code, body):
    return struct.pack("!II", 8 + len(body), code) + body


def encode_startup_packet(**parameters):
    body = "".join(f"{name}\0{value}\0" for name, value in parameters.items()) + "\0"
    return encode_packet(PROTOCOL_VERSION, body.encode())


def encode_message(message_type, body):
    return message_type + struct.pack("!I", 4 + len(body)) + body


def read_bytes(client, size):
    data = b""
    while len(data) < size and (piece := client.recv(size - len(data))):
        data += piece
    return data


def read_message(client):
    message_type, length = struct.unpack("!cI", read_bytes(client, 5))
    return message_type, read_bytes(client, length - 4)


def read_refusal(client):
    """Returns the SQLSTATE and message of the next message, which must be an error."""
    message_type, body = read_message(client)
    assert message_type == b"E"
    fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
    return fields[b"C"], fields[b"M"]


def request_session(cluster, port_offset=0, **parameters):
    """Returns the SQLSTATE and message with which the proxy refuses a start-up packet."""
    with connect_to_proxy(cluster, port_offset) as client:
        client.sendall(encode_startup_packet(**parameters))
        return read_refusal(client)


def log_in(client, url):
    """Authenticates with SCRAM-SHA-256 and returns the backend's process id and secret key."""
    parameters = conninfo_to_dict(url)
    client.sendall(encode_startup_packet(user=parameters["user"], database=parameters["dbname"]))
    read_message(client)
    client_first = b"n=,r=nonce"
    client.sendall(
        encode_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", 3 + len(client_first)) + b"n,," + client_first)
    )
    server_first = read_message(client)[1][4:]
    nonce, salt, iteration_count = (attribute[2:] for attribute in server_first.split(b","))
    salted_password = derive_key(
        "sha256", parameters["password"].encode(), base64.b64decode(salt), int(iteration_count)
    )
    client_key = hmac.digest(salted_password, b"Client Key", "sha256")
    client_final = b"c=biws,r=" + nonce
    signature = hmac.digest(
        hashlib.sha256(client_key).digest(), b",".join([client_first, server_first, client_final]), "sha256"
    )
    proof = bytes(left ^ right for left, right in zip(client_key, signature))
    client.sendall(encode_message(b"p", client_final + b",p=" + base64.b64encode(proof)))
    messages = {}
    while b"Z" not in messages:
        messages.update([read_message(client)])
    return struct.unpack("!II", messages[b"K"])

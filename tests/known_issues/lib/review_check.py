"""Connections, faults and a client that sends single protocol messages."""

import json
import os
import signal
import socket
import struct
import subprocess

import psycopg

URL = os.environ["URL"]
ADMIN_URL = os.environ["ADMIN_URL"]
IS_CONTROL = os.environ.get("CONTROL") == "1"
SYNC = b"S\0\0\0\4"


def open_connection(url=URL, **parameters):
    return psycopg.connect(url, autocommit=True, **parameters)


def fetch_value(connection, query, **options):
    """Returns the first column of the first row, or the text 'error SQLSTATE'."""
    try:
        return connection.execute(query, **options).fetchone()[0]
    except psycopg.Error as error:
        return f"error {error.sqlstate}"


def run_baton(*arguments):
    return subprocess.check_output([os.environ["BATON_PROGRAM"], *arguments], text=True).strip()


def crash_primary():
    """Sends SIGKILL to the postmaster of the tenant `depot`."""
    tenants = json.loads(run_baton("status", "--json"))["tenants"]
    os.kill(next(tenant for tenant in tenants if tenant["name"] == "depot")["primary"]["pid"], signal.SIGKILL)


def report_result(failures, success_message):
    print("; ".join(failures) or success_message, flush=True)
    os._exit(10 if failures else 0)


def encode_message(message_type, body):
    return message_type + struct.pack("!i", len(body) + 4) + body


def encode_parse(name, query):
    return encode_message(b"P", f"{name}\0{query}\0\0\0".encode())


def encode_execution(name):
    """Returns Bind and Execute for the statement `name`."""
    return encode_message(b"B", f"\0{name}\0".encode() + bytes(6)) + encode_message(b"E", bytes(5))


def encode_close(name):
    return encode_message(b"C", f"S{name}\0".encode())


def encode_query(query):
    return encode_message(b"Q", f"{query}\0".encode())


class ProtocolClient:
    """Logs in with libpq, without TLS, and then uses the socket directly."""

    def __init__(self):
        self.connection = open_connection(sslmode="disable", channel_binding="disable")
        self.socket = socket.socket(fileno=os.dup(self.connection.fileno()))
        self.socket.settimeout(30)
        self.input = self.socket.makefile("rb")

    def read_message(self):
        """Returns the type and the body, or two empty strings at the end of the connection."""
        header = self.input.read(5)
        if len(header) < 5:
            return b"", b""
        return header[:1], self.input.read(struct.unpack("!i", header[1:])[0] - 4)

    def read_reply(self):
        """Reads through ReadyForQuery. Returns the last row's first column, the tags and the errors."""
        last_value, results = None, []
        while True:
            message_type, body = self.read_message()
            if message_type == b"D":
                last_value = body[6 : 6 + struct.unpack("!i", body[2:6])[0]].decode()
            elif message_type == b"C":
                results.append(body[:-1].decode())
            elif message_type == b"E":
                results.append("error " + next(field[1:] for field in body.split(b"\0") if field[:1] == b"C").decode())
            elif message_type in (b"Z", b""):
                return last_value, results + ([] if message_type else ["disconnected"])

    def run_request(self, request):
        self.socket.sendall(request)
        return self.read_reply()

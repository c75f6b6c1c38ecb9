"""A client that returns every message of a reply, in a form that is comparable between servers."""

import re
import socket
import struct

from psycopg.conninfo import make_conninfo
from psycopg.pq import ConnStatus, PGconn

from support.wire import encode_message

FLUSH = encode_message(b"H", b"")
SYNC = encode_message(b"S", b"")


def encode_strings(*strings):
    return b"".join(string.encode() + b"\0" for string in strings)


def encode_query(text):
    return encode_message(b"Q", encode_strings(text))


def encode_parse(name, text, parameter_types=()):
    types = struct.pack(f"!H{len(parameter_types)}I", len(parameter_types), *parameter_types)
    return encode_message(b"P", encode_strings(name, text) + types)


def encode_execution(name, *parameters):
    """Returns Bind, Describe and Execute for the statement `name`."""
    values = b"".join(
        struct.pack("!i", -1) if value is None else struct.pack("!I", len(value)) + value.encode()
        for value in parameters
    )
    bind = encode_strings("", name) + struct.pack("!HH", 0, len(parameters)) + values + bytes(2)
    return encode_message(b"B", bind) + encode_message(b"D", b"P\0") + encode_message(b"E", bytes(5))


def encode_statement(text, *parameters):
    return encode_parse("", text) + encode_execution("", *parameters)


def encode_describe(name):
    return encode_message(b"D", b"S" + encode_strings(name))


def encode_close(name):
    return encode_message(b"C", b"S" + encode_strings(name))


def decode_row(body):
    values, offset = [], 2
    while offset < len(body):
        (length,) = struct.unpack_from("!i", body, offset)
        values.append(None if length < 0 else body[offset + 4 : offset + 4 + length].decode("latin1"))
        offset += 4 + max(length, 0)
    return tuple(values)


class ProtocolClient:
    def __init__(self, conninfo, **parameters):
        self.pgconn = PGconn.connect(make_conninfo(conninfo, sslmode="disable", **parameters).encode())
        if self.pgconn.status != ConnStatus.OK:
            raise ConnectionError(self.pgconn.error_message.decode())
        self.socket = socket.fromfd(self.pgconn.socket, socket.AF_INET, socket.SOCK_STREAM)
        self.socket.settimeout(60)
        self.reader = self.socket.makefile("rb")

    def close(self):
        self.reader.close()
        self.socket.close()
        self.pgconn.finish()

    def decode_message(self, kind, body):
        """Omits the oids of tables, the names of temporary schemas, source locations and process ids."""
        if kind in "EN":
            fields = {field[:1]: field[1:].decode("latin1") for field in body.split(b"\0")}
            return fields[b"V"], fields[b"C"], re.sub(r"pg_temp_\d+", "pg_temp", fields[b"M"])
        if kind == "T":
            return tuple(re.findall(rb"([^\0]*)\0.{6}(.{12})", body[2:], re.DOTALL))
        if kind == "A":
            return struct.unpack_from("!i", body)[0] == self.pgconn.backend_pid, body[4:]
        return decode_row(body) if kind == "D" else (body,)

    def read_message(self):
        """Returns the next message, or None after a disconnect."""
        if not (header := self.reader.read(5)):
            return None
        kind, length = struct.unpack("!cI", header)
        return (kind.decode(), *self.decode_message(kind.decode(), self.reader.read(length - 4)))

    def execute(self, request):
        """Sends SQL text or encoded messages, and returns the messages up to ReadyForQuery or a disconnect.

        The asynchronous messages come last, because the protocol leaves their position open.
        """
        self.socket.sendall(encode_query(request) if isinstance(request, str) else request)
        messages = []
        while (not messages or messages[-1][0] != "Z") and (message := self.read_message()):
            messages.append(message)
            if messages[-1][:2] == ("E", "FATAL"):
                break
        reports = sorted(message for message in messages if message[0] == "S")
        return [m for m in messages if m[0] not in "AS"] + reports + [m for m in messages if m[0] == "A"]

    def query(self, request):
        """Returns the rows of a request that must succeed."""
        messages = self.execute(request)
        assert messages and all(message[0] != "E" for message in messages), (request, messages)
        return [message[1:] for message in messages if message[0] == "D"]

"""A DNS server for the checks of a deployment: deployment_dns.py ADDRESS RECORD_FILE

RECORD_FILE is read for each query. Its lines are `NAME ADDRESS...`, or `NAME timeout` for a name that gets no reply.
The name `*` matches all others.
"""

import socket
import struct
import sys
from pathlib import Path

TYPE_A, TYPE_AAAA, NAME_ERROR = 1, 28, 3


def make_reply(query, records):
    labels, index = [], 12
    while query[index]:
        labels.append(query[index + 1 : index + 1 + query[index]].decode().lower())
        index += 1 + query[index]
    (query_type,) = struct.unpack_from("!H", query, index + 1)
    values = records.get(".".join(labels), records.get("*"))
    if values == ["timeout"]:
        return None
    answers = []
    for value in values or []:
        family, record_type = (socket.AF_INET6, TYPE_AAAA) if ":" in value else (socket.AF_INET, TYPE_A)
        if record_type == query_type:
            data = socket.inet_pton(family, value)
            answers.append(struct.pack("!HHHIH", 0xC00C, record_type, 1, 60, len(data)) + data)
    flags = 0x8580 | (0 if values else NAME_ERROR)
    return query[:2] + struct.pack("!HHHHH", flags, 1, len(answers), 0, 0) + query[12 : index + 5] + b"".join(answers)


def main():
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((sys.argv[1], 53))
    while True:
        query, client = server.recvfrom(4096)
        lines = [line.split() for line in Path(sys.argv[2]).read_text().splitlines() if line]
        reply = make_reply(query, {line[0]: line[1:] for line in lines})
        if reply:
            server.sendto(reply, client)


main()

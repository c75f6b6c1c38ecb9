"""Relays S3 requests to the local blob service, and adds behavior that S3 documents.

Usage: deployment_s3_relay.py PORT BLOB_PORT MODE_FILE

MODE_FILE is read for each request. Its content is one of:
  pass
  error STATUS CODE RATE       answers that share of the requests with an error
  refuse TOKEN STATUS CODE     answers the requests that have this session token with an error
  composite                    reports the CRC-32C of WAL objects as S3 does after a multipart upload with one part
"""

import base64
import http.client
import random
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

CHECKSUM_HEADER = "x-amz-checksum-crc32c"


def compute_crc32c(content):
    crc = 0xFFFFFFFF
    for byte in content:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return (crc ^ 0xFFFFFFFF).to_bytes(4, "big")


class RelayHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def send_reply(self, status, headers, body):
        self.send_response_only(status)
        for name, value in {**headers, "content-length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def send_s3_error(self, status, code):
        self.send_reply(int(status), {}, f"<Error><Code>{code}</Code><Message>injected</Message></Error>".encode())

    def relay_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        mode, *arguments = Path(sys.argv[3]).read_text().split() or ["pass"]
        if mode == "error" and random.random() < float(arguments[2]):
            return self.send_s3_error(*arguments[:2])
        if mode == "refuse" and self.headers.get("x-amz-security-token") == arguments[0]:
            return self.send_s3_error(*arguments[1:])
        connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[2]), timeout=30)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        headers = {name.lower(): value for name, value in response.getheaders()}
        content = response.read()
        connection.close()
        if mode == "composite" and self.command == "GET" and "/wal/" in self.path and CHECKSUM_HEADER in headers:
            checksum = compute_crc32c(base64.b64decode(headers[CHECKSUM_HEADER]))
            headers[CHECKSUM_HEADER] = base64.b64encode(checksum).decode() + "-1"
            headers["x-amz-checksum-type"] = "COMPOSITE"
        return self.send_reply(response.status, headers, content)

    do_GET = do_PUT = do_POST = relay_request


class RelayServer(ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, request, client_address):
        """Clients close the connection of a hedged request."""


RelayServer(("127.0.0.1", int(sys.argv[1])), RelayHandler).serve_forever()

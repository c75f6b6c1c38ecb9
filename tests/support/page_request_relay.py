"""A TCP relay in front of a page server on loopback, which withholds the page requests from the Nth on."""

import contextlib
import socket
import threading

from support.rpc import HEADER, compute_crc32c

CHECKSUM_BYTES = 4
PAGE_REQUEST_TYPES = {
    compute_crc32c(f"baton.proto.{name}".encode()) for name in ("GetPagesRequest", "GetRelationSizeRequest")
}


class PageRequestRelay:
    """Listens on `host` at the port of `server_address`, so `host` is that page server's advertise_host."""

    def __init__(self, host, server_address):
        self._server_address = server_address
        self._listener = socket.create_server((host, server_address[1]))
        self._condition = threading.Condition()
        self._remaining_count = None
        self.is_withholding = False
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        self.release_requests()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def withhold_requests(self, after_count):
        with self._condition:
            self._remaining_count = after_count

    def release_requests(self):
        """Returns whether a request was withheld."""
        with self._condition:
            was_withholding, self.is_withholding, self._remaining_count = self.is_withholding, False, None
            self._condition.notify_all()
            return was_withholding

    def _admit_request(self):
        with self._condition:
            if self._remaining_count == 0:
                self.is_withholding = True
                self._condition.wait_for(lambda: not self.is_withholding)
            elif self._remaining_count is not None:
                self._remaining_count -= 1

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._relay_requests, args=(self._listener.accept()[0],), daemon=True).start()

    def _relay_requests(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection(self._server_address) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=relay_replies, args=(server, client), daemon=True).start()
            with client.makefile("rb") as stream:
                while len(header := stream.read(CHECKSUM_BYTES + HEADER.size)) == CHECKSUM_BYTES + HEADER.size:
                    _, _, _, message_type, message_bytes, payload_bytes, _ = HEADER.unpack(header[CHECKSUM_BYTES:])
                    body = stream.read(message_bytes + payload_bytes)
                    if message_type in PAGE_REQUEST_TYPES:
                        self._admit_request()
                    server.sendall(header + body)
            server.shutdown(socket.SHUT_RDWR)


def relay_replies(server, client):
    with contextlib.suppress(OSError):
        while chunk := server.recv(1 << 16):
            client.sendall(chunk)
        client.shutdown(socket.SHUT_RDWR)

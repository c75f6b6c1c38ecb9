"""A TLS relay in front of a page server on loopback, which withholds the page requests from the Nth on."""

import contextlib
import select
import socket
import threading

from support.preshared_keys import make_server_context
from support.rpc import HEADER, compute_crc32c, connect_with_token, derive_token

CHECKSUM_BYTES = 4
PAGE_REQUEST_TYPES = {
    compute_crc32c(f"baton.proto.{name}".encode()) for name in ("GetPagesRequest", "GetRelationSizeRequest")
}


class PageRequestRelay:
    """Listens on `host` at the `port` of a page server of `cluster`, so `host` is that server's advertise_host."""

    def __init__(self, cluster, host, port):
        self._cluster, self._server_address = cluster, f"{cluster.host}:{port}"
        self._listener = socket.create_server((host, port))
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
                threading.Thread(target=self._relay_connection, args=(self._listener.accept()[0],), daemon=True).start()

    def _relay_connection(self, tcp_client):
        timelines = []

        def get_token(timeline):
            timelines.append(timeline)
            return derive_token(self._cluster, timeline)

        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            client = stack.enter_context(make_server_context(get_token).wrap_socket(tcp_client, server_side=True))
            token = derive_token(self._cluster, timelines[0])
            server = stack.enter_context(connect_with_token(self._server_address, token, timelines[0]))
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # Only this thread uses the TLS connections. Replies pass while the filter's thread withholds a request.
            request_filter, filter_end = socket.socketpair()
            stack.enter_context(request_filter)
            threading.Thread(target=self._filter_requests, args=(filter_end,), daemon=True).start()
            targets = {client: request_filter, request_filter: server, server: client}
            while True:
                for source in select.select(list(targets), [], [])[0]:
                    # This size exceeds that of a TLS record, so no decrypted bytes stay buffered.
                    if not (chunk := source.recv(1 << 16)):
                        return
                    targets[source].sendall(chunk)

    def _filter_requests(self, connection):
        """Sends each frame back once it is admitted."""
        with contextlib.suppress(OSError), connection, connection.makefile("rb") as stream:
            while len(header := stream.read(CHECKSUM_BYTES + HEADER.size)) == CHECKSUM_BYTES + HEADER.size:
                _, _, _, message_type, message_bytes, payload_bytes, _ = HEADER.unpack(header[CHECKSUM_BYTES:])
                body = stream.read(message_bytes + payload_bytes)
                if message_type in PAGE_REQUEST_TYPES:
                    self._admit_request()
                connection.sendall(header + body)

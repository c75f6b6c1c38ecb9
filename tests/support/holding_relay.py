"""A TCP relay which holds one request, its reply, or all traffic."""

import contextlib
import re
import select
import socket
import threading

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from support.addresses import reserve_loopback_host


class HoldingRelay:
    """Holds the first request that matches `pattern` while should_hold() is true, or with holds_reply its reply."""

    def __init__(self, server_url, pattern="(?!)", holds_reply=True, should_hold=lambda: True, address=None):
        parameters = conninfo_to_dict(server_url)
        self._server_address = (parameters["host"], int(parameters["port"]))
        self._pattern, self._holds_reply = re.compile(pattern.encode()), holds_reply
        self._should_hold = should_hold
        self._listener = socket.create_server(address or (reserve_loopback_host(), 0))
        host, port = self._listener.getsockname()
        self.address = f"{host}:{port}"
        self.url = make_conninfo(server_url, host=host, port=port, sslmode="disable")
        self._first_match, self._traffic_lock = threading.Lock(), threading.Lock()
        self._is_holding, self._is_released = threading.Event(), threading.Event()
        self._should_disconnect = self._is_closed = False

    def __enter__(self):
        threading.Thread(target=self._accept_connections, daemon=True).start()
        return self

    def __exit__(self, *_):
        self._is_closed = True
        self.release(disconnect=True)
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def wait_until_holding(self):
        assert self._is_holding.wait(60), f"no request matched {self._pattern.pattern} within 60 s"

    def release(self, disconnect=False):
        """Forwards the held bytes, or with disconnect discards them and closes their connection."""
        self._should_disconnect = disconnect
        self._is_released.set()

    def hold_all_bytes(self):
        """Returns a context manager."""
        return self._traffic_lock

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._relay_connection, args=(self._listener.accept()[0],), daemon=True).start()

    def _relay_connection(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection(self._server_address) as server:
            held_source = None
            while not self._is_closed:
                for source in select.select([client, server], [], [], 0.1)[0]:
                    if not (chunk := source.recv(1 << 16)):
                        return
                    is_match = source is client and self._pattern.search(chunk) and self._should_hold()
                    if is_match and self._first_match.acquire(blocking=False):
                        held_source = server if self._holds_reply else client
                    if source is held_source:
                        held_source = None
                        self._is_holding.set()
                        self._is_released.wait()
                        if self._should_disconnect:
                            return
                    with self._traffic_lock:
                        pass
                    (server if source is client else client).sendall(chunk)

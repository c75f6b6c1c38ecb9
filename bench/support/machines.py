"""The machines of a reference deployment. Each runs the same benchmark, and does the steps for its own host."""

import json
import socket
from typing import Any, TextIO

from bench.support.commands import wait_until

ZONE_COUNT = 3
EXCHANGE_TIMEOUT_SECONDS = 3600


class Machines:
    """`hosts` is one machine, or the primary's followed by each zone's storage and then each zone's client machine.

    Any further machine runs another agent.
    """

    def __init__(self, hosts: list[str], own_host: str, port: int) -> None:
        self.hosts, self.own_host = hosts, own_host
        self.primary_host = hosts[0]
        self.storage_hosts = hosts[1 : 1 + ZONE_COUNT] or hosts * ZONE_COUNT
        self.client_hosts = hosts[1 + ZONE_COUNT : 1 + 2 * ZONE_COUNT] or hosts
        self.agent_hosts = [hosts[0], *hosts[1 + 2 * ZONE_COUNT :]]
        self.is_primary = own_host == self.primary_host
        self.is_client = own_host in self.client_hosts
        self.is_first_client = own_host == self.client_hosts[0]
        self.is_last_client = own_host == self.client_hosts[-1]
        self.streams = [self.open_stream(connection) for connection in self.connect_machines(port)]

    def connect_machines(self, port: int) -> list[socket.socket]:
        if self.is_primary:
            with socket.create_server(("", port)) as listener:
                listener.settimeout(120)
                return [listener.accept()[0] for _ in self.hosts[1:]]
        connection = socket.socket()
        wait_until(lambda: connection.connect_ex((self.primary_host, port)) == 0, f"{self.primary_host}:{port}")
        return [connection]

    @staticmethod
    def open_stream(connection: socket.socket) -> TextIO:
        connection.settimeout(EXCHANGE_TIMEOUT_SECONDS)
        return connection.makefile("rw")

    def exchange_values(self, value: Any = None) -> dict[str, Any]:
        """Waits until every machine has called this, and returns their JSON values by host."""
        values = {self.own_host: value}
        if not self.is_primary:
            print(json.dumps(values), file=self.streams[0], flush=True)
        for stream in self.streams:
            if not (line := stream.readline()):
                raise ConnectionError("the benchmark has failed on another machine")
            values.update(json.loads(line))
        for stream in self.streams if self.is_primary else []:
            print(json.dumps(values), file=stream, flush=True)
        return values

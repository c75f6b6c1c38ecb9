"""Opens many TLS connections to a system on one machine, and measures the rate and their idle memory."""

import contextlib
import multiprocessing
import os
import re
import time
from multiprocessing.connection import Connection
from pathlib import Path

import psycopg

CLIENT_PROCESS_COUNT = 16
# A pool's surplus backends exit after 20 s.
IDLE_SECONDS = 22


def measure_server_memory_kb(client_ids: set[int | None]) -> int:
    """Returns the proportional set sizes and page tables of the other processes in this network namespace."""
    total_kb = 0
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int(directory.name) not in client_ids and (directory / "ns/net").samefile("/proc/self/ns/net"):
                text = (directory / "smaps_rollup").read_text() + (directory / "status").read_text()
                total_kb += sum(map(int, re.findall(r"^(?:Pss|VmPTE):\s+(\d+)", text, re.MULTILINE)))
    return total_kb


def hold_connections(url: str, connection_count: int, pipe: Connection) -> None:
    """Sends the number of accepted connections, and after a message the number that have kept their state."""
    connections = []
    with contextlib.suppress(psycopg.OperationalError):
        for index in range(connection_count):
            connection = psycopg.connect(url, autocommit=True)
            connection.execute(f"SET app.index = {index}; PREPARE get_index AS SELECT current_setting('app.index')")
            connections.append(connection)
    pipe.send(len(connections))
    pipe.recv()
    rows = [connection.execute("EXECUTE get_index").fetchone() for connection in connections]
    pipe.send(sum(row == (str(index),) for index, row in enumerate(rows)))


def measure_connections(url: str, connection_count: int) -> dict[str, float]:
    """Each client process stops at its first refusal."""
    psycopg.connect(url).close()
    pipes = [multiprocessing.Pipe() for _ in range(CLIENT_PROCESS_COUNT)]
    clients = [
        multiprocessing.Process(
            target=hold_connections, args=(url, len(range(index, connection_count, len(pipes))), client_end)
        )
        for index, (_, client_end) in enumerate(pipes)
    ]
    initial_kb = measure_server_memory_kb({os.getpid()})
    start_time = time.monotonic()
    for client in clients:
        client.start()
    accepted_count = sum(pipe.recv() for pipe, _ in pipes)
    connect_seconds = time.monotonic() - start_time
    time.sleep(IDLE_SECONDS)
    idle_kb = measure_server_memory_kb({os.getpid(), *(client.pid for client in clients)})
    for pipe, _ in pipes:
        pipe.send(None)
    return {
        "accepted_count": accepted_count,
        "is_correct": sum(pipe.recv() for pipe, _ in pipes) == accepted_count,
        "connections_per_s": round(accepted_count / connect_seconds),
        "kb_per_connection": round((idle_kb - initial_kb) / accepted_count, 1),
    }

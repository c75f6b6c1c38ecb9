"""Skewed updates and verified reads of large row groups: much WAL for little processor time."""

import collections
import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

ROW_BYTES = 1900
GROUP_ROW_COUNT = 64
GROUP_BYTES = ROW_BYTES * GROUP_ROW_COUNT
WRITER_COUNT = 8
READS_PER_SECOND = 5
EXTENT_PAGE_COUNT = 32
POOL_BYTES = 16 * 2**20
MAX_SCHEDULE_LAG_SECONDS = 1
# The history checker's snapshots would delay pruning further in its own database.
DATABASE = "update_load"

CREATE_TABLE = """CREATE TABLE item (id int PRIMARY KEY, version int NOT NULL, payload bytea STORAGE PLAIN NOT NULL)
                  WITH (fillfactor = 50)"""
ROW_PAYLOAD = f"substring(%(payload)b FROM 1 + (id - %(first)s::int) * {ROW_BYTES} FOR {ROW_BYTES})"
INSERT = f"INSERT INTO item SELECT id, 0, {ROW_PAYLOAD} FROM generate_series(%(first)s::int, %(last)s::int) id"
UPDATE = f"UPDATE item SET version = %(version)s, payload = {ROW_PAYLOAD} WHERE id BETWEEN %(first)s AND %(last)s"
SELECT = """SELECT version, payload, (ctid::text::point)[0]::int FROM item
            WHERE id BETWEEN %(first)s AND %(last)s ORDER BY id"""

Connection = psycopg.Connection[Any]


class UpdateLoad:
    """Each group has one writer, and its content is a function of its version, so every read can be checked."""

    def __init__(self, url: str, data_bytes: int, bytes_per_second: float) -> None:
        self.url, self.bytes_per_second = url, bytes_per_second
        self.versions = [0] * (data_bytes // GROUP_BYTES // WRITER_COUNT * WRITER_COUNT)
        self.pool = random.randbytes(POOL_BYTES + GROUP_BYTES)
        self.requests = {"write": self.update_group, "read": self.verify_group, "row_read": self.verify_row}
        self.latencies: dict[str, collections.deque[float]] = {kind: collections.deque() for kind in self.requests}
        # Per group read, the number of 256 kB extents of the table that its rows occupy. Updates increase it.
        self.extent_counts: collections.deque[int] = collections.deque()
        self.errors: collections.deque[str] = collections.deque()
        self.stop_event = threading.Event()

    def connect(self) -> Connection:
        options = f"-c baton.tenant={conninfo_to_dict(self.url)['dbname']} -c enable_seqscan=off"
        conninfo = make_conninfo(self.url, dbname=DATABASE, options=options, sslmode="disable")
        return psycopg.connect(conninfo, autocommit=True)

    def get_data_bytes(self) -> int:
        return len(self.versions) * GROUP_BYTES

    def get_payload(self, group: int, version: int) -> bytes:
        offset = hash((group, version)) % POOL_BYTES
        return self.pool[offset : offset + GROUP_BYTES]

    def get_parameters(self, group: int, version: int) -> dict[str, int | bytes]:
        first = group * GROUP_ROW_COUNT
        payload = self.get_payload(group, version)
        return {"first": first, "last": first + GROUP_ROW_COUNT - 1, "version": version, "payload": payload}

    def create_table(self) -> None:
        with psycopg.connect(self.url, autocommit=True) as tenant_connection:
            tenant_connection.execute(f"CREATE DATABASE {DATABASE}")
        with self.connect() as connection, connection.transaction():
            connection.execute(CREATE_TABLE)
            for group in range(len(self.versions)):
                connection.execute(INSERT, self.get_parameters(group, 0))
            # Without statistics, each read would start parallel workers.
            connection.execute("ANALYZE item")

    def update_group(self, connection: Connection, group: int) -> None:
        """Idempotent, so that it can be retried after an unknown outcome."""
        row_count = connection.execute(UPDATE, self.get_parameters(group, self.versions[group] + 1)).rowcount
        if row_count != GROUP_ROW_COUNT:
            self.errors.append(f"wrong result: group={group} updated row_count={row_count}")
        self.versions[group] += 1

    def verify_rows(self, connection: Connection, group: int, indexes: range) -> list[int]:
        """Returns the page number of each row."""
        min_version, first = self.versions[group], group * GROUP_ROW_COUNT
        parameters = {"first": first + indexes[0], "last": first + indexes[-1]}
        rows = connection.execute(SELECT, parameters, binary=True).fetchall()
        versions, content = {row[0] for row in rows}, b"".join(row[1] for row in rows)
        is_current = len(versions) == 1 and min_version <= rows[0][0] <= self.versions[group] + 1
        byte_range = slice(indexes.start * ROW_BYTES, indexes.stop * ROW_BYTES)
        if not is_current or content != self.get_payload(group, rows[0][0])[byte_range]:
            self.errors.append(f"wrong result: group={group} has versions={versions}, expected {min_version}")
        return [row[2] for row in rows]

    def verify_group(self, connection: Connection, group: int) -> None:
        pages = self.verify_rows(connection, group, range(GROUP_ROW_COUNT))
        self.extent_counts.append(len({page // EXTENT_PAGE_COUNT for page in pages}))

    def verify_row(self, connection: Connection, group: int) -> None:
        """Unlike a group read, it needs the same number of pages wherever updates have moved the rows."""
        index = random.randrange(GROUP_ROW_COUNT)
        self.verify_rows(connection, group, range(index, index + 1))

    def verify_table(self) -> None:
        with self.connect() as connection:
            for group in range(len(self.versions)):
                self.verify_group(connection, group)

    def repeat_request(self, kind: str, interval_seconds: float, choose_group: Callable[[], int]) -> None:
        """A request's latency includes its retries."""
        request = self.requests[kind]
        due_time = time.monotonic() + random.uniform(0, interval_seconds)
        group, start_time = None, 0.0
        while not self.stop_event.is_set():
            try:
                with self.connect() as connection:
                    while not self.stop_event.wait(due_time - time.monotonic()):
                        if group is None:
                            group, start_time = choose_group(), time.monotonic()
                        request(connection, group)
                        self.latencies[kind].append(time.monotonic() - start_time)
                        group = None
                        due_time = max(due_time + interval_seconds, time.monotonic() - MAX_SCHEDULE_LAG_SECONDS)
            except psycopg.Error as error:
                self.errors.append(f"{kind} failed: {error.sqlstate or 'connection'}: {error}")
                self.stop_event.wait(0.05)

    def run_writer(self, writer_index: int) -> None:
        """Half of the updates go to an eighth of the groups."""
        group_count = len(self.versions) // WRITER_COUNT
        interval_seconds = GROUP_BYTES * WRITER_COUNT / self.bytes_per_second
        self.repeat_request(
            "write", interval_seconds, lambda: int(group_count * random.random() ** 3) * WRITER_COUNT + writer_index
        )

    def run_reader(self, kind: str) -> None:
        self.repeat_request(kind, 1 / READS_PER_SECOND, lambda: random.randrange(len(self.versions)))

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        with ThreadPoolExecutor(WRITER_COUNT + 2) as executor:
            futures = [executor.submit(self.run_writer, index) for index in range(WRITER_COUNT)]
            futures += [executor.submit(self.run_reader, kind) for kind in ("read", "row_read")]
            try:
                yield
            finally:
                self.stop_event.set()
        for future in futures:
            future.result()

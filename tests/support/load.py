"""A write load that reconnects and remembers which commits were acknowledged."""

import itertools
import threading
import time

import psycopg

from support.waiting import wait_until


class WriteLoad:
    """Inserts unique rows from several connections for the duration of a `with` block."""

    def __init__(self, url, client_count=4, payload_bytes=200, pause=0.002, writes_per_connection=None):
        self.url = url
        self.payload_bytes = payload_bytes
        self.pause = pause
        self.writes_per_connection = writes_per_connection
        # Maps each acknowledged row id to the time at which its request was sent.
        self.acknowledged = {}
        self.errors = []
        self._row_ids = itertools.count()
        self._should_stop = threading.Event()
        self._threads = [threading.Thread(target=self._write_rows, daemon=True) for _ in range(client_count)]

    def __enter__(self):
        with psycopg.connect(self.url, autocommit=True) as connection:
            connection.execute("CREATE TABLE write_load (id bigint PRIMARY KEY, term bigint, payload text)")
        for thread in self._threads:
            thread.start()
        self.wait_for_progress()
        return self

    def __exit__(self, *exception):
        self._should_stop.set()
        for thread in self._threads:
            thread.join(timeout=60)

    def _write_rows(self):
        while not self._should_stop.is_set():
            try:
                with psycopg.connect(self.url, autocommit=True, connect_timeout=15) as connection:
                    for _ in itertools.islice(itertools.count(), self.writes_per_connection):
                        if self._should_stop.wait(self.pause):
                            return
                        row_id, send_time = next(self._row_ids), time.monotonic()
                        connection.execute(
                            "INSERT INTO write_load VALUES (%s, baton.get_term(), repeat('x', %s))",
                            (row_id, self.payload_bytes),
                        )
                        self.acknowledged[row_id] = send_time
            except psycopg.Error as error:
                self.errors.append(error)
                self._should_stop.wait(0.02)

    def wait_for_progress(self, row_count=20, timeout=60):
        """Returns the seconds until row_count requests that were sent after this call are acknowledged."""
        start_time = time.monotonic()
        wait_until(
            lambda: sum(send_time > start_time for send_time in list(self.acknowledged.values())) >= row_count,
            f"{row_count} acknowledged writes",
            timeout,
        )
        return time.monotonic() - start_time

    def check_durability(self):
        """Asserts that every acknowledged row is stored, by table scan and by index."""
        expected = set(self.acknowledged.copy())
        with psycopg.connect(self.url, autocommit=True) as connection:
            for disabled_scan in ("enable_indexscan", "enable_seqscan"):
                connection.execute(f"RESET ALL; SET {disabled_scan} = off")
                stored = {row_id for (row_id,) in connection.execute("SELECT id FROM write_load ORDER BY id")}
                assert not expected - stored, f"{len(expected - stored)} acknowledged rows are missing"

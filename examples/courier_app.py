#!/usr/bin/python3
"""Records parcel scans exactly once, whatever happens to the primary.

Usage: courier_app.py URL < scans, where each line is "PARCEL DEPOT".
"""

import sys
import time
import uuid

import psycopg

RETRY_DELAY_SECONDS = 0.1
RETRY_TIMEOUT_SECONDS = 60


class ScanRecorder:
    def __init__(self, url: str) -> None:
        self.url = url
        self.connection = psycopg.connect(url, autocommit=True)
        self.connection.execute("CREATE TABLE IF NOT EXISTS scan (parcel text, depot text, time timestamptz)")

    def record_scan(self, parcel: str, depot: str) -> None:
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        # The token of the last attempt, while its outcome is unknown.
        token = None
        while True:
            try:
                if self.connection.closed:
                    self.connection = psycopg.connect(self.url, autocommit=True)
                if token is not None and self.is_committed(token):
                    return
                # An aborted token can never commit, so each attempt needs a new one.
                token = str(uuid.uuid4())
                with self.connection.transaction():
                    self.connection.execute("SELECT baton.tag_transaction(%s)", (token,))
                    self.connection.execute("INSERT INTO scan VALUES (%s, %s, now())", (parcel, depot))
                return
            except psycopg.OperationalError as error:
                if time.monotonic() > deadline:
                    raise
                print(f"retrying {parcel}: {error}", file=sys.stderr)
                self.connection.close()
                time.sleep(RETRY_DELAY_SECONDS)

    def is_committed(self, token: str) -> bool:
        """The answer is final: after "aborted", the tagged transaction cannot commit any more."""
        return bool(self.connection.execute("SELECT baton.get_outcome(%s)", (token,)).fetchone() == ("committed",))


def main() -> None:
    recorder = ScanRecorder(sys.argv[1])
    for line in sys.stdin:
        parcel, depot = line.split()
        recorder.record_scan(parcel, depot)
        print(f"recorded {parcel}", flush=True)


if __name__ == "__main__":
    main()

"""Gives each parcel of the parcel workload a history of incompressible scan events, and verifies every row."""

import functools
from concurrent.futures import ThreadPoolExecutor

from bench.support.cluster import WORKLOAD_DIRECTORY
from bench.support.commands import run_sql

EVENTS_PER_PARCEL = 6
# Three events fill a page. The remainder is the parcel's row and the index entries.
BYTES_PER_PARCEL = EVENTS_PER_PARCEL // 3 * 8192 + 550
BATCH_PARCEL_COUNT = 1000

LOAD_BATCH = f"""
    WITH scanned AS (
        UPDATE parcel SET scan_count = {EVENTS_PER_PARCEL} WHERE id {{id_range}} RETURNING id, courier_id, address
    ), event AS (
        INSERT INTO scan_event (parcel_id, scan_number, courier_id, payload)
        SELECT id, number, courier_id,
               (SELECT payload FROM payload_pool WHERE id = 1 + (scanned.id * {EVENTS_PER_PARCEL} + number) % 4096)
        FROM scanned, LATERAL (SELECT generate_series(1, {EVENTS_PER_PARCEL}) WHERE id > 0) AS numbers (number)
        RETURNING hash_record_extended(scan_event, 0) AS hash
    )
    SELECT (SELECT sum(hash) FROM event) + (SELECT sum(hashtextextended(address, id)) FROM scanned)"""
# Returns the checksum of the loaded rows, the count of the later events, and whether those match their parcels.
VERIFY_BATCH = f"""
    SET enable_indexscan = off;
    WITH event AS (
        SELECT sum(hash_record_extended(scan_event, 0)) FILTER (WHERE scan_number <= {EVENTS_PER_PARCEL}) AS checksum,
               count(*) FILTER (WHERE scan_number > {EVENTS_PER_PARCEL} AND
                                (SELECT true FROM payload_pool WHERE payload = scan_event.payload)) AS later_count,
               sum(hashint8extended(parcel_id, scan_number)) AS key_checksum
        FROM scan_event WHERE parcel_id {{id_range}}
    )
    SELECT checksum + (SELECT sum(hashtextextended(address, id)) FROM parcel WHERE id {{id_range}}), later_count,
           key_checksum = (SELECT sum(hashint8extended(id, number))
                           FROM parcel, generate_series(1, scan_count) AS number WHERE id {{id_range}})
    FROM event"""


def run_batch(url: str, template: str, index: int) -> str:
    id_range = f"BETWEEN {index * BATCH_PARCEL_COUNT + 1} AND {(index + 1) * BATCH_PARCEL_COUNT}"
    return run_sql(url, "-c", template.format(id_range=id_range))


class ParcelHistory:
    def __init__(self, size_bytes: float, session_count: int) -> None:
        self.session_count = session_count
        self.batch_count = int(size_bytes / BYTES_PER_PARCEL / BATCH_PARCEL_COUNT) + 1
        self.parcel_count = self.batch_count * BATCH_PARCEL_COUNT
        # By batch. They are computed from the events as inserted, not as read back.
        self.checksums: list[str] = []

    def run_batches(self, url: str, template: str, indexes: range) -> list[str]:
        with ThreadPoolExecutor(self.session_count) as executor:
            return list(executor.map(functools.partial(run_batch, url, template), indexes))

    def create_tables(self, url: str) -> None:
        run_sql(url, f"-vparcel_count={self.parcel_count}", "-vseed=0.5", "-f", WORKLOAD_DIRECTORY / "schema.sql")
        run_sql(url, "-c", "CREATE INDEX ON payload_pool USING hash (payload)")

    def load_events(self, url: str, end_fraction: float) -> None:
        indexes = range(len(self.checksums), round(end_fraction * self.batch_count))
        self.checksums += self.run_batches(url, LOAD_BATCH, indexes)

    def count_writes(self, url: str) -> int:
        return int(run_sql(url, "-c", "SELECT sum(scan_count) FROM parcel")) - EVENTS_PER_PARCEL * self.parcel_count

    def verify_rows(self, url: str) -> None:
        event_count = 0
        for index, result in enumerate(self.run_batches(url, VERIFY_BATCH, range(self.batch_count))):
            checksum, later_count, has_expected_keys = result.split("|")
            if checksum != self.checksums[index] or has_expected_keys != "t":
                raise RuntimeError(
                    f"batch index={index} has result={result}, expected checksum={self.checksums[index]}"
                )
            event_count += int(later_count)
        if event_count != (write_count := self.count_writes(url)):
            raise RuntimeError(f"event_count={event_count} with a valid payload differs from write_count={write_count}")

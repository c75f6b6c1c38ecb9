"""The consumer of a logical slot, which a tenant with wal_level=logical gets, and the rules about what it receives."""

import collections
import time

from faults import schema
from faults.clients import Client
from faults.history import Request, Violation

# The last position of a batch of whole transactions, and [key, version, token] of each entry that they insert.
PEEK_CHANGES = rf"""SELECT json_build_object('value', json_build_array(max(lsn), coalesce(
    json_agg(json_build_array(fields[1]::int, fields[2]::int, fields[3]) ORDER BY ordinality)
      FILTER (WHERE fields IS NOT NULL), '[]')), {schema.EXECUTION_FIELD})
  FROM pg_logical_slot_peek_changes('{schema.NAME}', NULL, 20000) WITH ORDINALITY,
    LATERAL (SELECT CASE WHEN data LIKE 'table {schema.NAME}.entry: INSERT%' THEN ARRAY[
      split_part(split_part(data, ':', 4), ' ', 1), split_part(split_part(data, ':', 5), ' ', 1),
      split_part(data, '''', 2)] END AS fields) entry"""


def format_advance(lsn):
    return f"SELECT FROM pg_replication_slot_advance('{schema.NAME}', '{lsn}')"


def create_slot(connection):
    """Returns whether the tenant can have a slot."""
    if connection.execute("SHOW wal_level").fetchone() != ("logical",):
        return False
    drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = %s"
    connection.execute(drop, [schema.NAME])
    connection.execute("SELECT pg_create_logical_replication_slot(%s, 'test_decoding')", [schema.NAME])
    return True


def record_remaining_changes(connection, writer):
    while True:
        start = time.monotonic()
        lsn, changes = connection.execute(PEEK_CHANGES).fetchone()[0]["value"]
        writer.append(Request("decode", "final", start, time.monotonic(), value=[lsn, changes]))
        if lsn is None:
            return
        connection.execute(format_advance(lsn))


class SlotClient(Client):
    """Confirms a batch only after it has recorded it."""

    settings = ""

    def use_session(self):
        while not self.shared.sleep(0.2):
            request = self.session.execute("decode", PEEK_CHANGES)
            if not request.error and request.value[0]:
                self.session.execute("advance_slot", format_advance(request.value[0]))


def check_slot(history, transactions):
    """A slot delivers every committed change, in commit order, and no other. It may repeat changes."""
    if not (requests := [request for request in history.requests if request.kind == "decode"]):
        return
    tokens = {(key, version): token for key, version, token, _, _ in history.final["entries"]}
    versions = collections.Counter()
    for request in requests:
        for key, version, token in () if request.error else request.value[1]:
            change = f"{key=} {version=} {token=} at time={request.start:.3f}"
            commit = transactions[token].commit if token in transactions else None
            if tokens.get((key, version)) != token or commit is None or request.end < commit.start:
                yield Violation("slot.uncommitted_change", change)
            elif version > versions[key] + 1:
                yield Violation("slot.lost_change", f"{change} follows version={versions[key]}")
            versions[key] = max(versions[key], version)
    for key, version in tokens:
        if version > versions[key]:
            yield Violation("slot.lost_change", f"{key=} {version=} was never delivered")

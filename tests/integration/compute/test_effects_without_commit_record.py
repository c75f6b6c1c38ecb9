"""A change that takes effect without a transaction id is on a quorum of keepers before its reply."""

import os
import signal

import pytest

ROUND_COUNT = 3


@pytest.mark.parametrize(
    "name, change, read_count",
    [
        (
            "origin",
            "BEGIN; SELECT pg_replication_origin_advance('source', '0/{0}'); ROLLBACK",
            "SELECT pg_replication_origin_progress('source', true) - '0/0'",
        ),
        (
            "surgery",
            "SELECT heap_force_kill('parcel', ARRAY['(0,{0})']::tid[])",
            f"SELECT {ROUND_COUNT} - count(*) FROM parcel",
        ),
        (
            "message",
            "SELECT pg_logical_emit_message(false, 'parcel', '{0}')",
            "SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL) WHERE data ~ 'prefix: parcel'",
        ),
    ],
    ids=["origin", "surgery", "message"],
)
def test_acknowledged_change_survives_a_crash(shared_cluster, name, change, read_count):
    shared_cluster.create_tenant(name, settings={"wal_level": "logical", "shared_buffers": "32MB"})
    with shared_cluster.connect(name, admin=True) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
        connection.execute(
            f"""CREATE EXTENSION pg_surgery; SELECT pg_replication_origin_create('source');
                CREATE TABLE parcel AS SELECT generate_series(1, {ROUND_COUNT})"""
        )
    for round_number in range(1, ROUND_COUNT + 1):
        tenant = shared_cluster.wait_for_primary(name)
        with shared_cluster.connect(name, admin=True) as connection:
            connection.execute(change.format(round_number))
            os.kill(tenant["primary"]["pid"], signal.SIGKILL)
        shared_cluster.wait_for_primary(name, above_term=tenant["term"])

        assert shared_cluster.query(read_count, name=name, admin=True) == [(round_number,)]

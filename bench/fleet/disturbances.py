"""The loads and repairs beside which fleet.noisy_neighbor measures a small tenant. Every machine calls every method."""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass

from bench.fleet.neighbor_cluster import NeighborCluster
from bench.support.commands import run_sql
from bench.support.machines import ZONE_COUNT
from bench.support.pgbench import run_background_load

SMALL_TENANT = "parcels"
EXTRA_RECORD_BYTES = 40_000


def get_wal_position(url: str) -> int:
    return int(run_sql(url, "-c", "SELECT pg_current_wal_lsn() - '0/0'"))


@dataclass
class SqlLoad:
    script: str
    client_count: int
    setup_statements: tuple[str, ...] = ()
    # None runs the load in the small tenant itself.
    neighbor_flags: tuple[str, ...] | None = ()
    url: str = ""

    @contextlib.contextmanager
    def prepare_system(self, system: NeighborCluster, small_url: str) -> Iterator[None]:
        with contextlib.ExitStack() as cleanup:
            flags = self.neighbor_flags
            self.url = small_url if flags is None else system.create_tenant("neighbor", flags, cleanup)
            for statement in self.setup_statements if system.machines.is_last_client else ():
                run_sql(self.url, "-c", statement)
            yield
            system.machines.exchange_values()

    def run_quiet_phase(self, system: NeighborCluster, seconds: float) -> None:
        time.sleep(seconds)

    def run_disturbed_phase(self, system: NeighborCluster, seconds: float, cleanup: contextlib.ExitStack) -> int:
        """Returns the bytes of WAL that the load has written. It ends with `cleanup`."""
        if not system.machines.is_last_client:
            return 0
        start_position = get_wal_position(self.url)
        cleanup.enter_context(run_background_load(self.url, self.script, self.client_count))
        time.sleep(seconds)
        return get_wal_position(self.url) - start_position


@dataclass
class KeeperRebuild:
    """A keeper loses its disk during an object storage outage, and copies the backlog from its peers."""

    wal_bytes_per_second: int = 20_000_000
    backlog_seconds: int = 20
    keeper_index: int = 0
    url: str = ""
    backlog_bytes: int = 0

    @contextlib.contextmanager
    def prepare_system(self, system: NeighborCluster, small_url: str) -> Iterator[None]:
        self.url = small_url
        script = f"SELECT pg_logical_emit_message(true, 'extra', repeat('{'x' * 100}', {EXTRA_RECORD_BYTES // 100}));"
        load = run_background_load(small_url, script, 16, f"--rate={self.wal_bytes_per_second // EXTRA_RECORD_BYTES}")
        with load if system.machines.is_last_client else contextlib.nullcontext():
            yield

    def run_quiet_phase(self, system: NeighborCluster, seconds: float) -> None:
        if not system.machines.is_last_client:
            return
        system.run_cli("blob", "fault", "--outage")
        start_position = get_wal_position(self.url)
        time.sleep(self.backlog_seconds)
        self.backlog_bytes = get_wal_position(self.url) - start_position

    def run_disturbed_phase(self, system: NeighborCluster, seconds: float, cleanup: contextlib.ExitStack) -> int:
        """Lasts from the keeper's crash until it reports `up`. Returns the backlog's size."""
        self.keeper_index = (self.keeper_index + 1) % ZONE_COUNT
        if system.machines.own_host == system.machines.storage_hosts[self.keeper_index]:
            cleanup.callback(system.run_cli, "tenant", "flush", SMALL_TENANT)
            cleanup.callback(system.run_cli, "blob", "fault", "--clear")
            system.replace_keeper_disk(self.keeper_index)
            while system.get_keeper(self.keeper_index)["state"] != "up":
                time.sleep(1)
        return self.backlog_bytes


Disturbance = SqlLoad | KeeperRebuild

# Truncation bounds the space that the page servers' current data takes.
BULK_SCRIPT = """SET client_min_messages = warning;
    CREATE TABLE IF NOT EXISTS bulk_:client_id (id bigint, payload text);
    TRUNCATE bulk_:client_id;
    INSERT INTO bulk_:client_id SELECT id, repeat('x', 1000) FROM generate_series(1, 50000) AS id;"""
DISTURBANCES: dict[str, Disturbance] = {
    # Its ratio shows the measurement's own noise.
    "none": SqlLoad("\\sleep 100 ms", 1),
    "bulk": SqlLoad(BULK_SCRIPT, 2),
    "cpu": SqlLoad("SELECT sum(hashint4(id)) FROM (SELECT generate_series(1, 1000000) AS id) AS series;", 64),
    # Every scan reads 590 MB from a page server.
    "scan": SqlLoad(
        "SELECT count(*) FROM scanned;",
        1,
        ("CREATE TABLE scanned AS SELECT generate_series(1, 500000), repeat('x', 1000)", "VACUUM FREEZE scanned"),
        ("--set=shared_buffers=128MB", "--set=baton.file_cache_size=0"),
    ),
    "own-bulk": SqlLoad(BULK_SCRIPT, 2, neighbor_flags=None),
    "own-index": SqlLoad(
        "CREATE INDEX built ON indexed (key); DROP INDEX built;",
        1,
        ("CREATE TABLE indexed AS SELECT hashint8(generate_series(1, 3000000)) AS key", "VACUUM FREEZE indexed"),
        neighbor_flags=None,
    ),
    "rebuild": KeeperRebuild(),
}

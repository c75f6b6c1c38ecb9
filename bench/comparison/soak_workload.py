"""The soak run's data and traffic: parcel scans in partitions that are dropped as new ones fill."""

import contextlib
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.support.commands import run_sql
from bench.support.pgbench import Load, LoadResult, run_load

SQL_DIRECTORY = Path(__file__).resolve().parent / "sql/soak"
# A third of a page, two index entries and a quarter of a parcel.
EVENT_BYTES = 2840
# By kind: the weight, hot_percent and recent_percent. A quarter of the writes goes to the newest parcel in any case.
MIX = {"write": (1, 20, 80), "read": (4, 50, 85)}
# The scripts' prefix, pgbench's protocol, and the shares of the transactions and of the clients.
CLIENT_CLASSES = [("", "prepared", 0.9, 0.625), ("orm_", "extended", 0.1, 0.375)]
MIN_FREEZE_AGE = 100_000
PARTITION_COUNT = 10
LOAD_CONNECTION_COUNT = 4
EVENT_QUERY = """SELECT number, number / 4, (1 + number % 4)::int, random(1, 1000),
                        (SELECT payload FROM payload_pool WHERE id = 1 + (hashint8(number) & 4095)), now()
                 FROM generate_series({first_id}::bigint, {last_id}) AS number"""


@dataclass
class SoakWorkload:
    url: str
    data_bytes: int

    def get_event_count(self) -> int:
        return self.data_bytes // EVENT_BYTES // 40 * 40

    def list_variables(self, flag: str) -> list[str]:
        return [f"{flag}parcel_count={self.get_event_count() // 4}", f"{flag}event_count={self.get_event_count()}"]

    def load_partition(self, index: int) -> None:
        """Old rows are frozen. Otherwise autovacuum would rewrite all of them during the first trials."""
        row_count, table = self.get_event_count() // PARTITION_COUNT, f"scan_event_{index}"
        query = EVENT_QUERY.format(first_id=index * row_count, last_id=(index + 1) * row_count - 1)
        command = ["psql", "-Xq", "-c", f"COPY ({query}) TO STDOUT (FORMAT binary)", self.url]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as source:
            statements = ["-c", f"TRUNCATE {table}", "-c", f"COPY {table} FROM STDIN (FORMAT binary, FREEZE)"]
            run_sql(self.url, "--single-transaction", *statements, stdin=source.stdout)
        if source.returncode:
            raise subprocess.CalledProcessError(source.returncode, command)

    def load_data(self) -> None:
        run_sql(self.url, *self.list_variables("-v"), "-f", SQL_DIRECTORY / "schema.sql")
        with ThreadPoolExecutor(LOAD_CONNECTION_COUNT) as pool:
            list(pool.map(self.load_partition, range(PARTITION_COUNT)))
        run_sql(self.url, "-c", "VACUUM (ANALYZE) scan_event")

    def get_integer(self, statement: str) -> int:
        return int(run_sql(self.url, "-c", statement))

    def schedule_wraparound_vacuum(self, write_count: int) -> None:
        """Lets the parcel table reach its maximum age after `write_count` further transactions."""
        age = self.get_integer("SELECT age(relfrozenxid) FROM pg_class WHERE relname = 'parcel'")
        options = f"autovacuum_freeze_max_age = {max(age + write_count, MIN_FREEZE_AGE)}"
        options += (
            f", autovacuum_freeze_table_age = {age + write_count}, autovacuum_freeze_min_age = {age + write_count // 2}"
        )
        run_sql(self.url, "-c", f"ALTER TABLE parcel SET ({options})")

    def rotate_partitions(self, is_finished: threading.Event) -> None:
        """A failure of the primary can interrupt a rotation, but the last one must succeed."""
        arguments = [*self.list_variables("-v"), "-f", SQL_DIRECTORY / "rotate_partitions.sql"]
        while not is_finished.wait(1):
            with contextlib.suppress(subprocess.CalledProcessError):
                run_sql(self.url, *arguments)
        run_sql(self.url, *arguments)

    def run_clients(self, client_count: int, rate: float, warmup_seconds: int, seconds: int) -> LoadResult:
        """A transaction that fails with 40001 is repeated, and its latency includes that."""
        head_id = self.get_integer("SELECT last_value FROM event_id")
        options = (*self.list_variables("-D"), f"-Dhead_id={head_id}", "--max-tries=10")
        with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as pool:
            futures = []
            for prefix, protocol, rate_share, client_share in CLIENT_CLASSES:
                scripts = {kind: write_script(Path(directory), prefix, kind) for kind in MIX}
                load = Load(scripts, round(client_count * client_share), rate * rate_share, (*options, f"-M{protocol}"))
                futures.append(pool.submit(run_load, self.url, load, warmup_seconds, seconds))
            result, orm_result = (future.result() for future in futures)
        result.merge_result(orm_result)
        return result


def write_script(output_directory: Path, prefix: str, kind: str) -> str:
    """Returns PATH@WEIGHT. pgbench cannot include one script in another."""
    weight, hot_percent, recent_percent = MIX[kind]
    path = output_directory / f"{prefix}{kind}.sql"
    header = f"\\set hot_percent {hot_percent}\n\\set recent_percent {recent_percent}\n"
    path.write_text(header + "".join((SQL_DIRECTORY / name).read_text() for name in ("select_parcel.sql", path.name)))
    return f"{path}@{weight}"

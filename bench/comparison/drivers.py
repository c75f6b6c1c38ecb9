"""Times COPY, large results, wide rows and new connections through three drivers, on one machine, as root.

The clients reach PostgreSQL directly, without HAProxy. Each program in clients/ takes a URL, an operation, a statement,
a repetition count and the input file of COPY. It prints the seconds and the row count of each repetition.
"""

import argparse
import collections
import os
import sys
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from bench.comparison.harness import connect_machines, list_turns, parse_common_arguments, prepare_system
from bench.comparison.peer import PeerSystem
from bench.comparison.report import format_range
from bench.support.commands import REPOSITORY, run_command, run_sql

CLIENT_DIRECTORY = Path(__file__).resolve().parent / "clients"
DRIVER_COMMANDS = {
    "psycopg": [sys.executable, CLIENT_DIRECTORY / "psycopg_client.py"],
    "jdbc": ["java", "--class-path", "/usr/share/java/postgresql.jar", CLIENT_DIRECTORY / "JdbcClient.java"],
    "node": ["node", CLIENT_DIRECTORY / "node_client.js"],
}
NARROW_ROW_COUNT = 200_000
WIDE_ROW_COUNT = 200
SCHEMA = f"""
CREATE TABLE narrow AS SELECT id, repeat(md5(id::text), 3) AS body FROM generate_series(1, {NARROW_ROW_COUNT}) id;
CREATE TABLE loaded (LIKE narrow);
CREATE TABLE wide (id int, body text STORAGE EXTERNAL);
INSERT INTO wide SELECT id, repeat(md5(id::text), 8192) FROM generate_series(1, {WIDE_ROW_COUNT}) id
"""


@dataclass
class Case:
    operation: str
    statement: str
    row_count: int
    repetition_count: int = 6


CASES = {
    "copy-in": Case("copy-in", "COPY loaded FROM STDIN", NARROW_ROW_COUNT, 4),
    "copy-out": Case("copy-out", "COPY narrow TO STDOUT", NARROW_ROW_COUNT),
    "large-result": Case("query", "TABLE narrow", NARROW_ROW_COUNT),
    "wide-rows": Case("query", "TABLE wide", WIDE_ROW_COUNT),
    "connect": Case("connect", "SELECT 1", 1, 60),
}


def measure_case_ms(url: str, driver: str, case: Case, copy_path: Path) -> float:
    """Returns the median of the second half of the repetitions."""
    arguments = [url, case.operation, case.statement, case.repetition_count, copy_path]
    lines = [line.split() for line in run_command(*DRIVER_COMMANDS[driver], *arguments).splitlines()]
    if (row_counts := [int(line[1]) for line in lines]) != [case.row_count] * case.repetition_count:
        raise RuntimeError(f"{driver} got row_counts={row_counts} from {case.statement!r}, expected {case.row_count}")
    return 1000 * median(float(line[0]) for line in lines[len(lines) // 2 :])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--drivers", nargs="+", choices=DRIVER_COMMANDS, default=list(DRIVER_COMMANDS))
    options = parse_common_arguments(parser)
    if options.hosts and len(options.hosts) > 1:
        parser.error("--hosts must name one machine")
    # This may download, which the network namespace cannot.
    os.environ["NODE_PATH"] = run_command(REPOSITORY / "scripts/unpack-node-packages")
    machines = connect_machines(options)
    # node-postgres has no COPY of its own.
    pairs = [(c, d) for c in options.cases for d in options.drivers if d != "node" or not c.startswith("copy")]
    durations_ms: dict[tuple[str, str, str], list[float]] = collections.defaultdict(list)
    for text in list_turns(options):
        with prepare_system(machines, text, options) as system:
            url = system.start_system()
            if isinstance(system, PeerSystem):
                url = f"{system.primary_url}?sslmode=require"
            copy_path = system.deployment.directory / "narrow.txt"
            run_sql(url, "-c", SCHEMA, "-c", "VACUUM ANALYZE narrow, wide", "-c", rf"\copy narrow TO '{copy_path}'")
            for name, driver in pairs:
                durations_ms[name, driver, text].append(measure_case_ms(url, driver, CASES[name], copy_path))
    print("| Milliseconds |", " | ".join(text.split(",")[0] for text in options.systems), "|")
    print("| --- " * (1 + len(options.systems)) + "|")
    for name, driver in pairs:
        cells = (format_range(durations_ms[name, driver, text]) for text in options.systems)
        print(f"| {name}, {driver} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()

"""Prints what this machine spends per second in a time window: packets, context switches, syncs and CPU time."""

import argparse
import json
import os
import re
import time
from collections import Counter
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PROCESS_GROUPS = {
    "proposer": "baton proposer",
    "gateway": "baton gateway",
    "replication": "walsender|walreceiver|startup",
    "postgres": "^postgres|/postgres ",
    **{role: f"serve {role}" for role in ("keeper", "pageserver", "agent", "proxy", "controller", "blob")},
}


def get_process_group(process: Path) -> str:
    command_line = (process / "cmdline").read_text().replace("\0", " ")
    groups = (group for group, pattern in PROCESS_GROUPS.items() if re.search(pattern, command_line))
    return next(groups, re.split(r"[/\n]", (process / "comm").read_text())[0])


def read_counters() -> Counter[str]:
    counters: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            tick_count = sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
            counters[f"cpu_ms.{get_process_group(process)}"] += tick_count * 1000 // TICKS_PER_SECOND
        except OSError:
            continue
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, values = line.partition(":")
        counters[f"sent_packets.{interface.strip()}"] = int(values.split()[9])
    statistics = {name: values for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, _, _, interrupt, soft_interrupt = map(int, statistics["cpu"][:7])
    counters["cpu_ms"] = (user + nice + system + interrupt + soft_interrupt) * 1000 // TICKS_PER_SECOND
    counters["context_switches"] = int(statistics["ctxt"][0])
    disks = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    counters["disk_flushes"] = sum(int(fields[18]) for fields in disks if Path("/sys/block", fields[2]).exists())
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start-time", type=float, default=0, help="Unix time; the default is now")
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    time.sleep(max(arguments.start_time - time.time(), 0))
    start_time, before = time.monotonic(), read_counters()
    time.sleep(max(start_time + arguments.seconds - time.monotonic(), 0))
    seconds, growth = time.monotonic() - start_time, read_counters() - before
    print(json.dumps({name: rate for name, count in sorted(growth.items()) if (rate := round(count / seconds)) >= 10}))


if __name__ == "__main__":
    main()

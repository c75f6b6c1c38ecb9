"""Runs the same workloads on Baton and on replicated PostgreSQL in alternation, in a reference deployment, as root."""

import argparse
import json
import sys

from bench.comparison.cases import CASES, TRANSACTION_CASES, Measurement, load_data, measure_case
from bench.comparison.harness import connect_machines, list_turns, parse_common_arguments, prepare_system
from bench.comparison.report import format_table, render_plot
from bench.support.machines import Machines


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--cases",
        nargs="+",
        default=[
            "half-peak",
            "peak",
            "stable-peak",
            "saturated",
            "saturated,client_count=512",
            "saturated,client_count=1400",
        ],
        help=f"NAME[,client_count=N][,rate=N][,seconds=N][,warmup=N], where NAME is one of {', '.join(CASES)}; "
        "or only `transactions`, for each case of several statements with 16 and with 128 clients",
    )
    parser.add_argument("--seconds", type=int, default=20, help="measured seconds per run")
    parser.add_argument("--warmup", type=int, default=8, help="further seconds at the start of each run")
    parser.add_argument("--interval", type=int, default=60, help="a longer run also reports write p99 per interval")
    parser.add_argument("--timeline", action="store_true", help="report disk, CPU and wait events per interval")
    parser.add_argument("--parcels", type=int, default=1_000_000)
    options = parse_common_arguments(parser)
    if options.cases == ["transactions"]:
        options.cases = TRANSACTION_CASES
    if unknown_cases := [text for text in options.cases if text.split(",")[0] not in CASES]:
        parser.error(f"unknown cases: {unknown_cases}")
    return options


def measure_system(machines: Machines, text: str, options: argparse.Namespace) -> list[Measurement]:
    """Starts the system with new data, runs every case and removes the system."""
    name, measurements = text.split(",")[0], []
    with prepare_system(machines, text, options) as system:
        url = system.start_system()
        if machines.is_first_client:
            load_data(url, options.parcels, options.cases)
        for case_name in options.cases:
            measurements.append(measure_case(machines, url, name, case_name, options))
            print(format_table(measurements[-1:]).split("\n", 2)[2], file=sys.stderr, flush=True)
    return measurements


def main() -> int:
    options = parse_arguments()
    machines = connect_machines(options)
    measurements = []
    for text in list_turns(options):
        measurements += measure_system(machines, text, options)
        (options.output / "runs.json").write_text(json.dumps([vars(measurement) for measurement in measurements]))
    (options.output / "latency.svg").write_text(render_plot(measurements))
    print(format_table(measurements))
    return 0 if all(measurement.is_correct for measurement in measurements) else 1


if __name__ == "__main__":
    sys.exit(main())

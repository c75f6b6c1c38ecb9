"""Runs the history check on separate machines, or on namespaces that stand for them. See tests/faults/README.md."""

import argparse
import signal
import sys
from pathlib import Path

from faults.checker import check_directory
from faults.fleet.local import record_local_fleet
from faults.fleet.machine import run_machine
from faults.fleet.recording import record_fleet
from faults.fleet.schedule import generate_steps
from faults.fleet.site import Site, create_site


def parse_path(text):
    return Path(text).resolve()


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 -m faults.fleet", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="create the site directory, of which each machine needs a copy")
    serve = commands.add_parser("serve", help="run this machine's nodes; fills its disk and sets its clock")
    record = commands.add_parser("record", help="run the clients and check their history")
    local = commands.add_parser(
        "local", help="run the machines and the clients here; leaves the clock and the disk alone"
    )
    for command in (prepare, serve, record, local):
        command.add_argument("--installation", type=parse_path, required=True, help="the directory of `baton package`")
    for command in (prepare, serve, record):
        command.add_argument("--site", type=parse_path, required=True)
    for role in ("keepers", "agents", "pageservers"):
        prepare.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    prepare.add_argument("--blob", required=True, metavar="HOST")
    for command in (serve, record):
        command.add_argument("--start-time", type=float, required=True, help="the Unix time of the first fault")
    for command in (serve, record, local):
        command.add_argument("--seconds", type=float, default=1800)
        command.add_argument("--seed", type=int, required=True)
        command.add_argument("--output", type=parse_path, required=True)
    serve.add_argument("--host", required=True)
    serve.add_argument("--data-dir", type=parse_path, required=True, help="on a file system of its own")
    serve.add_argument("--keep-clock", action="store_true", help="never set the clock, and omit the clock shifts")
    for command in (record, local):
        command.add_argument("--write-rate", type=float, default=4800, help="of the busy tenant, per second")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    if arguments.command == "prepare":
        hosts = arguments.keepers, arguments.agents, arguments.pageservers, arguments.blob
        return create_site(arguments.site, arguments.installation, *hosts)
    output_directory = arguments.output
    output_directory.mkdir(parents=True, exist_ok=arguments.command == "serve")
    if arguments.command == "local":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        load = arguments.seed, arguments.seconds, arguments.write_rate
        record_local_fleet(arguments.installation, *load, output_directory)
        return min(check_directory(output_directory), 1)
    site = Site(arguments.site, arguments.installation)
    if arguments.command == "serve":
        steps = generate_steps(arguments.seed, arguments.seconds, site.hosts)
        directories = arguments.data_dir, output_directory
        return run_machine(site, arguments.host, steps, arguments.start_time, *directories, arguments.keep_clock)
    record_fleet(site, arguments.seed, arguments.start_time, arguments.seconds, arguments.write_rate, output_directory)
    return min(check_directory(output_directory), 1)


if __name__ == "__main__":
    sys.exit(main())

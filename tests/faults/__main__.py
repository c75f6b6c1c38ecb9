"""Records clients under faults and checks the record against docs/guarantees.md. See tests/faults/README.md."""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

from faults.checker import check_directory
from faults.recorder import Target, record_clients, save_final_states


def parse_arguments():
    parser = argparse.ArgumentParser(prog="baton check-faults", description=__doc__)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--scenario", help="run a named scenario instead of random faults")
    mode.add_argument("--faults", help="run these rounds, such as 'kill_keeper+kill_primary lose_quorum'")
    mode.add_argument(
        "--record",
        action="append",
        nargs="+",
        metavar=("URL", "REPLICA_URL"),
        help="only record against this tenant, until --seconds or SIGTERM; replaces its schema history_check",
    )
    mode.add_argument("--check", type=Path, metavar="DIRECTORY", help="only check a recorded history")
    parser.add_argument(
        "--intermittent",
        action="append",
        default=[],
        metavar="TENANT",
        help="with --record: this tenant's clients disconnect periodically, so that it is suspended",
    )
    parser.add_argument("--seconds", type=float, default=120, help="duration of random faults or of --record")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--output", type=Path, help="a new directory for the history and logs (default: temporary)")
    parser.add_argument("--processes", type=int, default=1, help="client processes per tenant")
    parser.add_argument("--think-ms", type=float, default=20, help="mean pause between the actions of a client")
    parser.add_argument("--node-option", action="append", default=[], metavar="ROLE.KEY=VALUE")
    parser.add_argument("--sync-latency", action="store_true", help="delay syncs as a disk does, for --output on tmpfs")
    arguments = parser.parse_args()
    if arguments.record and not arguments.output:
        parser.error("--record needs --output")
    if arguments.think_ms < 0 or arguments.processes < 1:
        parser.error(
            f"--think-ms={arguments.think_ms} must be at least 0, and --processes={arguments.processes} at least 1"
        )
    if arguments.output and arguments.output.exists() and any(arguments.output.iterdir()):
        parser.error(f"--output={arguments.output} is not empty")
    return arguments


def main():
    arguments = parse_arguments()
    if arguments.check:
        return min(check_directory(arguments.check), 1)
    directory = (arguments.output or Path(tempfile.mkdtemp(prefix="baton-faults-"))).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    print(f"seed={arguments.seed} output={directory} time={time.monotonic():.3f} unix_time={time.time():.3f}")
    load = (directory, arguments.seed, arguments.processes, arguments.think_ms / 1000)
    if arguments.record:
        targets = [Target(*urls) for urls in arguments.record]
        for target in targets:
            target.is_intermittent = target.get_tenant() in arguments.intermittent
        record_external_cluster(targets, load, arguments.seconds)
        return 0

    from faults.local_run import run_local_cluster  # --record and --check work without psutil and a build.

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    run_local_cluster(arguments, load)
    violation_count = check_directory(directory)
    if violation_count:
        print(f"The history and the cluster's logs and data are in {directory}")
    else:
        for path in list(directory.glob("*/data")) if arguments.output else [directory]:
            shutil.rmtree(path)
    return min(violation_count, 1)


def record_external_cluster(targets, load, seconds):
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    with record_clients(targets, *load):
        stop_event.wait(seconds)
    save_final_states(targets, load[0])


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (ValueError, FileNotFoundError) as error:
        sys.exit(f"baton check-faults: {error}")

"""What every comparison shares: its options, its machines, and the start and removal of each system."""

import argparse
import contextlib
import os
import resource
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from bench.comparison.peer import PeerSystem
from bench.comparison.systems import BatonSystem, Deployment
from bench.support.commands import DEFAULT_INSTALLATION, REPOSITORY
from bench.support.launcher import NAMESPACE_HOST, restart_in_network_namespace
from bench.support.machines import ZONE_COUNT, Machines

MAX_OPEN_FILE_COUNT = 16_384


def parse_common_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    parser.add_argument(
        "systems",
        nargs="*",
        default=["baton", "peer"],
        help="NAME[,KEY=VALUE...]. A name that starts with peer or ceiling is plain PostgreSQL, and takes "
        "parameters and pool_size=N, which replaces HAProxy with PgBouncer 1.21 or later. Any other name is Baton, "
        "and takes parameters, ROLE.KEY, retention, shards and installation",
    )
    parser.add_argument(
        "--hosts",
        nargs="+",
        help="for three zones: the primary's machine in zone 1, each zone's storage machine, and each zone's client "
        "machine. Run the same command on all seven, on a private network",
    )
    parser.add_argument("--own-host", help="which of --hosts this machine is")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--sync-delay-ms", type=float, default=0, help="added to every sync of both systems")
    parser.add_argument("--peer-wal-mb", type=int, default=8192, help="preallocated WAL of each of the peer's servers")
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 1,001 ports")
    parser.add_argument("--installation", type=Path, default=DEFAULT_INSTALLATION, help="has bin/baton and postgres/")
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build/comparison", help="for results and logs")
    options = parser.parse_args()
    if options.hosts and (len(options.hosts) not in (1, 1 + 2 * ZONE_COUNT) or options.own_host not in options.hosts):
        parser.error("--hosts needs one or seven machines, and --own-host must be among them")
    return options


def connect_machines(options: argparse.Namespace) -> Machines:
    """Without --hosts, this first restarts the process in a network namespace."""
    if not options.hosts:
        restart_in_network_namespace("--hosts", NAMESPACE_HOST, "--own-host", NAMESPACE_HOST)
    os.environ["PATH"] = f"{options.installation.resolve()}/postgres/bin:{os.environ['PATH']}:/usr/sbin"
    resource.setrlimit(resource.RLIMIT_NOFILE, (MAX_OPEN_FILE_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    options.output.mkdir(parents=True, exist_ok=True)
    return Machines(options.hosts, options.own_host, options.base_port + 1000)


def list_turns(options: argparse.Namespace) -> list[str]:
    """Returns the systems of all rounds. Rotation keeps a system from always following the same one."""
    count = len(options.systems)
    return [options.systems[(index + offset) % count] for offset in range(options.rounds) for index in range(count)]


@contextlib.contextmanager
def prepare_system(machines: Machines, text: str, options: argparse.Namespace) -> Iterator[BatonSystem | PeerSystem]:
    """Yields the system NAME[,KEY=VALUE...] for the caller to start, and removes its processes and files afterwards."""
    name, *assignments = text.split(",")
    settings = dict(assignment.split("=", 1) for assignment in assignments)
    with tempfile.TemporaryDirectory(prefix="baton-compare-") as directory, contextlib.ExitStack() as cleanup:
        os.chmod(directory, 0o755)
        deployment = Deployment(machines, Path(directory), options, cleanup, {"PATH": os.environ["PATH"]})
        if options.sync_delay_ms:
            deployment.environment["LD_PRELOAD"] = str(
                shutil.copy(DEFAULT_INSTALLATION / "bin/slow_sync.so", directory)
            )
            deployment.environment["SYNC_DELAY_US"] = str(round(1000 * options.sync_delay_ms))
        machines.exchange_values()
        if name.startswith(("peer", "ceiling")):
            yield PeerSystem(deployment, settings, is_ceiling=name.startswith("ceiling"))
        else:
            yield BatonSystem(deployment, settings)

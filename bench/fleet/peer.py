"""Runs stock PostgreSQL clusters, each a primary and two standbys (ANY 1), on several machines.

Run each step on every machine of --hosts before the next one; run `proxy` wherever HAProxy should be.
On one machine, use three loopback addresses, each with its own --dir.
The servers trust every client, so use a private network.
"""

import argparse
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

PROXY_PORT_OFFSET = 1000
SERVER_SETTINGS = [
    "unix_socket_directories=''",
    "max_connections=300",
    "wal_compression=lz4",
    "wal_keep_size=64MB",  # The checkpoint of one base backup would remove the WAL of the other.
]
HAPROXY_HEADER = (
    "global\n maxconn 4000\ndefaults\n mode tcp\n timeout client 30m\n timeout server 30m\n timeout connect 4s\n"
)


@dataclass(frozen=True)
class Peer:
    options: argparse.Namespace

    def run_command(self, name: str, *arguments: object) -> None:
        command = [str(self.options.bin_dir / name), *map(str, arguments)]
        user = "nobody" if os.geteuid() == 0 else None
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, cwd=self.options.dir, user=user)

    def get_host(self, cluster: int, member: int) -> str:
        """Member 0 is the primary."""
        return str(self.options.hosts[(cluster + member) % len(self.options.hosts)])

    def get_url(self, cluster: int, member: int) -> str:
        return f"postgresql://postgres@{self.get_host(cluster, member)}:{self.options.base_port + cluster}/postgres"

    def visit_local_clusters(self, members: list[int], action: Callable[[int], None]) -> None:
        clusters = [c for c in range(self.options.count) for m in members if self.get_host(c, m) == self.options.host]
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(action, clusters))

    def start_server(self, cluster: int) -> None:
        self.run_command(
            "pg_ctl", "-D", cluster, "-l", f"{cluster}.log", "-o", f"-h {self.options.host}", "-w", "start"
        )

    def start_primary(self, cluster: int) -> None:
        self.run_command("initdb", "-D", cluster, "-U", "postgres", "-A", "trust", "--no-sync")
        durability = ["synchronous_standby_names='ANY 1 (*)'"]
        if self.options.ceiling:
            durability = ["fsync=off", "full_page_writes=off"]
        settings = [*SERVER_SETTINGS, f"port={self.options.base_port + cluster}", *durability, *self.options.set]
        with (self.options.dir / f"{cluster}/postgresql.conf").open("a") as file:
            file.write("\n".join(settings) + "\n")
        with (self.options.dir / f"{cluster}/pg_hba.conf").open("a") as file:
            file.write("host all all all trust\nhost replication all all trust\n")
        self.start_server(cluster)

    def start_standby(self, cluster: int) -> None:
        slot_options = ("--create-slot", f"--slot=standby{self.options.hosts.index(self.options.host)}")
        self.run_command("pg_basebackup", "-d", self.get_url(cluster, 0), "-D", cluster, "-R", "-cfast", *slot_options)
        self.start_server(cluster)

    def recycle_wal(self, cluster: int) -> None:
        """Leaves preallocated WAL segments, as in steady state. Set min_wal_size to at least --wal-mb."""
        statement = "SELECT pg_logical_emit_message(true, 'fill', repeat('x', 64 << 20))"
        self.run_command("psql", "-X", self.get_url(cluster, 0), *[f"-c{statement}"] * (self.options.wal_mb // 64))
        for member in range(1 if self.options.ceiling else 3):
            self.run_command("psql", "-X", self.get_url(cluster, member), "-cCHECKPOINT")
            time.sleep(2)  # A standby recycles segments only after it has replayed the checkpoint.

    def start_proxy(self) -> None:
        """Prints each cluster's URL."""
        configuration = HAPROXY_HEADER
        for cluster in range(self.options.count):
            port = self.options.base_port + cluster
            configuration += f"listen cluster{cluster}\n bind :{port + PROXY_PORT_OFFSET}\n"
            configuration += f" server primary {self.get_host(cluster, 0)}:{port}\n"
            print(f"postgresql://postgres@{self.options.host}:{port + PROXY_PORT_OFFSET}/postgres")
        (self.options.dir / "haproxy.cfg").write_text(configuration)
        subprocess.run(["haproxy", "-D", "-p", "haproxy.pid", "-f", "haproxy.cfg"], check=True, cwd=self.options.dir)

    def stop_all(self) -> None:
        for path in self.options.dir.glob("haproxy.pid"):
            subprocess.run(["kill", *path.read_text().split()], check=True)
        for path in self.options.dir.glob("*/postmaster.pid"):
            self.run_command("pg_ctl", "-D", path.parent.name, "-m", "immediate", "stop")
        shutil.rmtree(self.options.dir)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["primaries", "standbys", "recycle-wal", "proxy", "stop"])
    parser.add_argument("--dir", type=Path, required=True, help="this machine's data; `stop` deletes it")
    parser.add_argument("--bin-dir", type=Path, required=True, help="from `postgres/build --stock`")
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="neighbors differ in zone")
    parser.add_argument("--host", required=True, help="this machine")
    parser.add_argument("--count", type=int, default=1, help="number of clusters")
    parser.add_argument("--base-port", type=int, default=11000)
    parser.add_argument("--ceiling", action="store_true", help="no fsync, full-page writes or standbys")
    parser.add_argument("--wal-mb", type=int, default=2048)
    parser.add_argument("--set", action="append", default=[], metavar="PARAMETER=VALUE")
    options = parser.parse_args()
    peer = Peer(options)
    options.dir.mkdir(parents=True, exist_ok=True)
    if os.geteuid() == 0:
        shutil.chown(options.dir, "nobody")
    steps: dict[str, Callable[[], None]] = {
        "primaries": lambda: peer.visit_local_clusters([0], peer.start_primary),
        "standbys": lambda: peer.visit_local_clusters([1, 2], peer.start_standby),
        "recycle-wal": lambda: peer.visit_local_clusters([0], peer.recycle_wal),
        "proxy": peer.start_proxy,
        "stop": peer.stop_all,
    }
    steps[options.step]()


if __name__ == "__main__":
    main()

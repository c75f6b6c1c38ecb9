"""Starts and stops the systems under comparison."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parents[2]
WORKLOAD_DIRECTORY = REPOSITORY / "bench/workload"


def run_command(*arguments: str | Path, environment: dict[str, str] | None = None) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True, env=environment).stdout.strip()


def run_sql(url: str, *arguments: str | Path) -> str:
    return run_command("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", *arguments, url)


@contextlib.contextmanager
def prepare_environment() -> Iterator[Path]:
    """Puts stock PostgreSQL on PATH, and yields a temporary directory for the systems."""
    subprocess.run([REPOSITORY / "postgres/build", "--stock"], check=True)
    os.environ["PATH"] = f"{REPOSITORY}/build/postgres-stock/install/bin:{os.environ['PATH']}:/usr/sbin"
    # The peer has no certificate, so no client uses TLS.
    os.environ["PGSSLMODE"] = "disable"
    with tempfile.TemporaryDirectory(prefix="baton-compare-") as name:
        os.chmod(name, 0o755)
        yield Path(name)


class System:
    """A server that is already running."""

    def __init__(self, name: str, url: str = "") -> None:
        self.name = name
        self.url = url

    def start(self) -> None:
        pass

    def stop(self) -> None:
        pass


class BatonCluster(System):
    def __init__(self, name: str, options: list[str], directory: Path, base_port: int) -> None:
        super().__init__(name)
        self.options = dict(option.split("=", 1) for option in options)
        self.launcher = Path(self.options.pop("checkout", REPOSITORY)).resolve() / "baton"
        self.directory = directory / name
        self.base_port = base_port

    def run_cli(self, *arguments: str) -> str:
        return run_command(self.launcher, "--dir", self.directory, *arguments)

    def start(self) -> None:
        node_options, tenant_options = [], []
        for key, value in self.options.items():
            if "." in key and not key.startswith("baton."):
                node_options.append(f"--node-option={key}={value}")
            elif key == "retention":
                tenant_options.append(f"--retention={value}")
            else:
                tenant_options.append(f"--set={key}={value}")
        self.url = self.run_cli("up", f"--base-port={self.base_port}", *node_options)
        if tenant_options:
            self.run_cli("tenant", "create", "variant", *tenant_options)
            self.url = self.run_cli("tenant", "url", "variant")

    def stop(self) -> None:
        if self.directory.exists():
            self.run_cli("down")


class StockServer(System):
    """The peer or the ceiling, as `bench/workload/peer` configures them."""

    def __init__(self, name: str, directory: Path, base_port: int) -> None:
        super().__init__(name)
        self.install_directory = directory / f"{name}-postgres"
        self.directory = Path(f"/dev/shm/{directory.name}") if name == "ceiling" else directory / name
        path = f"{self.install_directory}/bin:{os.environ['PATH']}"
        self.environment = {**os.environ, "PEER_PORT": str(base_port), "PATH": path}

    def run_script(self, *arguments: str | Path) -> str:
        return run_command(WORKLOAD_DIRECTORY / "peer", *arguments, environment=self.environment)

    def start(self) -> None:
        # Under root the server runs as the user postgres, who may be unable to read the checkout.
        shutil.copytree(REPOSITORY / "build/postgres-stock/install", self.install_directory, symlinks=True)
        url = self.run_script("start", self.directory, "ceiling" if self.name == "ceiling" else "replicated")
        # Baton's clients authenticate with SCRAM, which is most of a connection's set-up time.
        run_sql(url, "-c", "CREATE ROLE app LOGIN SUPERUSER PASSWORD 'app'")
        rules = self.directory / "primary/pg_hba.conf"
        rules.write_text("host all app all scram-sha-256\n" + rules.read_text())
        run_sql(url, "-c", "SELECT pg_reload_conf()")
        self.url = url.replace("postgres@", "app:app@")

    def stop(self) -> None:
        if self.directory.exists():
            self.run_script("stop", self.directory)


def parse_system(text: str, directory: Path, base_port: int) -> System:
    if text in ("peer", "ceiling"):
        return StockServer(text, directory, base_port)
    name, _, url = text.partition("=")
    if "," not in name and urlsplit(url).scheme.startswith("postgres"):
        return System(name, url)
    name, *options = text.split(",")
    return BatonCluster(name, options, directory, base_port)

"""A local cluster, controlled through the CLI."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import psycopg

from support.addresses import BASE_PORT, list_conflicting_sockets, reserve_loopback_host
from support.processes import kill_tree, kill_trees
from support.waiting import wait_until

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build" / os.environ.get("BATON_PRESET", "release")
BATON = BUILD_DIRECTORY / "bin/baton"
POSTGRES_BIN_DIRECTORY = BUILD_DIRECTORY / "postgres/bin"
CLIENT_ENVIRONMENT = {**os.environ, "PATH": f"{POSTGRES_BIN_DIRECTORY}:{os.environ['PATH']}"}


def run_program(*arguments, check=True, timeout=600, **options):
    """Runs a program with the bundled PostgreSQL clients on PATH and returns the completed process."""
    options.setdefault("env", CLIENT_ENVIRONMENT)
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=timeout, **options)
    assert not check or result.returncode == 0, (
        f"{arguments}: status {result.returncode}\n{result.stdout}{result.stderr}"
        f"{list_conflicting_sockets(result.stderr)}"
    )
    return result


class Cluster:
    """Each cluster listens on a loopback address of its own, so any number can run at once."""

    program = None  # Replaces BATON.

    def __init__(self, directory):
        self.directory = Path(directory)
        self.host = reserve_loopback_host()
        self.base_port = BASE_PORT

    def run(self, *arguments, **options):
        """Runs a CLI command and returns the completed process."""
        return run_program(self.program or BATON, "--dir", self.directory, *arguments, **options)

    def start(self, *arguments, node_options=None):
        """Runs `baton up`. node_options maps ROLE.KEY or NODE_ID.KEY to a value."""
        flags = [f"--node-option={key}={value}" for key, value in (node_options or {}).items()]
        return self.run("up", "--host", self.host, "--base-port", self.base_port, *arguments, *flags).stdout.strip()

    def stop(self):
        self.run("down")

    def stop_if_configured(self):
        """Stops every node, frozen or not, also after a failed start."""
        if (self.directory / "cluster.toml").exists():
            self.run("down", check=False)

    def destroy(self):
        self.stop_if_configured()
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_status(self):
        return json.loads(self.run("status", "--json").stdout)

    def get_node(self, node_id):
        return next(node for node in self.get_status()["nodes"] if node["id"] == node_id)

    def list_nodes(self, role):
        return [node for node in self.get_status()["nodes"] if node["role"] == role]

    def list_local_node_ids(self):
        """Needs no running node."""
        return sorted(path.stem for path in self.directory.glob("nodes/*.toml"))

    def get_tenant(self, name="main"):
        return next(tenant for tenant in self.get_status()["tenants"] if tenant["name"] == name)

    def wait_for_primary(self, name="main", above_term=0, timeout=60):
        """Returns the tenant's status once it has a primary in a term above above_term."""

        def get_tenant_with_primary():
            tenant = self.get_tenant(name)
            return tenant if tenant["primary"] and (tenant["term"] or 0) > above_term else None

        return wait_until(get_tenant_with_primary, f"a primary of {name} above term {above_term}", timeout)

    def wait_until_up(self, node_id, timeout=60):
        wait_until(lambda: self.get_node(node_id)["state"] == "up", f"{node_id} to be up", timeout)

    def create_tenant(self, name, *arguments, settings=None):
        flags = [f"--set={parameter}={value}" for parameter, value in (settings or {}).items()]
        self.run("tenant", "create", name, *arguments, *flags)

    def get_url(self, name="main", admin=False, replica=False):
        flags = ["--admin"] * admin + ["--replica"] * replica
        return self.run("tenant", "url", name, *flags).stdout.strip()

    def connect(self, name="main", admin=False, replica=False, **options):
        """Returns a psycopg connection, in autocommit mode by default."""
        return psycopg.connect(self.get_url(name, admin, replica), **{"autocommit": True, **options})

    def query(self, statement, parameters=None, name="main", **options):
        """Runs a statement on a new connection and returns its rows, or None if it has no result."""
        with self.connect(name, **options) as connection:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall() if cursor.description else None

    def swap(self, name="main"):
        self.run("tenant", "swap", name)

    def kill_primary(self, name="main"):
        """Kills the primary, deletes its directory and returns its term."""
        tenant = self.wait_for_primary(name)
        kill_tree(tenant["primary"]["pid"])
        shutil.rmtree(tenant["primary"]["data_dir"], ignore_errors=True)
        return tenant["term"]

    def kill_node(self, node_id, wipe=False):
        """Kills a node with its descendants; with wipe, also deletes its data directory."""
        node = self.get_node(node_id)
        kill_tree(node["pid"])
        if wipe:
            shutil.rmtree(node["data_dir"])

    def wipe_nodes(self, node_ids):
        """Kills the nodes at the same moment, so that no keeper excludes another, and starts them with empty disks."""
        nodes = [self.get_node(node_id) for node_id in node_ids]
        kill_trees([node["pid"] for node in nodes])
        for node in nodes:
            shutil.rmtree(node["data_dir"])
        for node_id in node_ids:
            self.start_node(node_id)

    def start_node(self, node_id):
        self.run("node", "start", node_id)

    def stop_node(self, node_id):
        self.run("node", "stop", node_id)

    def read_log(self, node_id):
        return (self.directory / "logs" / f"{node_id}.log").read_text(errors="replace")

    def read_tenant_log(self, name="main"):
        return self.run("tenant", "logs", name, errors="replace").stdout

    def list_compute_log_paths(self):
        return sorted(self.directory.glob("data/agent-*/logs/*.log"))

    def copy_logs(self, output_directory):
        if (self.directory / "logs").exists():
            shutil.copytree(self.directory / "logs", output_directory)
            for path in self.list_compute_log_paths():
                shutil.copy(path, output_directory / f"{path.parents[1].name}-{path.name}")

"""The directory that every machine of a run gets: credentials, site.toml and the hosts, as in docs/deployment.md."""

import json
import secrets
from pathlib import Path

from faults.configuration import write_settings
from support import wal_injector
from support.cluster import run_program

CONTROL_PLANE_SIZE = 3
ETCD_PORT, S3_PORT, CONTROLLER_PORT = 6434, 6436, 6446
HTTP_PORTS = {"keeper": 6452, "pageserver": 6453}


class Site:
    def __init__(self, directory, installation):
        self.directory, self.installation = directory, installation
        self.program = installation / "bin/baton"
        self.hosts = json.loads((directory / "hosts.json").read_text())  # By role.

    def run_command(self, *arguments, timeout=60):
        return run_program(self.program, "--dir", self.directory, *arguments, timeout=timeout).stdout

    def list_hosts(self):
        return sorted({host for hosts in self.hosts.values() for host in hosts})

    def list_roles(self, host):
        return [role for role, hosts in self.hosts.items() if host in hosts]

    def get_zone(self, host):
        """The hosts of each role alternate between three zones."""
        return f"zone-{self.hosts[self.list_roles(host)[-1]].index(host) % 3}"

    def list_up_nodes(self):
        return [node for node in json.loads(self.run_command("status", "--json"))["nodes"] if node["state"] == "up"]


def create_site(directory, installation, keepers, agents, pageservers, blob):
    """Also adds the library that ages a tenant to the installation."""
    control_hosts = keepers[:CONTROL_PLANE_SIZE]
    hosts = {"blob": [blob], "etcd": control_hosts, "controller": control_hosts, "keeper": keepers}
    hosts.update(pageserver=pageservers, agent=agents, proxy=agents)
    directory.mkdir(parents=True)
    (directory / "hosts.json").write_text(json.dumps(hosts))
    site = Site(directory, installation)
    etcd_urls = ",".join(f"https://{host}:{ETCD_PORT}" for host in control_hosts)
    site.run_command("credentials", "--etcd", etcd_urls, "--proxy-host", ",".join(agents))
    (directory / "authority.crt").write_text(site.run_command("monitoring", "authority"))
    keys = {"access_key": secrets.token_hex(8), "secret_key": secrets.token_hex(16)}
    settings = {"catalog_peers": [f"{host}:{CONTROLLER_PORT}" for host in control_hosts]}
    settings.update({"object_store.endpoint": f"https://{blob}:{S3_PORT}", "object_store.bucket": "baton"})
    settings.update({f"{table}.{key}": value for table in ("object_store", "blob") for key, value in keys.items()})
    write_settings(directory / "site.toml", settings)
    source, library = Path(wal_injector.__file__).with_suffix(".c"), installation / "postgres/lib/wal_injector.so"
    run_program("gcc", "-shared", "-fPIC", f"-I{installation}/postgres/include/server", source, "-o", library)

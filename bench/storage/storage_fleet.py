"""A fleet with any number of page server machines, and MinIO as its object store."""

import json
import re
import shutil
import ssl
import urllib.request

import psutil

from bench.comparison.systems import BatonSystem, Deployment
from bench.support.cluster import get_directory_usage
from bench.support.commands import run_command, run_server, wait_until
from bench.support.machines import ZONE_COUNT
from bench.support.statistics import Counters

# Page servers follow, and then the object store's machines.
FIRST_MACHINE_ROLES = [["agent", "proxy"], *[["etcd", "keeper", "controller"]] * ZONE_COUNT, ["agent"]]
MIN_PAGESERVER_COUNT = 3
S3_PORT_OFFSET = 1001
ACCESS_KEY = "benchmark"


class StorageFleet(BatonSystem):
    """Every machine calls each method."""

    def __init__(self, deployment: Deployment, settings: dict[str, str]) -> None:
        super().__init__(deployment, settings)
        hosts, self.options = self.machines.hosts, deployment.options
        self.machines.client_hosts = hosts[:1]
        self.s3_hosts = hosts[-self.options.s3_machines :]
        self.pageserver_hosts = hosts[len(FIRST_MACHINE_ROLES) : -len(self.s3_hosts)]
        self.s3_directory = deployment.directory / "s3"

    def start_cluster(self, *up_flags: str) -> None:
        if self.options.minio:
            self.start_minio()
        super().start_cluster(f"--pageservers={MIN_PAGESERVER_COUNT + 1}", *up_flags)

    def start_minio(self) -> None:
        machines, port = self.machines, self.options.base_port + S3_PORT_OFFSET
        key = machines.exchange_values(run_command("openssl", "rand", "-hex", 16))[machines.primary_host]
        directories = machines.exchange_values(str(self.s3_directory))
        if machines.own_host in self.s3_hosts:
            # MINIO_CI_CD admits a directory on the root file system.
            environment = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": key, "MINIO_CI_CD": "on"}
            environment |= {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "HOME": str(self.deployment.directory)}
            drives = [str(self.s3_directory)]
            if len(self.s3_hosts) > 1:
                drives = [f"http://{host}:{port}{directories[host]}" for host in self.s3_hosts]
                environment |= {"MINIO_ERASURE_SET_DRIVE_COUNT": "2", "MINIO_STORAGE_CLASS_STANDARD": "EC:0"}
            command = [self.options.minio, "server", f"--address=:{port}", *drives]
            self.deployment.cleanup.enter_context(
                run_server(self.options.output / "minio.log", *command, env=environment)
            )
        endpoint = f"http://{self.s3_hosts[machines.hosts.index(machines.own_host) % len(self.s3_hosts)]}:{port}"
        request = ["curl", "-sf", "--aws-sigv4", "aws:amz:us-east-1:s3", f"-u{ACCESS_KEY}:{key}"]
        request += ["-Hx-amz-content-sha256: UNSIGNED-PAYLOAD", "-w%{http_code}", f"{endpoint}/baton"]
        wait_until(lambda: run_command(*request, "-XPUT" if machines.is_primary else "-I"), "the bucket")
        store = {"endpoint": endpoint, "bucket": "baton", "access_key": ACCESS_KEY, "secret_key": key}
        for role in ("keeper", "pageserver", "controller"):
            for name, value in (store | {"allow_unencrypted": "true"}).items():
                self.node_settings[f"{role}.object_store.{name}"] = value

    def get_own_roles(self) -> tuple[int, list[str]]:
        index = self.machines.hosts.index(self.machines.own_host)
        roles = FIRST_MACHINE_ROLES + [["pageserver"]] * len(self.pageserver_hosts)
        return index % ZONE_COUNT, roles[index] if index < len(roles) else []

    def replace_pageserver_disk(self, node_id: str) -> None:
        """Kills the page server, and restarts it with an empty data directory."""
        if not (pid := self.list_local_pids("pageserver").get(node_id)):
            return
        process = psutil.Process(pid)
        process.kill()
        process.wait(60)
        if len(self.machines.hosts) == 1:
            shutil.rmtree(self.directory / "data" / node_id)
            self.run_cli("node", "start", node_id)
        else:
            (data_directory,) = (self.directory / "data").glob("pageserver*")
            shutil.rmtree(data_directory)
            self.start_roles(*self.get_own_roles())

    def read_counters(self) -> dict[str, Counters]:
        """Returns the metrics of each page server process as NODE_ID/PID, and the bucket's bytes by host."""
        counters: dict[str, Counters] = {
            self.machines.own_host: {"bucket_bytes": get_directory_usage(self.s3_directory)[0]}
        }
        if self.machines.own_host in (self.pageserver_hosts or self.machines.hosts):
            groups = json.loads(self.run_cli("monitoring", "targets"))
            addresses = {group["labels"]["instance"]: group["targets"][0] for group in groups}
            headers = {"Authorization": f"Bearer {self.run_cli('monitoring', 'token')}"}
            context = ssl.create_default_context(cadata=self.run_cli("monitoring", "authority"))
            for node_id, pid in self.list_local_pids("pageserver").items():
                request = urllib.request.Request(f"https://{addresses[node_id]}/metrics", headers=headers)
                with urllib.request.urlopen(request, context=context) as response:
                    samples = re.findall(r"^baton_pageserver_(\w+) (\S+)$", response.read().decode(), re.MULTILINE)
                process = psutil.Process(pid)
                counters[f"{node_id}/{pid}"] = {
                    name.removesuffix("_total"): float(value) for name, value in samples
                } | {
                    "cpu_seconds": sum(process.cpu_times()[:2]),
                    "memory_bytes": process.memory_info().rss,
                }
        return {
            key: value for values in self.machines.exchange_values(counters).values() for key, value in values.items()
        }

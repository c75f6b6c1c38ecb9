"""The primitive faults. Each one registers its own repair, and notes the effect that it observed."""

import contextlib
import itertools
import shutil
import subprocess
import time

import botocore.exceptions
import psutil

from faults.configuration import S3_PORT, get_role
from faults.history import Fault
from support.control_plane import make_s3_client
from support.disks import set_write_delay
from support.keeper_power import cut_power
from support.processes import freeze_tree, is_running, kill_tree, resume_processes
from support.waiting import wait_until

table_counter = itertools.count()


class Injector:
    """Applies one fault, which may consist of several primitives, and fills in its record."""

    def __init__(self, name, deployment, commands, generator, tenant):
        self.deployment, self.commands, self.random, self.tenant = deployment, commands, generator, tenant
        self.fault = Fault(name, time.monotonic())
        self.repairs = contextlib.ExitStack()

    def add_evidence(self, text):
        self.fault.evidence = f"{self.fault.evidence}; {text}" if self.fault.evidence else text

    def add_targets(self, node_ids, is_stalled=False):
        self.fault.targets += node_ids
        self.fault.may_disconnect |= any(get_role(node_id) == "proxy" for node_id in node_ids)
        self.fault.may_stop_compute |= any(get_role(node_id) == "agent" for node_id in node_ids)
        if is_stalled:
            self.fault.stalled_proxies += [self.deployment.hosts[i] for i in node_ids if get_role(i) == "proxy"]
            self.fault.stalls_replicas |= any(get_role(node_id) == "agent" for node_id in node_ids)

    def choose_nodes(self, role, count=1):
        """Chooses among the tenant's own keepers and page servers, and among all nodes of other roles."""
        return self.random.sample(sorted(self.tenant.get(f"{role}s") or self.deployment.list_node_ids(role)), count)

    def expect_swap(self):
        """Returns the primary's entry of `baton status`."""
        self.fault.fenced_tenants.append(self.tenant["name"])
        return self.tenant["primary"]

    def kill_nodes(self, node_ids, wipe=False):
        self.add_targets(node_ids)
        self.deployment.kill_nodes(node_ids, wipe)
        for node_id in node_ids:
            self.repairs.callback(self.deployment.start_node, node_id)
        self.add_evidence(f"{node_ids} exited")

    def reboot_nodes(self, node_ids):
        """Kills the nodes, and empties the shared memory from which a keeper would prove that its disk is current."""
        pids = {node_id: self.deployment.processes[node_id].pid for node_id in node_ids}
        cut_power([{"pid": pids[i]} for i in node_ids if get_role(i) == "keeper"], pids.values())
        self.kill_nodes(node_ids)

    def slow_disk(self, node_id):
        """Delays each write until the repair, which first waits until the node reports its disk."""

        def wait_for_report():
            error = wait_until(lambda: self.deployment.get_node(node_id).get("error"), f"{node_id}'s error", 30, 0.5)
            self.add_evidence(f"{node_id} with {delay_ms=} reported: {error}")

        self.add_targets([node_id])
        set_write_delay(self.deployment, node_id, delay_ms := self.random.choice([300, 2000]))
        self.repairs.callback(set_write_delay, self.deployment, node_id, 0)
        self.repairs.callback(wait_for_report)

    def stop_nodes(self, node_ids):
        self.add_targets(node_ids)
        for node_id in node_ids:
            self.deployment.stop_node(node_id)
            self.repairs.callback(self.deployment.start_node, node_id)
        self.add_evidence(f"{node_ids} exited")

    def kill_compute(self, compute):
        with contextlib.suppress(psutil.NoSuchProcess):
            if is_running(psutil.Process(compute["pid"])):
                kill_tree(compute["pid"])
                self.add_evidence(f"the compute on {compute['agent']} exited")

    def freeze_process(self, pid):
        """Returns the frozen processes."""
        processes = freeze_tree(pid)
        self.repairs.callback(resume_processes, processes)
        if processes:
            wait_until(lambda: is_stopped(processes[0]), f"process {pid} to stop", interval=0.005)
            self.add_evidence(f"{len(processes)} processes stopped")
        return processes

    def freeze_nodes(self, node_ids):
        self.add_targets(node_ids, is_stalled=True)
        return [process for i in node_ids for process in self.freeze_process(self.deployment.processes[i].pid)]

    def partition(self, side, other_side=None, direction="both"):
        """Cuts side off from other_side, by default all other nodes. direction is `both`, `outbound` or `inbound`."""
        other_side = other_side or [node_id for node_id in self.deployment.hosts if node_id not in side]
        self.add_targets(side)
        self.fault.may_disconnect = True
        self.fault.stalls_replicas |= any(get_role(node_id) in ("agent", "proxy") for node_id in side)
        directions = {"outbound": [(side, other_side)], "inbound": [(other_side, side)]}
        table = f"partition{next(table_counter)}"
        self.deployment.network.drop_packets(table, directions.get(direction, sum(directions.values(), [])))

        def restore_packets():
            if packet_count := self.deployment.network.restore_packets(table):
                self.add_evidence(f"{packet_count} packets dropped, direction={direction}")

        self.repairs.callback(restore_packets)

    def copy_disk(self, node_id):
        """Takes a crash-consistent copy of a node's data directory."""
        copy_directory = self.deployment.directory / "data" / f"{node_id}.copy"
        process = self.deployment.processes.get(node_id)
        processes = freeze_tree(process.pid) if process else []
        try:
            subprocess.run(["cp", "-a", self.deployment.get_data_directory(node_id), copy_directory], check=True)
        finally:
            resume_processes(processes)
        return copy_directory

    def restore_disk(self, node_id, copy_directory):
        """Overwrites the files in place, so that inode numbers do not reveal the restore, as with a block snapshot."""
        flags = ["--archive", "--inplace", "--ignore-times", "--delete"]
        subprocess.run(["rsync", *flags, f"{copy_directory}/", self.deployment.get_data_directory(node_id)], check=True)
        shutil.rmtree(copy_directory)

    def corrupt_disk(self, node_id):
        """Inverts one byte of a used 4 KiB block in each of up to five of a stopped node's large files."""
        paths = self.deployment.get_data_directory(node_id).rglob("*")
        self.fault.evidence = None
        paths = sorted(path for path in paths if path.is_file() and path.stat().st_size > 65536)
        for path in self.random.sample(paths, min(len(paths), 5)):
            content = path.read_bytes()
            if offsets := [i for i in range(100, len(content), 4096) if any(content[i : i + 16])]:
                with open(path, "r+b") as file:
                    file.seek(offset := self.random.choice(offsets))
                    file.write(bytes([content[offset] ^ 0xFF]))
                self.add_evidence(f"changed offset={offset} of {path.name}")

    def set_blob_fault(self, *arguments):
        self.add_targets(["blob-1"])
        self.deployment.run("blob", "fault", *arguments)
        self.repairs.callback(self.deployment.run, "blob", "fault", "--clear")
        authority_file = self.deployment.directory / "authority.crt"
        authority_file.write_text(self.deployment.run("monitoring", "authority").stdout)
        endpoint = f"https://{self.deployment.hosts['blob-1']}:{S3_PORT}"
        client = make_s3_client(self.deployment, endpoint_url=endpoint, verify=str(authority_file))
        for _ in range(50):
            if (status := request_object(client)) >= 500:
                self.add_evidence(f"an S3 request got status={status}")
                return


def is_stopped(process):
    """Whether a process that was sent SIGSTOP runs no further instruction.

    A compute's agent may kill it as soon as it stops. A parent in vfork sleeps for as long as its child is stopped.
    """
    try:
        return process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE, psutil.STATUS_DISK_SLEEP)
    except psutil.NoSuchProcess:
        return True


def request_object(client):
    """Returns the HTTP status of a request for an object that does not exist."""
    try:
        return client.head_object(Bucket="baton", Key="probe")["ResponseMetadata"]["HTTPStatusCode"]
    except botocore.exceptions.ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]

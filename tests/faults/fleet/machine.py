"""Runs the nodes of one machine, and applies that machine's steps of the schedule to them."""

import contextlib
import os
import random
import shutil
import ssl
import subprocess
import threading
import time
import urllib.request

import psutil

from faults.fleet.probe import Event, Probe, start_thread
from faults.fleet.site import HTTP_PORTS
from support.cluster import run_program
from support.processes import freeze_tree, kill_trees, resume_processes

SLOW_SYNC_SECONDS, MIN_SLOW_SECONDS = 0.03, 3
MAX_LATENESS_SECONDS = 3  # A step is skipped if the machine was down or paused at its start.


class Node:
    """Each action of the schedule is a method, which takes the fault's duration and returns its evidence."""

    def __init__(self, site, role, probe, data_directory, output_directory):
        self.site, self.role, self.probe = site, role, probe
        self.data_directory = data_directory / role
        self.copy_directory, self.log_path = output_directory / f"{role}.copy", output_directory / f"{role}.log"
        self.recovery_path = output_directory / f"{role}.recovering"  # Exists from a disk's loss until the node is up.
        self.lock, self.process = threading.Lock(), None

    def start_process(self):
        command = [self.site.program, "serve", self.role, "--config", self.site.directory / f"{self.role}.toml"]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, cwd="/")
        if self.recovery_path.exists():
            start_thread(self.record_recovery, self.process)

    def record_recovery(self, process):
        url = f"https://{self.probe.own_host}:{HTTP_PORTS[self.role]}/health"
        context = ssl.create_default_context(cafile=self.site.directory / "authority.crt")
        with self.probe.record_event("recovery", self.role):
            while process.poll() is None:
                with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=1, context=context):
                    return self.recovery_path.unlink(missing_ok=True)
                time.sleep(0.1)

    def restart_if_exited(self):
        if self.lock.acquire(blocking=False):
            if self.process.poll() is not None:
                with self.probe.record_event("exit", self.role) as event:
                    event.failure = f"the node exited by itself with status={self.process.returncode}"
                    self.start_process()
            self.lock.release()

    def apply_step(self, step):
        with self.lock:
            is_unsafe = self.role == "keeper" and step.action in ("wipe", "restore") and not self.are_keepers_up()
            action = "kill" if is_unsafe else step.action
            with self.probe.record_event(action, self.role) as event:
                event.evidence = getattr(self, action if "_" in action else f"{action}_node")(step.seconds)

    def are_keepers_up(self):
        """P1 covers the loss of a second disk only after the first is recovered."""
        with contextlib.suppress(AssertionError):
            return sum(node["role"] == "keeper" for node in self.site.list_up_nodes()) == len(self.site.hosts["keeper"])

    def kill_node(self, seconds, change_disk=None):
        kill_trees([self.process.pid] if self.process.poll() is None else [])
        status = self.process.wait()
        if change_disk:
            if self.role in HTTP_PORTS:
                self.recovery_path.touch()
            shutil.rmtree(self.data_directory, ignore_errors=True)
            change_disk()
        time.sleep(seconds)
        self.start_process()
        return f"exit {status=}"

    def stop_node(self, seconds):
        self.process.terminate()
        self.process.wait()
        return self.kill_node(seconds)

    def wipe_node(self, seconds):
        return self.kill_node(seconds, os.sync)

    def restore_node(self, seconds):
        processes = freeze_tree(self.process.pid)
        shutil.rmtree(self.copy_directory, ignore_errors=True)
        run_program("cp", "-a", self.data_directory, self.copy_directory, check=False)
        resume_processes(processes)
        time.sleep(seconds / 2)
        return self.kill_node(0, lambda: run_program("mv", "-T", self.copy_directory, self.data_directory, check=False))

    def freeze_node(self, seconds, pids=None):
        processes = [process for pid in ([self.process.pid] if pids is None else pids) for process in freeze_tree(pid)]
        time.sleep(seconds)
        resume_processes(processes)
        return processes and f"{len(processes)} processes stopped" or None

    def throttle_node(self, seconds):
        """Leaves the node a quarter of its time."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            evidence = self.freeze_node(0.075)
            time.sleep(0.025)
        return evidence

    def choose_computes(self):
        return [child for child in psutil.Process(self.process.pid).children() if random.random() < 0.7]

    def freeze_computes(self, seconds):
        return self.freeze_node(seconds, [compute.pid for compute in self.choose_computes()])

    def kill_computes(self, seconds):
        kill_trees(pids := [compute.pid for compute in self.choose_computes()])
        return f"{pids=} exited" if pids else None

    def kill_backends(self, seconds):
        pids = []
        for compute in self.choose_computes():
            with contextlib.suppress(psutil.NoSuchProcess, IndexError):
                pids.append(random.choice(compute.children()).pid)
        kill_trees(pids)
        return f"{pids=} exited" if pids else None

    def fill_disk(self, seconds):
        path = self.data_directory.parent / "filler"
        with open(path, "wb") as file:
            path.unlink()
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                usage = os.fstatvfs(file.fileno())
                with contextlib.suppress(OSError):
                    size = os.fstat(file.fileno()).st_size
                    os.posix_fallocate(file.fileno(), size, max(usage.f_bavail, 16) * usage.f_frsize)
                time.sleep(0.05)
            return f"{usage.f_bavail * usage.f_frsize} bytes available"

    def shift_clock(self, seconds):
        set_clock(time.time() + (shift := random.choice([-86400, -30, 30, 86400])))
        time.sleep(seconds)
        set_clock(time.time() - shift)
        return f"{shift=} s"


def set_clock(unix_time):
    time.clock_settime(time.CLOCK_REALTIME, unix_time)


def record_slow_syncs(probe, path):
    last_fast_time = probe.get_time()
    with open(path, "wb") as file:
        while True:
            start = probe.get_time()
            with contextlib.suppress(OSError):
                os.pwrite(file.fileno(), b"x", 0)
                os.fdatasync(file.fileno())
            if probe.get_time() - start < SLOW_SYNC_SECONDS:
                if start - last_fast_time > MIN_SLOW_SECONDS:
                    probe.add_event(Event("slow_disk", probe.own_host, last_fast_time, start, evidence="no fast sync"))
                last_fast_time = start
            time.sleep(0.5)


def run_machine(site, host, steps, start_time, data_directory, output_directory, keeps_clock):
    """Runs until it is killed. After a power loss, call it again with the same arguments."""
    origin_path = output_directory / f"origin-{open('/proc/sys/kernel/random/boot_id').read().strip()}"
    if not origin_path.exists():
        origin_path.write_text(str(start_time - time.time() + time.monotonic()))
        site.run_command(
            "configure",
            *site.list_roles(host),
            "--host",
            host,
            "--zone",
            site.get_zone(host),
            "--data-dir",
            data_directory,
        )
    origin = float(origin_path.read_text())
    if keeps_clock:
        steps = [step for step in steps if step.action != "shift_clock"]
    else:
        set_clock(start_time + time.monotonic() - origin)  # A power loss may have interrupted shift_clock.
    probe = Probe(host, site.list_hosts(), lambda: time.monotonic() - origin)
    nodes = {role: Node(site, role, probe, data_directory, output_directory) for role in site.list_roles(host)}
    for node in nodes.values():
        node.start_process()
    start_thread(record_slow_syncs, probe, data_directory / "probe")
    steps = [step for step in steps if step.host == host]
    while True:
        while steps and (lateness := probe.get_time() - steps[0].start) > 0:
            step = steps.pop(0)
            if lateness < MAX_LATENESS_SECONDS:
                start_thread(nodes[step.role].apply_step, step)
        for node in nodes.values():
            node.restart_if_exited()
        time.sleep(0.1)

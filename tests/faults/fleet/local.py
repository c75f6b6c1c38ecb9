"""Runs the fleet on this machine, with a set of namespaces and a small file system for each of its machines."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from faults.degradation import degrade_node
from faults.fleet.probe import start_thread
from faults.fleet.recording import record_fleet
from faults.fleet.schedule import FINAL_SECONDS
from faults.fleet.site import Site, create_site
from faults.network import NamespaceNetwork, call_libc
from support.cluster import run_program
from support.name_service import CLONE_NEWNS
from support.processes import kill_trees, list_process_tree, resume_processes, send_signal

MACHINE_COUNTS = {"keepers": 4, "agents": 3, "pageservers": 2, "blob": 1}
DISK_SIZE = "4g"
SETUP_SECONDS = 60
FAULT_INTERVAL_SECONDS, FAULT_SECONDS = (10, 30), (2, 14)
SUPERVISOR_PROCESS_COUNT = 3  # unshare, the shell and `faults.fleet serve`.
# The shell is the init process of the PID namespace. A restart empties shared memory, as a reboot does.
INIT_SCRIPT = 'mount -t tmpfs tmpfs /dev/shm && { "$@" & wait; }'


class Machine:
    def __init__(self, network, name, directory):
        self.network, self.name, self.directory = network, name, directory / name
        self.host, self.command, self.process = network.add_host(name), None, None

    def install(self, site, options):
        data_directory = self.directory / "data"
        data_directory.mkdir(parents=True)
        if self.host not in site.hosts["blob"]:  # The schedule never fills the bucket's disk.
            run_program("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE},mode=755", "tmpfs", data_directory)
        shutil.copytree(site.directory, self.directory / "site")
        command = [*self.network.get_command_prefix(self.name), "setpriv", "--bounding-set=-sys_time"]
        command += ["unshare", "--pid", "--ipc", "--mount-proc", "--kill-child", "bash", "-c", INIT_SCRIPT, "init"]
        command += [sys.executable, "-m", "faults.fleet", "serve", "--keep-clock", "--host", self.host, *options]
        command += ["--site", self.directory / "site", "--data-dir", data_directory, "--output", self.directory]
        self.command = list(map(str, command))

    def start(self):
        environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[2])}
        with open(self.directory / "machine.log", "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env=environment)

    def kill(self):
        kill_trees([self.process.pid])
        self.process.wait()

    @contextlib.contextmanager
    def power_off(self):
        self.kill()
        yield
        self.start()

    @contextlib.contextmanager
    def pause(self):
        """Processes that the machine's own schedule has stopped stay stopped afterwards."""
        processes = list_process_tree(self.process.pid)[:SUPERVISOR_PROCESS_COUNT]
        send_signal(processes, signal.SIGSTOP)
        for _ in range(2):  # The second pass finds the children that were forked during the first.
            running_processes = list(filter(is_schedulable, list_process_tree(self.process.pid)))
            send_signal(running_processes, signal.SIGSTOP)
            processes += running_processes
        yield
        resume_processes(reversed(processes))


def is_schedulable(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_STOPPED


@contextlib.contextmanager
def partition_machines(network, names, other_names):
    network.drop_packets("partition", [(names, other_names), (other_names, names)])
    yield
    network.restore_packets("partition")


def inject_machine_faults(network, machines, generator, start_time, end_time):
    """Injects the faults that a provider's tools would. The machines detect them from their datagrams."""
    time.sleep(max(start_time - time.time(), 0))
    while time.time() + FAULT_INTERVAL_SECONDS[1] + FAULT_SECONDS[1] < end_time:
        time.sleep(generator.uniform(*FAULT_INTERVAL_SECONDS))
        machine, *others = generator.sample(machines, len(machines))
        other_names = [other.name for other in others]
        faults = {
            "power_off": machine.power_off(),
            "pause": machine.pause(),
            "isolate": partition_machines(network, [machine.name], other_names),
            "partition": partition_machines(network, [machine.name], other_names[:3]),
            "delay": degrade_node(network, machine.name, "delay=50"),
            "loss": degrade_node(network, machine.name, "loss=5"),
        }
        name, seconds = generator.choice(list(faults)), generator.uniform(*FAULT_SECONDS)
        print(f"{time.time() - start_time:.1f} s: {name} {machine.name} host={machine.host} {seconds=:.1f}")
        with faults[name]:
            time.sleep(seconds)


def record_local_fleet(installation, seed, seconds, write_rate, directory):
    call_libc("unshare", CLONE_NEWNS)
    run_program("mount", "--make-rprivate", "/")
    network, machine_directory = NamespaceNetwork(), directory / "machines"
    groups = [
        [Machine(network, f"{kind}{index}", machine_directory) for index in range(count)]
        for kind, count in MACHINE_COUNTS.items()
    ]
    keepers, agents, pageservers, (blob,) = ([machine.host for machine in group] for group in groups)
    create_site(directory / "site", installation, keepers, agents, pageservers, blob)
    site, machines = Site(directory / "site", installation), sum(groups, [])
    start_time = time.time() + SETUP_SECONDS
    options = ["--installation", installation, "--seed", seed, "--seconds", seconds, "--start-time", start_time]
    with contextlib.ExitStack() as stack:
        for machine in machines:
            machine.install(site, options)
            machine.start()
            stack.callback(machine.kill)
        end_time = start_time + seconds - 2 * FINAL_SECONDS
        start_thread(inject_machine_faults, network, machines, random.Random(seed), start_time, end_time)
        record_fleet(site, seed, start_time, seconds, write_rate, directory)

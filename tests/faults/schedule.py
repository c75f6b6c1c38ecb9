"""Chooses rounds of faults and runs them. A round injects its faults in order, holds them, and repairs them."""

import contextlib
import subprocess
import time

import psycopg

from faults.catalog import EXCLUSIVE, FAULT_TYPES
from faults.commands import CommandRecorder
from faults.history import RecordWriter
from faults.injector import Injector

DEFAULT_NODE_COUNTS = {"etcd": 1, "blob": 1, "keeper": 3, "pageserver": 2, "agent": 3, "proxy": 2, "controller": 1}
SWAP_TIMEOUT_SECONDS = 15
FINAL_ROUND = "wipe_all_but_keeper_majority"

# Each word is a round; `+` combines faults.
SCENARIOS = {
    "computes": "kill_primary freeze_primary freeze_proxy_with_agent swap_primary kill_replicas kill_agent "
    "freeze_agent stop_agent kill_proxy freeze_proxy_with_agent",
    "sessions": "kill_successor_during_resolution swap_primary kill_primary_behind_frozen_proxy kill_primary "
    "kill_keeper+kill_successor_during_resolution swap_primary",
    "early_release": "lose_visible_commits " * 10,
    "keepers": "kill_keeper+kill_primary restore_keeper freeze_keeper+freeze_agent lose_quorum corrupt_keeper "
    "restore_keeper_beside_lagging_keeper",
    "partitions": "partition_proxy_with_agent partition_minority partition_keeper+partition_agent "
    "partition_successor_from_proxies partition_pageserver+kill_primary",
    "degradation": "degrade_all_agents degrade_agent kill_keeper+degrade_agent replace_primaries_of_unreachable_agents",
    "races": "restart_nodes_rapidly flap_partitions restart_nodes_rapidly",
    "control_plane": "kill_control_plane+kill_primary freeze_control_plane+freeze_proxy_with_agent "
    "kill_control_plane+kill_keeper+kill_agent kill_cluster kill_control_plane+kill_pageserver+kill_primary",
    "pageservers": "stop_pageserver+kill_primary flush_tenant freeze_pageserver+kill_replicas "
    "restore_pageserver+swap_primary corrupt_pageservers kill_pageserver+branch_tenant+freeze_primary",
    "object_storage": "degrade_object_storage+kill_pageserver+kill_primary stop_object_storage+kill_keeper+kill_agent "
    "exhaust_quota",
    "rebuild": "flush_tenant wipe_keeper drain_keeper kill_keeper+kill_primary drain_pageserver drain_agent "
    "split_tenant degrade_object_storage+wipe_keeper",
    "disks": "restore_rebooted_keeper+kill_primary slow_keeper_disk+slow_pageserver_disk+kill_primary "
    "restore_rebooted_keeper_beside_lagging_keeper reboot_cluster",
    "operations": "interrupt_api_branch reboot_keeper+swap_through_api resize_memory grow_tenant+kill_pageserver "
    "kill_pageserver+recover_at_second_site",
}
SPARE_NODE_COUNTS = {"drain_keeper": {"keeper": 4}, "drain_pageserver": {"pageserver": 3}, "drain_agent": {"agent": 4}}
# These need object storage or the controller, so a random round omits the groups that would block them.
CONFLICTS = {
    "flush_tenant": {"blob", "control"},
    "branch_tenant": {"blob", "control"},
    "stop_object_storage": {"pageserver"},
    "swap_primary": {"control"},
    "swap_through_api": {"control"},
    "resize_memory": {"control"},
    "interrupt_api_branch": {"blob"},
}


def parse_rounds(text):
    rounds = [word.split("+") for word in text.split()]
    if unknown_names := {name for names in rounds for name in names} - FAULT_TYPES.keys():
        raise ValueError(f"unknown faults {sorted(unknown_names)}; expected any of {sorted(FAULT_TYPES)}")
    return rounds


def get_node_counts(rounds):
    spare_counts = [SPARE_NODE_COUNTS.get(name, {}) for names in rounds for name in names]
    return {**DEFAULT_NODE_COUNTS, **{role: count for counts in spare_counts for role, count in counts.items()}}


def can_combine(name, other_name):
    group, other_group = FAULT_TYPES[name].group, FAULT_TYPES[other_name].group
    has_conflict = other_group in CONFLICTS.get(name, ()) or group in CONFLICTS.get(other_name, ())
    return group != other_group and EXCLUSIVE not in (group, other_group) and not has_conflict


def may_replace_primaries(names):
    names = set(names) - {"degrade_all_agents"}
    return any(FAULT_TYPES[n].group in ("compute", EXCLUSIVE) or FAULT_TYPES[n].needs_partitions for n in names)


def generate_rounds(generator, seconds, can_partition):
    names = [n for n, t in FAULT_TYPES.items() if t.is_repeatable and (can_partition or not t.needs_partitions)]
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        chosen_names = []
        for name in generator.choices(names, k=generator.randint(1, 5)):
            if all(can_combine(name, other_name) for other_name in chosen_names):
                chosen_names.append(name)
        # The compute fault comes last, so that the swap has to work under the other faults.
        yield sorted(chosen_names, key=lambda name: (name != "flush_tenant", FAULT_TYPES[name].group == "compute"))


class FaultRunner:
    def __init__(self, deployment, directory, generator, tenants):
        self.deployment, self.random, self.tenants = deployment, generator, tenants
        self.fault_writer = RecordWriter(directory / "faults.jsonl")
        self.commands = CommandRecorder(lambda *arguments: deployment.run(*arguments).stdout, directory, tenants)
        self.previous_names = []

    def get_tenant(self, name):
        return next(tenant for tenant in self.commands.get_status()["tenants"] if tenant["name"] == name)

    def wait_for_swap(self, tenant, timeout):
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline and (self.get_tenant(tenant["name"])["term"] or 0) <= tenant["term"]:
            time.sleep(0.1)

    def run_round(self, names):
        """Returns whether the cluster was repaired."""
        tenant_name, injectors, failure = self.random.choice(self.tenants), [], None
        print(f"{time.strftime('%T')} time={time.monotonic():.3f} {'+'.join(names)} tenant={tenant_name}", flush=True)
        try:
            self.inject_and_repair(names, tenant_name, injectors)
            self.deployment.wait_until_repaired()
        except (AssertionError, subprocess.TimeoutExpired, psycopg.Error) as error:
            failure = str(error)
        for injector in injectors:
            fault = injector.fault
            fault.failure = failure
            if not may_replace_primaries(self.previous_names + names):  # A swap can follow its cause by seconds.
                fault.stable_tenants = self.tenants
            fault.end = fault.end or time.monotonic()
            fault.active_start, fault.active_end = fault.active_start or fault.end, fault.active_end or fault.end
            if fault.over_quota_tenants:  # Writes resume once the backlog is uploaded.
                fault.end += 5
            self.fault_writer.append(fault)
        assert injectors, failure
        self.previous_names = names
        return failure is None

    def inject_and_repair(self, names, tenant_name, injectors):
        with contextlib.ExitStack() as repairs:
            for name in names:
                tenant = self.deployment.wait_for_primary(tenant_name, timeout=SWAP_TIMEOUT_SECONDS)
                injectors.append(injector := Injector(name, self.deployment, self.commands, self.random, tenant))
                repairs.callback(repair_fault, injector)
                FAULT_TYPES[name].inject(injector)
                injector.fault.active_start = time.monotonic()
            repair_time = time.monotonic() + max(self.random.uniform(*FAULT_TYPES[n].hold_seconds) for n in names)
            if injector.fault.fenced_tenants and not injector.fault.is_outage:
                self.wait_for_swap(tenant, SWAP_TIMEOUT_SECONDS)
                time.sleep(1)  # Clients write in the new term and send requests to the old compute.
            time.sleep(max(repair_time - time.monotonic(), 0))


def repair_fault(injector):
    injector.fault.active_end = time.monotonic()
    injector.repairs.close()
    injector.fault.end = time.monotonic()

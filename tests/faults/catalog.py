"""The faults that a schedule can name.

A fault's group is the part of the cluster that it impairs. Faults of different groups can be combined without
breaking the preconditions of P4; a fault of the group EXCLUSIVE runs alone.
"""

import contextlib
import time
from dataclasses import dataclass

import psutil
import psycopg

from faults import operations
from faults.degradation import DEGRADATIONS, degrade_node
from faults.deployment import QUOTA_TENANT
from support.keeper_power import cut_power
from support.processes import find_processes

EXCLUSIVE = "exclusive"
DIRECTIONS = ["both", "outbound", "inbound"]


@dataclass
class FaultType:
    inject: object
    group: str
    hold_seconds: tuple  # The range from which the duration is drawn.
    needs_partitions: bool
    is_repeatable: bool


FAULT_TYPES = {}


def register_fault(group, hold_seconds=(2, 5), needs_partitions=False, is_repeatable=True):
    def register(inject):
        FAULT_TYPES[inject.__name__] = FaultType(inject, group, hold_seconds, needs_partitions, is_repeatable)
        return inject

    return register


@register_fault("compute", (0, 1))
def kill_primary(injector):
    injector.kill_compute(injector.expect_swap())


@register_fault("compute", (0, 1))
def lose_visible_commits(injector):
    """Stops a primary's WAL, and kills it before a swap fences it. No reply may depend on its last commits."""
    primary = injector.expect_swap()
    with contextlib.suppress(psutil.NoSuchProcess):
        for proposer in find_processes(primary["pid"], "baton proposer"):
            injector.freeze_process(proposer.pid)
            time.sleep(0.2)
            injector.kill_compute(primary)


@register_fault("compute")
def freeze_primary(injector):
    injector.freeze_process(injector.expect_swap()["pid"])


@register_fault("compute", (0, 1))
def swap_primary(injector):
    injector.expect_swap()
    injector.commands.swap_primary(injector.tenant["name"])
    injector.add_evidence("tenant swap returned")


@register_fault("compute", (0, 1))
def kill_replicas(injector):
    for tenant in injector.deployment.get_status()["tenants"]:
        for replica in tenant["replicas"]:
            injector.kill_compute(replica)


@register_fault("compute", (3, 14))
def freeze_replicas(injector):
    injector.fault.stalls_replicas = True
    for tenant in injector.deployment.get_status()["tenants"]:
        for replica in tenant["replicas"]:
            injector.freeze_process(replica["pid"])


@register_fault("compute")
def kill_agent(injector):
    injector.kill_nodes([injector.expect_swap()["agent"]], wipe=injector.random.random() < 0.5)


@register_fault("compute")
def stop_agent(injector):
    injector.stop_nodes([injector.expect_swap()["agent"]])


@register_fault("compute")
def freeze_agent(injector):
    injector.freeze_nodes([injector.expect_swap()["agent"]])


@register_fault("compute")
def freeze_proxy_with_agent(injector):
    injector.freeze_nodes([*injector.choose_nodes("proxy"), injector.expect_swap()["agent"]])


@register_fault("compute", (0, 2))
def kill_primary_behind_frozen_proxy(injector):
    """The proxy resumes with requests and replies of a lost term. Returns the successor."""
    injector.freeze_nodes(injector.choose_nodes("proxy"))
    injector.kill_compute(injector.expect_swap())
    tenant = injector.tenant
    return injector.deployment.wait_for_primary(tenant["name"], above_term=tenant["term"])["primary"]


@register_fault("compute", (0, 1))
def kill_successor_during_resolution(injector):
    """The successor dies while a proxy determines the outcomes of its predecessor's requests."""
    successor = kill_primary_behind_frozen_proxy(injector)
    injector.repairs.close()
    injector.fault.may_disconnect = False
    time.sleep(injector.random.uniform(0, 0.005))
    injector.kill_compute(successor)


@register_fault("compute")
def kill_proxy(injector):
    injector.kill_nodes(injector.choose_nodes("proxy"), wipe=injector.random.random() < 0.5)


@register_fault("compute", (3, 14), needs_partitions=True)
def partition_agent(injector):
    injector.partition([injector.expect_swap()["agent"]], direction=injector.random.choice(DIRECTIONS))


@register_fault("compute", (3, 14), needs_partitions=True)
def partition_proxy_with_agent(injector):
    injector.partition([*injector.choose_nodes("proxy"), injector.expect_swap()["agent"]])


@register_fault("compute", (3, 14), needs_partitions=True)
def partition_agent_from_proxies(injector):
    injector.partition([injector.expect_swap()["agent"]], injector.deployment.list_node_ids("proxy"))


@register_fault("compute", (6, 10), needs_partitions=True)
def degrade_agent(injector):
    """The workload need not saturate a link with low bandwidth, and the primary then stays."""
    degradation = injector.random.choice(DEGRADATIONS)
    agent_id = (injector.tenant["primary"] if "megabits" in degradation else injector.expect_swap())["agent"]
    injector.add_targets([agent_id], is_stalled=True)
    injector.repairs.enter_context(degrade_node(injector.deployment.network, agent_id, degradation))
    injector.add_evidence(f"{agent_id} has {degradation}")


@register_fault(EXCLUSIVE, (8, 12), needs_partitions=True)
def degrade_all_agents(injector):
    degradation = injector.random.choice(["delay=20", "loss=10"])
    for agent_id in injector.deployment.list_node_ids("agent"):
        injector.add_targets([agent_id])
        injector.repairs.enter_context(degrade_node(injector.deployment.network, agent_id, degradation))
    injector.add_evidence(f"all agents have {degradation}")


@register_fault(EXCLUSIVE, (0, 1), needs_partitions=True)
def partition_successor_from_proxies(injector):
    """The proxies must request a second swap soon after the first."""
    partition_agent_from_proxies(injector)
    injector.tenant.update(injector.deployment.wait_for_primary(injector.tenant["name"], injector.tenant["term"]))
    injector.repairs.close()
    time.sleep(2)
    partition_agent_from_proxies(injector)


def replace_primaries_behind_partition(injector, role):
    """A proxy reaches no node of role. A crash or a swap must not restart the wait limit of its requests."""
    injector.partition(injector.choose_nodes("proxy"), injector.deployment.list_node_ids(role))
    time.sleep(3)
    injector.kill_compute(injector.tenant["primary"])
    for tenant in sorted(injector.commands.writers.keys() - {injector.tenant["name"]}):
        injector.commands.swap_primary(tenant)


@register_fault(EXCLUSIVE, (9, 10), needs_partitions=True)
def replace_primaries_of_unreachable_agents(injector):
    replace_primaries_behind_partition(injector, "agent")


@register_fault(EXCLUSIVE, (9, 10), needs_partitions=True)
def replace_primaries_of_proxy_without_keepers(injector):
    replace_primaries_behind_partition(injector, "keeper")


@register_fault(EXCLUSIVE, (12, 14), needs_partitions=True)
def partition_agent_from_pageservers(injector):
    """The compute keeps its keepers and proxies, so nothing has crashed, but it cannot read pages."""
    injector.partition([injector.tenant["primary"]["agent"]], injector.deployment.list_node_ids("pageserver"))
    injector.fault.has_no_pageserver = injector.fault.is_outage = True


@register_fault(EXCLUSIVE, (4, 14), needs_partitions=True)
def partition_minority(injector):
    """The old primary keeps a proxy, a keeper and a page server."""
    nodes = [injector.choose_nodes(role)[0] for role in ("proxy", "keeper", "pageserver")]
    injector.partition([injector.expect_swap()["agent"], *nodes])


@register_fault("keeper")
def kill_keeper(injector):
    injector.kill_nodes(injector.choose_nodes("keeper"))


@register_fault("keeper")
def freeze_keeper(injector):
    injector.freeze_nodes(injector.choose_nodes("keeper"))


@register_fault("keeper", (0, 2))
def wipe_keeper(injector):
    injector.kill_nodes(injector.choose_nodes("keeper"), wipe=True)


@register_fault("keeper", (0, 4))
def reboot_keeper(injector):
    injector.reboot_nodes(injector.choose_nodes("keeper"))


@register_fault("keeper", (8, 10))
def slow_keeper_disk(injector):
    injector.slow_disk(*injector.choose_nodes("keeper"))


def restore_node(injector, role, is_reboot=False):
    (node_id,) = injector.choose_nodes(role)
    copy_directory = injector.copy_disk(node_id)
    time.sleep(2)
    (injector.reboot_nodes if is_reboot else injector.kill_nodes)([node_id])
    injector.restore_disk(node_id, copy_directory)


@register_fault("keeper", (0, 2))
def restore_keeper(injector):
    restore_node(injector, "keeper")


@register_fault("keeper", (0, 2))
def restore_rebooted_keeper(injector):
    restore_node(injector, "keeper", is_reboot=True)


@register_fault("keeper", (0, 2))
def corrupt_keeper(injector):
    injector.kill_nodes(node_ids := injector.choose_nodes("keeper"))
    injector.corrupt_disk(*node_ids)


@register_fault("keeper", needs_partitions=True)
def partition_keeper(injector):
    injector.partition(injector.choose_nodes("keeper"), direction=injector.random.choice(DIRECTIONS))


@register_fault(EXCLUSIVE, (13, 14))
def lose_quorum(injector):
    injector.fault.is_outage = injector.fault.has_no_quorum = True
    for node_id in injector.random.sample(nodes := injector.deployment.list_node_ids("keeper"), len(nodes) - 1):
        injector.random.choice([injector.kill_nodes, injector.freeze_nodes])([node_id])


@register_fault(EXCLUSIVE, (5, 6))
def restore_keeper_beside_lagging_keeper(injector, is_reboot=False):
    """Only the keeper that is down has the latest commits. The other two must not form a quorum without them."""
    restored, lagging, current = injector.choose_nodes("keeper", 3)
    injector.fault.is_outage = True
    deployment = injector.deployment
    deployment.kill_node(lagging)
    copy_directory = injector.copy_disk(restored)
    time.sleep(3)
    injector.kill_nodes([current])
    restarted_nodes = [restored, *deployment.list_node_ids("agent", "pageserver")]
    deployment.kill_nodes(restarted_nodes[1:], wipe=True)
    if is_reboot:
        cut_power([{"pid": deployment.processes[restored].pid}])
    deployment.kill_node(restored)
    injector.restore_disk(restored, copy_directory)
    for node_id in [lagging, *restarted_nodes]:
        deployment.start_node(node_id)


@register_fault(EXCLUSIVE, (5, 6))
def restore_rebooted_keeper_beside_lagging_keeper(injector):
    restore_keeper_beside_lagging_keeper(injector, is_reboot=True)


@register_fault("pageserver", (8, 10))
def slow_pageserver_disk(injector):
    injector.slow_disk(*injector.choose_nodes("pageserver"))


@register_fault("pageserver")
def kill_pageserver(injector):
    injector.kill_nodes(injector.choose_nodes("pageserver"), wipe=injector.random.random() < 0.5)


@register_fault("pageserver", (10, 14))
def stop_pageserver(injector):
    injector.stop_nodes(injector.choose_nodes("pageserver"))


@register_fault("pageserver", (2, 12))
def freeze_pageserver(injector):
    injector.freeze_nodes(injector.choose_nodes("pageserver"))


@register_fault("pageserver", (0, 2))
def restore_pageserver(injector):
    restore_node(injector, "pageserver")


@register_fault(EXCLUSIVE, (0, 1))
def corrupt_pageservers(injector):
    """A corrupt local file must be a cache miss."""
    injector.fault.is_outage = injector.fault.has_no_pageserver = True
    injector.kill_nodes(node_ids := injector.deployment.list_node_ids("pageserver"))
    for node_id in node_ids:
        injector.corrupt_disk(node_id)


@register_fault("pageserver", needs_partitions=True)
def partition_pageserver(injector):
    injector.partition(injector.choose_nodes("pageserver"), direction=injector.random.choice(DIRECTIONS))


@register_fault("pageserver", (0, 1))
def flush_tenant(injector):
    """Lets the keepers trim, so that later faults make nodes read from object storage."""
    injector.deployment.run("tenant", "flush", injector.tenant["name"], timeout=60)
    injector.add_evidence("tenant flush returned")


@register_fault("branch", (0, 1))
def branch_tenant(injector):
    injector.commands.read_branch(injector.tenant["name"], is_at_lsn=injector.random.random() < 0.5)
    injector.add_evidence("the branch was read")


@register_fault("control", (0, 1))
def interrupt_api_branch(injector):
    operations.interrupt_api_branch(injector)


@register_fault("compute", (0, 1))
def swap_through_api(injector):
    operations.swap_through_api(injector)


@register_fault("compute", (2, 5))
def resize_memory(injector):
    operations.resize_memory(injector)


@register_fault("growth", (0, 1), is_repeatable=False)
def grow_tenant(injector):
    operations.grow_until_split(injector)


@register_fault("backup", (0, 1))
def recover_at_second_site(injector):
    operations.recover_at_second_site(injector)


@register_fault("control", (4, 8))
def kill_control_plane(injector):
    injector.kill_nodes(injector.deployment.list_node_ids("controller", "etcd"))


@register_fault("control", (4, 8))
def freeze_control_plane(injector):
    injector.freeze_nodes(injector.deployment.list_node_ids("controller", "etcd"))


@register_fault("blob", (4, 8))
def degrade_object_storage(injector):
    injector.set_blob_fault("--latency-ms=100", "--error-rate=0.2", "--lost-response-rate=0.1", "--late-write-ms=500")


@register_fault("blob", (8, 14))
def stop_object_storage(injector):
    injector.set_blob_fault("--outage")


@register_fault(EXCLUSIVE, (11, 12))
def exhaust_quota(injector):
    injector.fault.over_quota_tenants.append(QUOTA_TENANT)
    injector.set_blob_fault("--outage")
    injector.fault.evidence = None
    with injector.deployment.connect(QUOTA_TENANT) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS ballast (payload text)")
        try:
            for _ in range(200):
                connection.execute("INSERT INTO ballast SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
        except psycopg.errors.DiskFull as error:
            injector.add_evidence(f"53100: {error.diag.message_primary}")


@register_fault(EXCLUSIVE, (0, 2))
def kill_cluster(injector):
    injector.fault.is_outage = True
    injector.kill_nodes(list(injector.deployment.processes))


@register_fault(EXCLUSIVE, (0, 2))
def reboot_cluster(injector):
    injector.fault.is_outage = True
    injector.reboot_nodes(list(injector.deployment.processes))


@register_fault(EXCLUSIVE, (0, 1))
def wipe_all_but_keeper_majority(injector):
    """The greatest loss that P1 covers."""
    injector.fault.is_outage = True
    node_ids = injector.choose_nodes("keeper") + injector.deployment.list_node_ids("agent", "pageserver", "proxy")
    injector.kill_nodes(node_ids, wipe=True)


@register_fault(EXCLUSIVE, (0, 0), needs_partitions=True)
def flap_partitions(injector):
    """Cuts random one-way links for less than an election or slightly longer, 15 times."""
    injector.fault.is_outage = injector.fault.has_no_pageserver = injector.fault.stalls_replicas = True
    node_ids = injector.deployment.list_node_ids("keeper", "agent", "proxy", "pageserver")
    for _ in range(15):
        for node_id in node_ids:
            injector.partition([node_id], injector.random.sample(node_ids, injector.random.randint(1, 5)), "outbound")
        time.sleep(injector.random.uniform(0.05, 2))
        injector.repairs.close()


@register_fault(EXCLUSIVE, (0, 0))
def restart_nodes_rapidly(injector):
    """Kills or freezes nodes faster than they recover, so that faults hit elections and catch-up. Disks stay intact."""
    injector.fault.is_outage = injector.fault.has_no_pageserver = True
    node_ids = injector.deployment.list_node_ids("keeper", "agent", "pageserver")
    for _ in range(25):
        for node_id in injector.random.sample(node_ids, injector.random.randint(1, 3)):
            injector.random.choice([injector.kill_nodes, injector.kill_nodes, injector.freeze_nodes])([node_id])
        time.sleep(injector.random.expovariate(3))
        injector.repairs.close()
        time.sleep(injector.random.expovariate(4))


@register_fault(EXCLUSIVE, (0, 1), is_repeatable=False)
def split_tenant(injector):
    injector.deployment.run("tenant", "split", injector.tenant["name"], timeout=120)
    injector.add_evidence("tenant split returned")


@register_fault(EXCLUSIVE, (0, 0), is_repeatable=False)
def roll_back_cluster(injector):
    """Restores every disk from an older copy. No system survives that, so it tests that the checker reports losses."""
    injector.fault.is_outage = True
    deployment = injector.deployment
    node_ids = list(deployment.processes)
    injector.kill_nodes(node_ids)
    copy_directories = {i: injector.copy_disk(i) for i in deployment.list_node_ids("etcd", "keeper", "blob")}
    injector.repairs.close()
    deployment.wait_until_repaired()
    time.sleep(3)
    injector.kill_nodes([node_id for node_id in node_ids if node_id not in copy_directories], wipe=True)
    # A killed keeper leaves its position in shared memory, and would notice the rollback.
    injector.stop_nodes(deployment.list_node_ids("keeper"))
    injector.kill_nodes(deployment.list_node_ids("etcd", "blob"))
    for node_id, copy_directory in copy_directories.items():
        injector.restore_disk(node_id, copy_directory)


def drain_node(injector, node_id):
    """Drains a node, then destroys it."""
    injector.add_targets([node_id])
    injector.deployment.run("node", "drain", node_id, timeout=120)
    injector.deployment.kill_node(node_id, wipe=True)
    for tenant in injector.deployment.get_status()["tenants"]:
        assert node_id not in tenant["keepers"] + tenant["pageservers"], f"{node_id} still serves {tenant}"
    del injector.deployment.hosts[node_id]
    injector.add_evidence(f"no tenant uses {node_id}")


@register_fault(EXCLUSIVE, (0, 1), is_repeatable=False)
def drain_keeper(injector):
    drain_node(injector, *injector.choose_nodes("keeper"))


@register_fault(EXCLUSIVE, (0, 1), is_repeatable=False)
def drain_pageserver(injector):
    drain_node(injector, *injector.choose_nodes("pageserver"))


@register_fault(EXCLUSIVE, (0, 1), is_repeatable=False)
def drain_agent(injector):
    drain_node(injector, injector.expect_swap()["agent"])

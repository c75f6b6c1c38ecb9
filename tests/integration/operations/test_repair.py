"""The controller replaces dead nodes, drains nodes and balances load, under writes."""

import collections
import json

import pytest

from support.control_plane import ControllerCrasher
from support.load import WriteLoad
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until

SHORT_TIMEOUTS = {"controller.failover_timeout": "500ms", "controller.dead_timeout": "1s"}
LOGGED_MEGABYTE = "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1 << 20))"


def wait_until_replaced(cluster, key, node_id, name="main"):
    """Returns the tenant's nodes under key once they no longer include node_id."""
    wait_until(lambda: node_id not in cluster.get_tenant(name)[key], f"the replacement of {node_id}")
    return cluster.get_tenant(name)[key]


def wait_for_log_line(cluster, node_id, text):
    wait_until(lambda: text in cluster.read_log(node_id), f"{text!r} in the log of {node_id}")


def test_all_keepers_are_replaced_in_sequence_without_write_outage(new_cluster):
    new_cluster.start("--keepers=6", node_options={**SHORT_TIMEOUTS, "controller.balance": "false"})
    new_cluster.run("tenant", "set", "main", "--replicas=1")
    replica = new_cluster.connect(replica=True)
    tenant = new_cluster.wait_for_primary()

    with WriteLoad(new_cluster.get_url()) as load:
        for keeper_id in tenant["keepers"]:
            new_cluster.kill_node(keeper_id, wipe=True)
            assert len(wait_until_replaced(new_cluster, "keepers", keeper_id)) == 3
            load.wait_for_progress()

    assert not load.errors
    assert new_cluster.get_tenant()["term"] == tenant["term"]
    with replica:
        expected = (len(load.acknowledged),)
        wait_until(lambda: replica.execute("SELECT count(*) FROM write_load").fetchone() == expected, "the replica")
    for node in new_cluster.list_nodes("pageserver"):
        new_cluster.kill_node(node["id"], wipe=True)
        new_cluster.start_node(node["id"])
    new_cluster.kill_primary()
    load.check_durability()


def test_keeper_replacement_resumes_after_crash_at_each_step(new_cluster):
    crasher = ControllerCrasher(new_cluster)
    new_cluster.start("--keepers=4", node_options={**SHORT_TIMEOUTS, **crasher.node_options})
    dead_id, other_id, _ = new_cluster.get_tenant()["keepers"]

    with WriteLoad(new_cluster.get_url()) as load:
        crasher.arm()
        new_cluster.kill_node(dead_id)
        for step in ("learner", "joint", "final", "completed"):
            assert crasher.has_crashed.wait(30), f"no write for the step {step}"
            # Every intermediate configuration commits and elects without a controller.
            load.wait_for_progress()
            new_cluster.swap()
            load.wait_for_progress()
            crasher.restart_controller(write_count=0 if step == "completed" else 1)

        assert dead_id not in new_cluster.get_tenant()["keepers"]
        new_cluster.start_node(dead_id)
        new_cluster.kill_node(other_id)
        load.wait_for_progress()
    load.check_durability()


def test_keeper_change_is_undone_when_learner_dies(new_cluster):
    new_cluster.start("--keepers=5", node_options=SHORT_TIMEOUTS)
    old_ids = new_cluster.get_tenant()["keepers"]
    # The backlog exceeds the spare keepers' quotas, so no learner finishes during the outage.
    spare_ids = {keeper["id"] for keeper in new_cluster.list_nodes("keeper")} - set(old_ids)
    for keeper_id in spare_ids:
        new_cluster.stop_node(keeper_id)
    new_cluster.start(node_options={f"{keeper_id}.disk_quota": "128MB" for keeper_id in spare_ids})
    new_cluster.run("blob", "fault", "--outage")
    new_cluster.query(f"{LOGGED_MEGABYTE} FROM generate_series(1, 140)")

    with WriteLoad(new_cluster.get_url()) as load:
        new_cluster.kill_node(old_ids[0])
        wait_for_log_line(new_cluster, "controller-1", "keepers of tenant main change")
        planned_ids = new_cluster.read_log("controller-1").split(" to ")[-1].split(", because")[0].split(", ")
        (learner_id,) = set(planned_ids) - set(old_ids)
        new_cluster.kill_node(learner_id)
        new_cluster.run("blob", "fault", "--clear")

        assert learner_id not in wait_until_replaced(new_cluster, "keepers", old_ids[0])
        assert "returns to its old keepers" in new_cluster.read_log("controller-1")
    assert not load.errors
    load.check_durability()


def test_keeper_of_tenant_without_compute_is_replaced(new_cluster):
    new_cluster.start(node_options=SHORT_TIMEOUTS)
    new_cluster.create_tenant("unused", "--no-start")
    new_cluster.create_tenant("suspended", "--suspend-after=1s")
    new_cluster.query("CREATE TABLE parcel AS SELECT 7 AS id", name="suspended")
    wait_until(lambda: new_cluster.get_tenant("suspended")["primary"] is None, "the suspension")
    new_cluster.start("--keepers=4")

    new_cluster.kill_node("keeper-1")

    for name in ("unused", "suspended"):
        wait_until_replaced(new_cluster, "keepers", "keeper-1", name)
        assert new_cluster.get_tenant(name)["primary"] is None
    new_cluster.kill_node("keeper-2")
    assert new_cluster.query("SELECT id FROM parcel", name="suspended") == [(7,)]
    new_cluster.query("CREATE TABLE parcel ()", name="unused")


def test_frozen_page_server_owner_is_replaced(new_cluster):
    new_cluster.start("--pageservers=3", node_options={"controller.dead_timeout": "5s"})
    owner_id, follower_id = new_cluster.get_tenant()["pageservers"]

    with WriteLoad(new_cluster.get_url()) as load:
        processes = freeze_tree(new_cluster.get_node(owner_id)["pid"])
        new_cluster.run("tenant", "flush", "main")
        assert new_cluster.get_tenant()["pageservers"][0] == follower_id
        assert len(wait_until_replaced(new_cluster, "pageservers", owner_id)) == 2
        resume_processes(processes)
        load.wait_for_progress()
        new_cluster.run("tenant", "flush", "main")

    assert not load.errors
    new_cluster.kill_node(follower_id)
    new_cluster.swap()
    load.check_durability()


def test_replica_and_candidates_move_off_dead_agents(new_cluster):
    new_cluster.start("--agents=4", node_options=SHORT_TIMEOUTS)
    new_cluster.run("tenant", "set", "main", "--replicas=1")
    new_cluster.query("CREATE TABLE parcel AS SELECT 7 AS id")
    surviving_ids = [f"agent-{index}" for index in range(1, 5)]

    def find_replica_agent():
        return next((replica["agent"] for replica in new_cluster.get_tenant()["replicas"]), None)

    # Each round kills the agent of the replica or the primary, until a single agent runs both.
    for round_index in range(3):
        agent_id = (
            new_cluster.wait_for_primary()["primary"]["agent"]
            if round_index
            else wait_until(find_replica_agent, "a replica")
        )
        new_cluster.kill_node(agent_id)
        surviving_ids.remove(agent_id)
        wait_until(lambda: find_replica_agent() in surviving_ids, "a new replica")
        wait_until(lambda: new_cluster.wait_for_primary()["primary"]["agent"] in surviving_ids, "a new primary")
        assert new_cluster.query("SELECT id FROM parcel", replica=True) == [(7,)]


@pytest.mark.parametrize("role", ["keeper", "pageserver", "agent"])
def test_drained_node_can_be_removed(new_cluster, role):
    new_cluster.start("--keepers=4")
    tenant = new_cluster.wait_for_primary()
    node_id = tenant["primary"]["agent"] if role == "agent" else tenant[f"{role}s"][0]

    with WriteLoad(new_cluster.get_url()) as load:
        new_cluster.run("node", "drain", node_id)
        new_cluster.create_tenant("depot")
        for drained in new_cluster.get_status()["tenants"]:
            assert node_id not in [*drained["keepers"], *drained["pageservers"], drained["primary"]["agent"]]
        assert new_cluster.run("node", "drain", node_id, "--unregister", check=False).returncode == 1
        new_cluster.kill_node(node_id, wipe=True)
        new_cluster.run("node", "drain", node_id, "--unregister")
        load.wait_for_progress()

    assert role == "agent" or not load.errors
    load.check_durability()


def test_drain_without_spare_keeper_is_refused(cluster):
    result = cluster.run("node", "drain", "keeper-1", check=False)

    assert result.returncode == 1 and "add one first" in result.stderr
    cluster.create_tenant("depot")
    assert "keeper-1" in cluster.get_tenant("depot")["keepers"]


def test_added_nodes_take_load_without_swap(new_cluster):
    new_cluster.start("--agents=3", node_options={"controller.balance_delay": "0"})
    for index in range(7):
        new_cluster.create_tenant(f"depot-{index}", "--no-start")
    term = new_cluster.wait_for_primary()["term"]

    def is_balanced():
        tenants = new_cluster.get_status()["tenants"]
        counts = collections.Counter(node for tenant in tenants for node in tenant["keepers"] + tenant["pageservers"])
        return len(counts) == 10 and max(counts.values()) <= 5

    with WriteLoad(new_cluster.get_url()) as load:
        new_cluster.start("--keepers=6", "--pageservers=4", "--agents=6")
        wait_until(is_balanced, "an even load")
        wait_for_log_line(new_cluster, "controller-1", "candidate agents of tenant depot")
        load.wait_for_progress()

    assert not load.errors
    assert new_cluster.get_tenant()["term"] == term
    for index in range(7):
        assert new_cluster.query("SELECT 1", name=f"depot-{index}") == [(1,)]


def test_small_tenants_leave_the_page_servers_of_a_large_one(new_cluster):
    options = {"controller.balance_delay": "0", "controller.load_window": "3s", "pageserver.cache_size": "1GB"}
    new_cluster.start("--pageservers=6", node_options=options)
    for index in range(8):
        new_cluster.create_tenant(f"depot-{index}", "--no-start")

    def count_shared_page_servers():
        tenants = {tenant["name"]: set(tenant["pageservers"]) for tenant in new_cluster.get_status()["tenants"]}
        large_page_servers = tenants.pop("main")
        return sum(len(page_servers & large_page_servers) for page_servers in tenants.values())

    def get_stored_size_bytes():
        tenants = json.loads(new_cluster.run("tenant", "list", "--json").stdout)
        return next(tenant["size_bytes"] for tenant in tenants if tenant["name"] == "main")

    assert count_shared_page_servers() > 0
    new_cluster.query("CREATE TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 50000)")
    wait_until(lambda: get_stored_size_bytes() > 50_000_000, "the size to be stored")
    wait_until(lambda: count_shared_page_servers() == 0, "the small tenants to move")


def test_busy_primary_leaves_a_shared_agent_if_enabled(new_cluster):
    options = {"controller.balance_delay": "0", "controller.load_window": "3s", "controller.balance_primaries": "true"}
    new_cluster.start("--agents=1", node_options=options)
    new_cluster.create_tenant("depot")

    def get_primary_agents():
        return {(tenant["primary"] or {}).get("agent") for tenant in new_cluster.get_status()["tenants"]} - {None}

    with WriteLoad(new_cluster.get_url()) as main_load, WriteLoad(new_cluster.get_url("depot")) as depot_load:
        new_cluster.start("--agents=5")
        wait_until(lambda: len(get_primary_agents()) == 2, "the primaries to run on different agents")
        main_load.wait_for_progress()
        depot_load.wait_for_progress()


def test_second_controller_takes_over_from_frozen_leader(new_cluster):
    new_cluster.start("--keepers=4", "--controllers=2", node_options=SHORT_TIMEOUTS)

    def list_leaders():
        logs = {node_id: new_cluster.read_log(node_id) for node_id in ("controller-1", "controller-2")}
        return [
            node_id
            for node_id, log in logs.items()
            if log.count("became the leader") > log.count("no longer the leader")
        ]

    (leader_id,) = wait_until(lambda: len(leaders := list_leaders()) == 1 and leaders, "one leader")
    keeper_id = new_cluster.get_tenant()["keepers"][0]
    processes = freeze_tree(new_cluster.get_node(leader_id)["pid"])
    new_cluster.kill_node(keeper_id)

    wait_until_replaced(new_cluster, "keepers", keeper_id)
    new_cluster.create_tenant("depot")
    resume_processes(processes)
    wait_until(lambda: leader_id not in list_leaders(), "the old leader to step down")


def test_last_live_agent_or_page_server_is_not_drained(cluster):
    for role in ("agent", "pageserver"):
        cluster.kill_node(f"{role}-2")
        wait_for_log_line(cluster, "controller-1", f"{role}-2 is unreachable")
        assert "0 would remain" in cluster.run("node", "drain", f"{role}-1", check=False, timeout=20).stderr


def test_command_sees_a_node_that_has_just_restarted(new_cluster):
    new_cluster.start("--proxies=2")

    def count_failed_probes():
        return new_cluster.read_log("controller-1").count("proxy-2 is unreachable")

    for _ in range(5):
        new_cluster.run("node", "drain", "proxy-1")
        new_cluster.run("node", "drain", "proxy-1", "--cancel")
        previous_count = count_failed_probes()
        new_cluster.kill_node("proxy-2")
        wait_until(lambda: count_failed_probes() > previous_count, "the controller's probe")
        new_cluster.start_node("proxy-2")


def test_keeper_majority_in_one_zone_is_degraded_until_it_is_repaired(new_cluster):
    new_cluster.start("--keepers=6", node_options={**SHORT_TIMEOUTS, "controller.balance": "false"})
    new_cluster.query("CREATE TABLE parcel AS SELECT 1 AS id")
    lost_ids = ["keeper-3", "keeper-6"]
    for keeper_id in lost_ids:
        new_cluster.kill_node(keeper_id)
    wait_until(lambda: set(lost_ids).isdisjoint(new_cluster.get_tenant()["keepers"]), "the replacement")
    assert any("the loss of zone" in problem for problem in new_cluster.get_tenant()["problems"])

    for keeper_id in lost_ids:
        new_cluster.start_node(keeper_id)
    wait_until(lambda: new_cluster.get_tenant()["health"] == "ok", "keepers in three zones")
    for keeper_id in ("keeper-2", "keeper-5"):
        new_cluster.kill_node(keeper_id)

    assert new_cluster.query("UPDATE parcel SET id = id + 1 RETURNING id") == [(2,)]

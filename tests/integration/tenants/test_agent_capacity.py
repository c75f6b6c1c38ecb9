"""An agent that is too small for a tenant, or full, blocks no tenant that another agent can run."""

import contextlib
import re

import psycopg
import pytest

from support.rpc import call_node
from support.waiting import wait_until


def list_candidates(cluster, name):
    records = call_node(cluster, "controller-1", "GetCatalogRequest", "", "CatalogSnapshot").split("tenants {")
    [record] = [record for record in records if f'  name: "{name}"' in record]
    return re.findall(r' agents: "(.*)"', record)


# The shared memory of these tenants has 1100 MB, of which shared_buffers has 1024 MB.
@pytest.mark.parametrize("compute_memory", ["512MB", "1040MB"])
def test_small_agent_blocks_no_command_and_is_the_last_candidate(new_cluster, compute_memory):
    cluster = new_cluster
    cluster.start("--agents=2", node_options={"controller.balance": "false"})
    for name in ("shop", "depot"):
        cluster.create_tenant(name, "--memory=2GB", "--no-start")
    cluster.run("tenant", "delete", "shop")
    cluster.run("up", "--agents=3", f"--node-option=agent-3.compute_memory={compute_memory}")

    cluster.run("tenant", "undelete", "shop")
    cluster.run("tenant", "branch", "depot", "copy", "--no-start")
    cluster.create_tenant("new", "--memory=2GB", "--no-start")

    for name in ("shop", "copy", "new"):
        wait_until(lambda: list_candidates(cluster, name)[2:] == ["agent-3"], f"the third candidate of {name}")


def test_settings_must_fit_the_candidates_that_fitted_before(cluster):
    cluster.create_tenant("depot", "--memory=2GB", "--no-start")
    cluster.create_tenant("shop", "--memory=512MB", "--no-start")
    cluster.stop_node("agent-2")
    with (cluster.directory / "nodes/agent-2.toml").open("a") as settings:
        settings.write('compute_memory = "512MB"\n')
    cluster.start_node("agent-2")

    def is_growth_refused():
        cluster.run("tenant", "set", "shop", "--memory=512MB")
        return "agent-2 has 512 MiB" in cluster.run("tenant", "set", "shop", "--memory=3GB", check=False).stderr

    wait_until(is_growth_refused, "the new capacity in the catalog")
    cluster.run("tenant", "set", "depot", "--storage-quota=10GB")
    cluster.run("tenant", "set", "depot", "--memory=3GB")
    assert (
        "MiB for computes"
        in cluster.run("tenant", "set", "depot", "shared_buffers=4TB", "--memory=0", check=False).stderr
    )


@pytest.mark.parametrize("limit", ["max_computes", "compute_ports"])
def test_replica_leaves_a_full_agent(new_cluster, limit):
    def query_replica():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.query("SELECT 1", name="shop", replica=True)

    cluster = new_cluster
    value = 2 if limit == "max_computes" else f"{cluster.base_port + 900}-{cluster.base_port + 901}"
    cluster.start(
        node_options={f"agent-2.{limit}": value, "controller.balance": "false", "controller.load_window": "15s"}
    )
    cluster.create_tenant("neighbor", settings={"shared_buffers": "16MB"})
    for name in ("main", "neighbor"):
        if cluster.wait_for_primary(name)["primary"]["agent"] != "agent-2":
            cluster.run("tenant", "swap", name, "--agent=agent-2")
    # One of the replicas is assigned to agent-2, unless the controller knows already that it is full.
    cluster.create_tenant("shop", "--replicas=2", "--no-start", settings={"shared_buffers": "16MB"})
    wait_until(query_replica, "a replica")

    wait_until(lambda: len(cluster.get_tenant("shop")["replicas"]) == 2, "both replicas", interval=0.5)
    assert {replica["agent"] for replica in cluster.get_tenant("shop")["replicas"]} == {"agent-1"}

"""Agents check the machine requirements of a suspended tenant, also after their restart."""

from pathlib import Path

import pytest

from support.machines import Machine, can_create_mount_namespace
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(not can_create_mount_namespace(), reason="a mount namespace needs root")
AGENT_IDS = ["agent-1", "agent-2"]


@pytest.mark.parametrize("wiped_ids", [[], ["agent-2"]], ids=["own_copy", "copy_of_peer"])
def test_suspended_tenant_is_unavailable_once_no_agent_has_its_locale(suite_cluster, suite_directory, wiped_ids):
    cluster = suite_cluster
    suite_directory.chmod(0o755)
    Machine(cluster, AGENT_IDS, suite_directory / "old").install_locale("street.utf8", Path("/usr/lib/locale/C.utf8"))
    cluster.query(
        "CREATE COLLATION street (locale = 'street.utf8'); CREATE TABLE item (name text COLLATE street UNIQUE)"
    )
    paths = [cluster.directory / "data" / node_id / "requirements" for node_id in AGENT_IDS]
    wait_until(lambda: all(path.exists() and b"street.utf8" in path.read_bytes() for path in paths), "the copies")
    cluster.run("tenant", "set", "main", "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant()["state"] == "suspended", "the suspension")

    for node_id in AGENT_IDS:
        cluster.kill_node(node_id, wipe=node_id in wiped_ids)
    for node_id in AGENT_IDS:
        Machine(cluster, [node_id], suite_directory / "new")
        problem = f"{node_id} cannot run the tenant: LC_"
        wait_until(lambda: problem in str(cluster.get_tenant()["problems"]), problem)
    wait_until(lambda: "meets the tenant's requirements" in str(cluster.get_tenant()["problems"][:1]), "the verdict")

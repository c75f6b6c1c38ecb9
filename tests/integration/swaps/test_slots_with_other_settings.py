"""Only a setting that the operator has requested drops or invalidates replication slots."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

from support.computes import crash_primary, limit_compute_stacks
from support.control_plane import disconnect_from_etcd
from support.holding_relay import HoldingRelay
from support.pgbench_tables import execute_on
from support.waiting import wait_until

READ_SLOT = "SELECT data FROM pg_logical_slot_peek_changes('feed', NULL, NULL) WHERE data LIKE 'table%'"
EXPECTED_CHANGES = [("table public.parcel: INSERT: id[integer]:1",)]


def create_slot_with_change(url):
    execute_on(url, "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    execute_on(url, "CREATE TABLE parcel AS SELECT 1 AS id")


def test_fallback_settings_keep_the_slots(cluster):
    cluster.run("tenant", "set", "main", "max_stack_depth=6MB", "wal_level=logical")
    url = cluster.get_url(admin=True)
    create_slot_with_change(url)
    limit_compute_stacks(cluster)
    crash_primary(cluster)

    assert "it uses the" in cluster.run("tenant", "events", "main").stdout
    assert execute_on(url, READ_SLOT) == EXPECTED_CHANGES


@contextlib.contextmanager
def relay_etcd_for_second_agent(cluster):
    """Yields the relay once agent-2 has served the tenant, and agent-1 has its primary."""
    etcd_address = cluster.get_node("etcd-1")["address"]
    host, port = etcd_address.rsplit(":", 1)
    with HoldingRelay(f"host={host} port={port}") as relay:
        cluster.stop_node("agent-2")
        path = cluster.directory / "nodes/agent-2.toml"
        path.write_text(re.sub(f"(?m)^(etcd = .*){etcd_address}", rf"\g<1>{relay.address}", path.read_text()))
        cluster.start_node("agent-2")
        for agent_id in ("agent-2", "agent-1"):
            cluster.run("tenant", "swap", "main", "--agent", agent_id)
        yield relay


@contextlib.contextmanager
def set_without_second_agent(cluster, setting):
    """Also sets work_mem, which shows who has the change. In the block, no keeper or controller can inform agent-2."""
    keeper_ids = [node["id"] for node in cluster.list_nodes("keeper")]
    old_catalog = (cluster.directory / "data/agent-2/catalog.cache").read_bytes()
    cluster.kill_node("agent-2")
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run, "tenant", "set", "main", setting, "work_mem=7MB", check=False)
        name, value = setting.split("=")
        query = f"SELECT current_setting('{name}'), current_setting('work_mem')"
        wait_until(lambda: cluster.query(query) == [(value, "7MB")], "the primary to apply the settings")
        cluster.kill_node("controller-1")
    with disconnect_from_etcd(cluster, ["keeper"]) as reconnect_keepers:
        for keeper_id in keeper_ids:
            cluster.kill_node(keeper_id)
            (cluster.directory / "data" / keeper_id / "catalog.cache").write_bytes(old_catalog)
        for node_id in [*keeper_ids, "agent-2"]:
            cluster.start_node(node_id)
        yield
        reconnect_keepers()
    cluster.start_node("controller-1")


def fail_over_to_second_agent(cluster):
    term = cluster.get_tenant()["term"]
    cluster.kill_node("agent-1")
    wait_until(lambda: cluster.query("SELECT baton.get_term()")[0][0] > term, "a primary on agent-2")


def test_agent_with_an_outdated_catalog_applies_no_wal_limit_until_etcd_answers(cluster):
    url = cluster.get_url(admin=True)
    cluster.run("tenant", "set", "main", "wal_level=logical", "max_slot_wal_keep_size=0")

    def get_slot_status_after_checkpoint():
        for _ in range(2):
            execute_on(url, "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 9000000))")
        execute_on(url, "CHECKPOINT")
        return execute_on(url, "SELECT wal_status FROM pg_replication_slots")[0][0]

    with relay_etcd_for_second_agent(cluster) as relay:
        with relay.hold_all_bytes(), set_without_second_agent(cluster, "max_slot_wal_keep_size=1GB"):
            create_slot_with_change(url)
            fail_over_to_second_agent(cluster)
            assert cluster.query("SHOW work_mem") != [("7MB",)]
            assert get_slot_status_after_checkpoint() != "lost"
            assert execute_on(url, READ_SLOT) == EXPECTED_CHANGES

        cluster.start_node("agent-1")
        cluster.run("tenant", "set", "main", "max_slot_wal_keep_size=1MB")
        wait_until(lambda: get_slot_status_after_checkpoint() == "lost", "the limit to apply")


def test_agent_with_an_outdated_catalog_keeps_the_slots_until_etcd_answers(cluster):
    url = cluster.get_url(admin=True)
    with relay_etcd_for_second_agent(cluster) as relay:
        with relay.hold_all_bytes(), set_without_second_agent(cluster, "wal_level=logical"):
            create_slot_with_change(url)
            fail_over_to_second_agent(cluster)
            assert cluster.query("SHOW work_mem") != [("7MB",)]
            assert execute_on(url, READ_SLOT) == EXPECTED_CHANGES

        cluster.start_node("agent-1")
        cluster.run("tenant", "set", "main", "work_mem=5MB")
        assert execute_on(url, READ_SLOT) == EXPECTED_CHANGES
        cluster.run("tenant", "set", "main", "wal_level=replica")
        assert execute_on(url, "SELECT current_setting('wal_level'), count(*) FROM pg_replication_slots") == [
            ("replica", 0)
        ]


def test_confirmed_setting_stays_on_a_candidate_without_etcd(cluster):
    with relay_etcd_for_second_agent(cluster) as relay, relay.hold_all_bytes():
        cluster.run("tenant", "set", "main", "work_mem=9MB")
        fail_over_to_second_agent(cluster)
        assert cluster.query("SHOW work_mem") == [("9MB",)]

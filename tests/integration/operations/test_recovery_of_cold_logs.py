"""`tenant recover` with one rebooted keeper, whose log stays cold because a page server is down."""

import re
import shutil

from support.keeper_power import cut_power
from support.restored_machines import start_nodes
from support.waiting import wait_until

ERASED_IDS = ["keeper-1", "keeper-2", "pageserver-1", "pageserver-2", "agent-1", "agent-2"]
OPTIONS = {"keeper.upload_age": "1h", "pageserver.seal_interval": "1h"}


def leave_only_third_keeper(cluster):
    cut_power([cluster.get_node("keeper-3")], [cluster.get_node(node_id)["pid"] for node_id in ERASED_IDS])
    for node_id in ERASED_IDS:
        shutil.rmtree(cluster.directory / "data" / node_id)


def start_all_but_one_pageserver(cluster):
    started_ids = ["keeper-3", *(node_id for node_id in ERASED_IDS if node_id != "pageserver-2")]
    start_nodes(cluster, started_ids)
    for node_id in started_ids:
        wait_until(lambda: cluster.get_node(node_id)["state"] != "down", f"the start of {node_id}")
    wait_until(lambda: cluster.get_node("keeper-3")["waits"], "the wait of keeper-3")


def find_kept_lsn(result):
    return re.search(r"Kept: all WAL up to (\S+)\.", result.stdout)[1]


def test_first_attempt_succeeds(new_cluster):
    cluster, names = new_cluster, [f"depot{index}" for index in range(4)]
    cluster.start(node_options=OPTIONS)
    for name in names:
        cluster.create_tenant(name, settings={"shared_buffers": "16MB"})
        cluster.run("tenant", "flush", name)
        cluster.query("CREATE TABLE item AS SELECT 1 AS id", name=name)
        cluster.swap(name)  # The keepers store the commit position before a new primary starts.
    leave_only_third_keeper(cluster)
    start_all_but_one_pageserver(cluster)
    for name in names:
        cluster.run("tenant", "recover", name, "--accept-data-loss")
        assert cluster.query("TABLE item", name=name) == [(1,)]


def test_preview_promises_no_wal_beyond_damage_that_the_keeper_has_not_found(new_cluster):
    cluster = new_cluster
    cluster.start(node_options=OPTIONS)
    cluster.query("CREATE TABLE item (payload text STORAGE PLAIN)")
    cluster.run("tenant", "flush", "main")
    # The header of a WAL page can split only one of the two markers.
    for payload in ("first", "DAMAGED-DAMAGED-", "last"):
        cluster.query("INSERT INTO item VALUES (%s)", [payload])
        cluster.query("INSERT INTO item SELECT repeat('x', 8000) FROM generate_series(1, 300)")
    cluster.swap()
    leave_only_third_keeper(cluster)
    [path] = [path for path in cluster.directory.glob("data/keeper-3/*/*.segment") if b"DAMAGED-" in path.read_bytes()]
    path.write_bytes(path.read_bytes().replace(b"DAMAGED-", b"damaged-"))
    start_all_but_one_pageserver(cluster)

    preview = cluster.run("tenant", "recover", "main", check=False)
    recovery = cluster.run("tenant", "recover", "main", "--accept-data-loss")
    assert find_kept_lsn(preview) == find_kept_lsn(recovery) and "damaged" in preview.stdout
    assert cluster.query("SELECT payload FROM item WHERE length(payload) < 20") == [("first",)]

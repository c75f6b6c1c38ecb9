"""A forced recovery meets a damaged WAL object."""

from support.page_store import damage_file, list_objects
from support.waiting import wait_until

ROW_COUNT = 20_000


def test_recovery_ends_before_a_damaged_wal_object(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"keeper.upload_size": "1MB"})
    cluster.query("CREATE TABLE item AS SELECT 0 AS id, '' AS padding")
    cluster.run("tenant", "flush", "main")
    tenant = cluster.get_tenant()
    prefix = f"{tenant['timeline']}/wal/"
    intact_keys = set(list_objects(cluster, prefix))
    cluster.query(f"INSERT INTO item SELECT id, repeat('x', 200) FROM generate_series(1, {ROW_COUNT}) id")
    wait_until(lambda: len(list_objects(cluster, prefix)) >= len(intact_keys) + 2, "two more WAL objects")
    lost_ids = tenant["keepers"] + tenant["pageservers"]
    for node_id in lost_ids:
        cluster.kill_node(node_id, wipe=True)
    for key, path in list_objects(cluster, prefix).items():
        if key not in intact_keys:
            damage_file(path)
    for node_id in lost_ids:
        cluster.start_node(node_id)

    plan = cluster.run("tenant", "recover", "main", check=False)
    cluster.run("tenant", "recover", "main", "--accept-data-loss", timeout=90)

    assert cluster.query("SELECT id FROM item") == [(0,)]
    assert "the next WAL object is damaged" in plan.stdout

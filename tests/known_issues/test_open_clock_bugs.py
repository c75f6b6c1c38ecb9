"""The open bugs of wall clocks."""

import time

from support.clocks import restart_with_adjustable_clock
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.known_issues import expect_bug, mark_open_bug
from support.namespaces import needs_namespaces

STEP_SECONDS = 3600
# Exceeds the time after which a primary has the clocks of the other nodes.
PROBE_SECONDS = 5


@needs_namespaces
@mark_open_bug(is_timing_dependent=True)
def test_commit_after_a_step_of_all_clocks_has_the_new_time(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=1", "--agents=1")
    node_ids = ["keeper-1", "keeper-2", "keeper-3", "pageserver-1", "agent-1", "proxy-1", "controller-1"]
    offsets = [restart_with_adjustable_clock(cluster, node_id, -STEP_SECONDS) for node_id in node_ids]
    time.sleep(PROBE_SECONDS)
    url = create_item_tenant(cluster, "shop")
    insert_item(url, 1)

    for offset in offsets:
        offset.value = 0
    restore_time = run_sql(url, "SELECT clock_timestamp()::text")
    run_sql(url, "DELETE FROM item")
    time.sleep(PROBE_SECONDS)
    cluster.run("tenant", "branch", "shop", "trial", "--at", restore_time)

    items = list_items(cluster.get_url("trial"))
    with expect_bug():
        assert items == [1]

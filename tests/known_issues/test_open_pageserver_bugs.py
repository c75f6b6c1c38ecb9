"""The open bugs of page servers."""

import time

import psycopg

from support.known_issues import expect_bug, mark_open_bug
from support.processes import kill_tree
from support.storage import slow_down_pageservers

RECOVERY_LIMIT_SECONDS = 10


@mark_open_bug(is_timing_dependent=True)
def test_swap_uses_a_page_server_that_was_down_during_an_object_storage_outage(cluster):
    cluster.query("CREATE TABLE item (id int, note text) WITH (autovacuum_enabled = off)")
    tenant, url = cluster.wait_for_primary(), cluster.get_url()
    owner_id, follower_id = tenant["pageservers"]
    cluster.run("tenant", "flush", "main")
    cluster.run("blob", "fault", "--outage")
    cluster.kill_node(follower_id)
    cluster.query("INSERT INTO item SELECT id, 'parcel' FROM (SELECT generate_series(1, 8000000) AS id)")
    cluster.kill_node(owner_id)
    cluster.start_node(follower_id)
    # The slow page server stands in for the gigabytes of WAL that one at full speed needs over 10 s for.
    with slow_down_pageservers(cluster, [follower_id]):
        kill_tree(tenant["primary"]["pid"])
        crash_time = time.monotonic()
        with expect_bug():
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute("INSERT INTO item VALUES (0)")
            assert time.monotonic() - crash_time < RECOVERY_LIMIT_SECONDS

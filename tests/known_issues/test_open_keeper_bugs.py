"""The open bugs of keepers."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

from support.full_journals import create_unlogged_tenant, fill_journals, start_with_full_bucket
from support.known_issues import expect_bug, mark_open_bug
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10


def expect_stalled_write(connection, end_fault):
    with ThreadPoolExecutor() as executor:
        insertion = executor.submit(connection.execute, "INSERT INTO item VALUES (1)")
        has_finished = not wait([insertion], RECOVERY_LIMIT_SECONDS).not_done
        end_fault()
    with expect_bug():
        assert has_finished and insertion.exception() is None


@mark_open_bug()
def test_returned_keeper_forms_a_quorum_during_an_object_storage_outage(cluster):
    cluster.query("CREATE TABLE item (id int)")
    with cluster.connect() as connection:
        cluster.kill_node("keeper-3")
        wait_until(lambda: "excludes it" in cluster.read_log("keeper-2"), "the exclusion of keeper-3")
        cluster.run("blob", "fault", "--outage")
        cluster.kill_node("keeper-1")
        cluster.start_node("keeper-3")
        expect_stalled_write(connection, lambda: cluster.run("blob", "fault", "--clear"))


@mark_open_bug(is_timing_dependent=True)
def test_reads_continue_after_forced_swaps_have_used_up_the_reserve_of_full_keepers(new_cluster):
    cluster, names = new_cluster, ["first", "second"]
    cluster.start(node_options={"keeper.disk_quota": "128MB"})
    for name in names:
        create_unlogged_tenant(cluster, name, row_count=40_000)
    fill_journals(cluster)
    try:
        # The copies of the unlogged tables replace thousands of term starts, of 2.5 kB each.
        for name in names:
            with contextlib.suppress(subprocess.TimeoutExpired):
                cluster.run("tenant", "swap", name, "--force", check=False, timeout=RECOVERY_LIMIT_SECONDS)
        with expect_bug():
            for _ in range(10):
                cluster.wait_for_primary(above_term=cluster.kill_primary(), timeout=RECOVERY_LIMIT_SECONDS)
                assert cluster.query("SELECT count(*) > 0 FROM filler") == [(True,)]
    finally:
        cluster.run("blob", "fault", "--clear")


@mark_open_bug(is_timing_dependent=True)
def test_planned_swap_keeps_unlogged_rows_if_uploads_stall_during_their_copy(new_cluster, tmp_path):
    cluster, row_count = new_cluster, 150_000
    with start_with_full_bucket(cluster, tmp_path, row_count, free_bytes=4 << 20) as filler_path:
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run("tenant", "swap", "depot", check=False, timeout=2 * RECOVERY_LIMIT_SECONDS)
        filler_path.unlink()
        cluster.wait_for_primary("depot")
        with expect_bug():
            assert cluster.query("SELECT count(*) FROM item", name="depot") == [(row_count,)]

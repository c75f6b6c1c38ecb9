"""The open bugs of keepers."""

from concurrent.futures import ThreadPoolExecutor, wait

from support.known_issues import expect_bug, mark_open_bug
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10


@mark_open_bug()
def test_returned_keeper_forms_a_quorum_during_an_object_storage_outage(cluster):
    cluster.query("CREATE TABLE item (id int)")
    with cluster.connect() as connection, ThreadPoolExecutor() as executor:
        cluster.kill_node("keeper-3")
        wait_until(lambda: "excludes it" in cluster.read_log("keeper-2"), "the exclusion of keeper-3")
        cluster.run("blob", "fault", "--outage")
        cluster.kill_node("keeper-1")
        cluster.start_node("keeper-3")
        insertion = executor.submit(connection.execute, "INSERT INTO item VALUES (1)")
        has_finished = not wait([insertion], RECOVERY_LIMIT_SECONDS).not_done
        cluster.run("blob", "fault", "--clear")
        wait([insertion])
    with expect_bug():
        assert has_finished and insertion.exception() is None

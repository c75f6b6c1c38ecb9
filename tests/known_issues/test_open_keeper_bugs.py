"""The open bugs of keepers."""

from concurrent.futures import ThreadPoolExecutor, wait

from support.known_issues import expect_bug, mark_open_bug
from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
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


@needs_namespaces
@mark_open_bug()
def test_keeper_that_is_cut_off_from_its_peers_forms_a_quorum_after_one_dies():
    with run_in_namespaces() as cluster:
        cluster.create_tenant("depot")
        with cluster.connect("depot") as connection:
            connection.execute("CREATE TABLE item (id int)")
            add_partition(cluster, "peers", ["keeper-1", "keeper-3"], ["keeper-2"])
            wait_until(lambda: "excludes it" in cluster.read_log("keeper-1"), "the exclusion of keeper-2")
            cluster.kill_node("keeper-3")
            expect_stalled_write(connection, lambda: cluster.start_node("keeper-3"))

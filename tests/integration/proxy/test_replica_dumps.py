"""The connections of a parallel dump reach the replica that has its snapshot."""

from support.cluster import run_program
from support.waiting import wait_until


def test_parallel_dump_of_a_tenant_with_two_replicas(cluster, tmp_path):
    def count_reached_replicas():
        return len({cluster.query("SHOW cluster_name", name="depot", replica=True)[0] for _ in range(4)})

    cluster.create_tenant("depot", "--replicas=2", settings={"shared_buffers": "32MB"})
    cluster.query("CREATE TABLE parcel AS SELECT 'fragile' AS label", name="depot")
    wait_until(lambda: count_reached_replicas() == 2, "both replicas")
    url = cluster.get_url("depot", replica=True)

    run_program("pg_dump", "--jobs=3", "--format=directory", "--file", tmp_path / "dump", url)
    assert "fragile" in run_program("pg_restore", "--file=-", tmp_path / "dump").stdout

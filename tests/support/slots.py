"""A tenant with the table `parcel` and the logical slot `feed`."""

from support.pgbench_tables import execute_on


def create_slot(cluster, name):
    cluster.create_tenant(name, settings={"wal_level": "logical", "shared_buffers": "32MB"})
    url = cluster.get_url(name, admin=True)
    execute_on(url, "CREATE TABLE parcel (id int)")
    execute_on(url, "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    return url

"""Until a replica reports, a new primary's horizon precedes that of the previous term's vacuums."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.computes import crash_primary
from support.pgbench_tables import execute_on
from support.waiting import wait_until

# The keepers forget a replica's report after 3 s.
REPORT_EXPIRY_SECONDS = 4


def delete_rows_and_vacuum_toast_table(url, table):
    execute_on(
        url,
        f"""CREATE TABLE {table} (id int, label text STORAGE EXTERNAL) WITH (autovacuum_enabled = off);
            INSERT INTO {table} SELECT id, repeat(md5(id::text), 100) FROM generate_series(1, 20) AS id""",
    )
    execute_on(url, f"DELETE FROM {table} WHERE id <= 10")
    ((toast_table,),) = execute_on(url, f"SELECT reltoastrelid::regclass FROM pg_class WHERE relname = '{table}'")

    def is_vacuumed():
        execute_on(url, f"VACUUM {toast_table}")
        return execute_on(url, f"SELECT dead_tuple_count FROM pgstattuple('{toast_table}')") == [(0,)]

    wait_until(is_vacuumed, f"the removal of the dead rows of {toast_table}")


def test_commands_do_not_rely_on_vacuumed_rows_while_the_replica_is_silent(cluster):
    cluster.create_tenant("depot", "--replicas=1", settings={"wal_level": "logical", "shared_buffers": "32MB"})
    url = cluster.get_url("depot", admin=True)
    execute_on(url, "CREATE EXTENSION pgstattuple")
    for table in ("parcel", "route"):
        delete_rows_and_vacuum_toast_table(url, table)
    ((vacuumed_xid,),) = execute_on(url, "SELECT xmin::text::int FROM route LIMIT 1")
    replica_agent = cluster.get_tenant("depot")["replicas"][0]["agent"]
    cluster.stop_node("controller-1")
    cluster.kill_node(replica_agent)
    time.sleep(REPORT_EXPIRY_SECONDS)
    cluster.wait_for_primary("depot")
    crash_primary(cluster, "depot")

    execute_on(url, "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    with ThreadPoolExecutor() as executor:
        statements = ["CREATE INDEX ON parcel (md5(label))", "VACUUM FULL route"]
        list(executor.map(lambda statement: execute_on(url, statement), statements))

    assert execute_on(url, "SELECT count(DISTINCT md5(label)) FROM route") == [(10,)]
    assert execute_on(url, f"SELECT catalog_xmin::text::int > {vacuumed_xid} FROM pg_replication_slots") == [(True,)]

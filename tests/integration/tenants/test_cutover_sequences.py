"""A cutover copies more sequences than one transaction of the source can lock."""

import psycopg
import pytest

from support.imports import start_source
from support.pgbench_tables import execute_on

SEQUENCE_COUNT = 2050
CREATE_SEQUENCES = f"""
    DO $$ BEGIN FOR number IN 1..{SEQUENCE_COUNT} LOOP
        EXECUTE 'CREATE SEQUENCE counter_' || number;
        IF number % 100 = 0 THEN COMMIT; END IF;
    END LOOP; END $$"""


def test_cutover_copies_more_sequences_than_the_lock_table_holds(shared_cluster):
    lock_settings = {"max_locks_per_transaction": 10, "max_connections": 20, "shared_buffers": "16MB"}
    with start_source(shared_cluster, **lock_settings) as depot:
        depot.run("import", "--follow")
        url = depot.get_tenant_url()
        for database_url in (depot.url, url):
            execute_on(database_url, CREATE_SEQUENCES)
        set_values = "SELECT setval('counter_' || number, number) FROM generate_series({}, {}) AS number"
        for first_number in range(1, SEQUENCE_COUNT, 50):
            execute_on(depot.url, set_values.format(first_number, first_number + 49))
        depot.run("cutover")

        query = "SELECT count(*) FROM pg_sequences WHERE sequencename = 'counter_' || last_value"
        assert execute_on(url, query) == [(SEQUENCE_COUNT,)]
        with pytest.raises(psycopg.errors.OutOfMemory):
            execute_on(depot.url, query)

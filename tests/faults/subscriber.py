"""A PostgreSQL server without Baton that subscribes to the tenants during a run, and must end with their content."""

import time

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from faults import schema
from faults.session import KEEPALIVE_OPTIONS
from support.pgbench_tables import compute_table_digests, execute_on
from support.plain_postgres import run_plain_postgres

# entry has no key, so its digest also reveals a change that was applied twice.
TABLES = [f"{schema.NAME}.register", f"{schema.NAME}.entry"]
CREATE_TABLES = f"""CREATE SCHEMA {schema.NAME}
  CREATE TABLE register (key int PRIMARY KEY, version int, token text, payload text)
  CREATE TABLE entry (key int, version int, token text, term bigint, sequence_value bigint, payload text)"""
SERVER_SETTINGS = {
    "max_logical_replication_workers": 12,
    "max_worker_processes": 16,
    "wal_receiver_timeout": "20s",
    "wal_retrieve_retry_interval": "200ms",
}
# The default. With the few seconds of WAL that other runs retain, every slot waits during an object storage outage.
SUBSCRIBER_NODE_OPTIONS = {"keeper.reader_retention": "512MB"}
CATCH_UP_TIMEOUT_SECONDS = 120


class Subscriber:
    def __init__(self, exit_stack, deployment, tenants):
        """Prepares the tenants. Their owners get the attribute that the recorder's own slot needs."""
        server_url = exit_stack.enter_context(run_plain_postgres("postgres", **SERVER_SETTINGS))
        self.urls = {}
        for name in tenants:
            deployment.run("tenant", "set", name, "wal_level=logical", "wal_sender_timeout=20s")
            deployment.query("ALTER ROLE app REPLICATION", name=name, admin=True)
            execute_on(server_url, f"CREATE DATABASE {name}")
            self.urls[name] = deployment.get_url(name, admin=True), make_conninfo(server_url, dbname=name)
        deployment.wait_until_repaired()

    def create_subscriptions(self):
        for tenant_url, subscriber_url in self.urls.values():
            execute_on(tenant_url, f"CREATE PUBLICATION feed FOR TABLE {', '.join(TABLES)}")
            execute_on(subscriber_url, CREATE_TABLES)
            connection_text = make_conninfo(tenant_url, **conninfo_to_dict(KEEPALIVE_OPTIONS))
            execute_on(subscriber_url, f"CREATE SUBSCRIPTION feed CONNECTION $${connection_text}$$ PUBLICATION feed")

    def check_contents(self):
        """Call it once the clients have stopped."""
        deadline = time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
        for name, (tenant_url, subscriber_url) in self.urls.items():
            expected_digests = compute_table_digests(tenant_url, TABLES)
            while (digests := compute_table_digests(subscriber_url, TABLES)) != expected_digests:
                assert time.monotonic() < deadline, f"the subscriber of {name} has {digests=}, {expected_digests=}"
                time.sleep(0.5)
            print(f"The subscriber of {name} has exactly its {digests[1][0][0]} entries")

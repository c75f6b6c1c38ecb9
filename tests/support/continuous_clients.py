"""Runs pgbench and the pool programs of tests/clients, which never reconnect or retry."""

import contextlib
import re
import signal
import subprocess
import sys

from support.drivers import CLIENTS, JAVA, make_driver_environment
from support.waiting import wait_until

POOL_COMMANDS = {
    "psycopg": [sys.executable, CLIENTS / "pool_psycopg.py"],
    "asyncpg": [sys.executable, CLIENTS / "pool_asyncpg.py"],
    "jdbc": [*JAVA, CLIENTS / "PoolJdbc.java"],
    "node": ["node", CLIENTS / "pool_node.js"],
}
AUTOCOMMIT_SCRIPT = """
\\set id random_zipfian(1, 100, 1.1)
UPDATE parcel SET scan_count = scan_count + 1 WHERE id = :id;
INSERT INTO scan (parcel_id, term) VALUES (:id, baton.get_term());
SELECT scan_count FROM parcel WHERE id = :id;
"""
TRANSACTION_SCRIPT = f"BEGIN;{AUTOCOMMIT_SCRIPT}COMMIT;"


def check_clients_through_faults(cluster, directory, faults, script):
    """Calls each of faults under load. Fails on a client error, or if the rows differ from the acknowledged writes."""
    url, environment, clients = cluster.get_url(), make_driver_environment(cluster), {}
    cluster.query("CREATE TABLE parcel AS SELECT id, 0 AS scan_count FROM generate_series(1, 100) id")
    cluster.query("ALTER TABLE parcel ADD PRIMARY KEY (id)")
    for table in ("scan", *POOL_COMMANDS):
        cluster.query(
            f"CREATE TABLE {table} (id bigserial, term bigint, parcel_id int); CREATE INDEX ON {table} (term)"
        )
    (directory / "script.sql").write_text(script)
    commands = {name: [*command, url, cluster.directory / "proxy.crt", name] for name, command in POOL_COMMANDS.items()}
    pgbench = cluster.run("pg-bindir").stdout.strip() + "/pgbench"
    modes = ("simple", "prepared")
    for mode in modes:
        commands[mode] = [pgbench, "-n", "-c8", "-T86400", f"-M{mode}", "-f", directory / "script.sql", url]

    def has_rows_in_every_table(term):
        exit_codes = {name: client.returncode for name, client in clients.items() if client.poll() is not None}
        assert not exit_codes
        statement = "SELECT 1 FROM {} WHERE term >= %s OFFSET 20 LIMIT 1"
        return all(observer.execute(statement.format(table), (term,)).fetchall() for table in ("scan", *POOL_COMMANDS))

    with contextlib.ExitStack() as stack:
        observer = stack.enter_context(cluster.connect())
        for name, command in commands.items():
            output = stack.enter_context(open(directory / name, "w"))
            clients[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, env=environment)
            stack.callback(clients[name].kill)
        term = cluster.wait_for_primary()["term"]
        for fault in faults:
            wait_until(lambda: has_rows_in_every_table(term), f"writes in term {term}")
            fault(cluster)
            term = cluster.wait_for_primary(above_term=term)["term"]
        wait_until(lambda: has_rows_in_every_table(term), f"writes in term {term}")
        for mode in modes:
            clients[mode].send_signal(signal.SIGALRM)  # pgbench takes this as the end of its duration.
        for client in clients.values():
            client.communicate(timeout=60)
        assert {name: client.returncode for name, client in clients.items()} == dict.fromkeys(clients, 0)

    for table in POOL_COMMANDS:
        acknowledged_rows = [tuple(map(int, line.split())) for line in (directory / table).read_text().splitlines()]
        assert cluster.query(f"SELECT id, term FROM {table} ORDER BY id") == sorted(acknowledged_rows), table
    scan_count = sum(int(re.search(r"actually processed: (\d+)", (directory / mode).read_text())[1]) for mode in modes)
    assert all("number of failed transactions: 0 " in (directory / mode).read_text() for mode in modes)
    assert cluster.query("SELECT count(*), (SELECT sum(scan_count) FROM parcel) FROM scan") == [(scan_count,) * 2]
    print(f"fault_count={len(faults)} pgbench_transaction_count={scan_count}")

"""Runs pgbench, four drivers, PostGraphile and graphile-worker through planned swaps, and fails on any client error.

The two applications are installed with npm and run unmodified. Each GraphQL mutation inserts a shipment, whose
trigger queues a job, which inserts a label.
"""

import argparse
import contextlib
import json
import re
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from bench.support.commands import REPOSITORY, run_command, run_server, wait_until
from support.cluster import Cluster
from support.continuous_clients import TRANSACTION_SCRIPT, check_clients_through_faults

INSTALLATION = REPOSITORY / "build/graphile"
HTTP_PORT_OFFSET = 999
HTTP_CLIENT_COUNT = 4
SCHEMA = """CREATE SCHEMA shop;
    CREATE TABLE shop.shipment (id serial PRIMARY KEY, address text);
    CREATE TABLE shop.label (shipment_id int);
    CREATE FUNCTION shop.queue_label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      PERFORM graphile_worker.add_job('print_label', json_build_object('id', NEW.id), max_attempts := 1);
      RETURN NULL; END $$;
    CREATE TRIGGER queue_label AFTER INSERT ON shop.shipment FOR EACH ROW EXECUTE FUNCTION shop.queue_label()"""
MUTATION = 'mutation { createShipment(input: {shipment: {address: "depot"}}) { shipment { id } } }'


def create_shipments(url: str, should_stop: threading.Event) -> list[tuple[int, float]]:
    """Returns the id and the latency in seconds of each mutation."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    body = json.dumps({"query": MUTATION}).encode()
    results = []
    while not should_stop.wait(0.01):
        start_time = time.monotonic()
        with opener.open(urllib.request.Request(url, body, {"Content-Type": "application/json"})) as response:
            reply = json.load(response)
        assert "errors" not in reply, reply
        results.append((reply["data"]["createShipment"]["shipment"]["id"], time.monotonic() - start_time))
    return results


@contextlib.contextmanager
def run_application(cluster: Cluster, name: str, ready_message: str, *flags: object) -> Iterator[None]:
    # node-postgres verifies no certificate for an IP address.
    url = urlsplit(cluster.get_url())._replace(query="sslmode=no-verify").geturl()
    log_path = cluster.directory / f"{name}.log"
    command = ["env", f"PGHOST={cluster.host}", f"PGPORT={cluster.base_port}", f"node_modules/.bin/{name}"]
    with run_server(log_path, *command, "--connection", url, *flags, cwd=INSTALLATION, stdin=subprocess.DEVNULL):
        wait_until(lambda: ready_message in log_path.read_text(), f"{name} to start")
        yield
        error_lines = re.findall(r"^.*(?:error|fail).*$", log_path.read_text(), re.IGNORECASE | re.MULTILINE)
        assert not error_lines, f"{name} logged {error_lines[:5]}"


@contextlib.contextmanager
def check_applications(cluster: Cluster) -> Iterator[None]:
    port, should_stop = cluster.base_port + HTTP_PORT_OFFSET, threading.Event()
    server_flags = ["--schema", "shop", "--host", cluster.host, "--port", port, "--disable-query-log"]
    cluster.query(SCHEMA)
    with (
        run_application(cluster, "graphile-worker", "looking for jobs", "--jobs", 8),
        run_application(cluster, "postgraphile", "listening on port", *server_flags),
        ThreadPoolExecutor(HTTP_CLIENT_COUNT) as executor,
    ):
        url = f"http://{cluster.host}:{port}/graphql"
        clients = [executor.submit(create_shipments, url, should_stop) for _ in range(HTTP_CLIENT_COUNT)]
        try:
            yield
        finally:
            should_stop.set()
        results = sorted(result for client in clients for result in client.result())
        wait_until(lambda: not cluster.query("SELECT 1 FROM graphile_worker.jobs LIMIT 1"), "the last job")
    expected_rows = [(shipment_id,) for shipment_id, _ in results]
    assert cluster.query("SELECT id FROM shop.shipment ORDER BY 1") == expected_rows
    assert cluster.query("SELECT shipment_id FROM shop.label ORDER BY 1") == expected_rows
    print(f"mutation_count=job_count={len(results)} max_latency_seconds={max(latency for _, latency in results):.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--swaps", type=int, default=100)
    options = parser.parse_args()
    shutil.copytree(Path(__file__).parent / "graphile", INSTALLATION, dirs_exist_ok=True)
    run_command("npm", "install", "--no-audit", "--no-fund", "--ignore-scripts", cwd=INSTALLATION)
    with tempfile.TemporaryDirectory(prefix="baton-applications-") as name, contextlib.ExitStack() as stack:
        directory = Path(name)
        directory.chmod(0o755)
        cluster = Cluster(directory / "cluster")
        stack.callback(cluster.destroy)
        cluster.start()
        with check_applications(cluster):
            check_clients_through_faults(cluster, directory, [Cluster.swap] * options.swaps, TRANSACTION_SCRIPT)


if __name__ == "__main__":
    main()

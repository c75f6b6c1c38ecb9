"""Runs the client processes against given URLs, and saves each tenant's final content."""

import concurrent.futures
import contextlib
import gc
import itertools
import json
import multiprocessing
import random
import threading
import time
from dataclasses import dataclass

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from faults import lists, schema
from faults.clients import BulkClient, IdleClient, LoadClient, MixedClient, ProbeClient, ReplicaClient, SharedState
from faults.commit_clients import DeferredClient, IdlePipelineClient, TemporaryTableClient
from faults.history import RecordWriter, Request, read_requests
from faults.list_clients import ListReaderClient, ListWriterClient, ReplicaListClient
from faults.session import KEEPALIVE_OPTIONS
from faults.session_clients import CachedSequenceClient, ObserverClient, PinnedClient, PortableClient
from faults.slot import SlotClient, create_slot, record_remaining_changes

FINAL_READ_TIMEOUT_SECONDS = 120
TOKENS_PER_STATEMENT = 100
KEYS_PER_RANGE, PARALLEL_RANGE_COUNT = 1000, 12
PAUSE_RANGE_SECONDS = (3, 6)  # Around the moment of suspension, so that some reconnects race with it.
CLIENT_TYPES = [ProbeClient, MixedClient, MixedClient, IdleClient, IdleClient, IdleClient]
CLIENT_TYPES += [PortableClient, PinnedClient, ObserverClient]
# One of each per process, through alternating proxies.
SINGLE_CLIENT_TYPES = [DeferredClient, TemporaryTableClient, IdlePipelineClient, CachedSequenceClient]
SINGLE_CLIENT_TYPES += [ListWriterClient, ListWriterClient, ListWriterClient, ListReaderClient]
LOAD_PARTITION_COUNT, LOAD_CLIENTS_PER_PROXY = 16, 4


@dataclass
class Target:
    """A tenant under test. Its URLs may list several proxies."""

    url: str
    replica_url: str = None
    is_intermittent: bool = False
    has_slot: bool = False  # Set by create_schema.
    partition: int = 0  # Above 0, a load partition: only LoadClients use it.
    write_rate: float = 0  # Of a load partition, per second.

    def __post_init__(self):
        for url in [self.url] if self.replica_url is None else [self.url, self.replica_url]:
            if missing_names := {"host", "dbname"} - conninfo_to_dict(url).keys():
                raise ValueError(f"a URL lacks {sorted(missing_names)}; use the output of `baton tenant url`")

    def get_tenant(self):
        return conninfo_to_dict(self.url)["dbname"]

    def get_name(self):
        return f"{self.get_tenant()}+{self.partition}" if self.partition else self.get_tenant()

    def get_schema_name(self):
        return f"{schema.NAME}_{self.partition}" if self.partition else schema.NAME


def make_load_partitions(url, write_rate):
    """Returns targets that share write_rate. They have no register in common, so they are checked in parallel."""
    partition_rate = write_rate / LOAD_PARTITION_COUNT
    return [Target(url, partition=index + 1, write_rate=partition_rate) for index in range(LOAD_PARTITION_COUNT)]


def split_url(url):
    """Returns the host and the connection string of each proxy in url."""
    parameters = conninfo_to_dict(url)
    hosts, ports = parameters["host"].split(","), parameters.get("port", "5432").split(",")
    ports = ports * len(hosts) if len(ports) == 1 else ports
    return [(host, make_conninfo(url, host=host, port=port)) for host, port in zip(hosts, ports)]


def pause_clients(shared, seconds):
    start, shared.is_paused = time.monotonic(), True
    time.sleep(seconds)
    shared.is_paused = shared.has_written = False
    shared.writer.append(Request("pause", "pause", start, time.monotonic()))


def list_placements(target, seed):
    """Returns the type and the proxy of each client."""
    if target.partition:
        return [(LoadClient, proxy) for proxy in split_url(target.url)] * LOAD_CLIENTS_PER_PROXY
    placements = [(client_type, proxy) for client_type in CLIENT_TYPES for proxy in split_url(target.url)]
    placements.append((BulkClient, random.Random(f"{seed}-{target.get_tenant()}").choice(split_url(target.url))))
    if target.has_slot:
        placements.append((SlotClient, placements[-1][1]))
    if target.replica_url:
        placements += [(ReplicaClient, proxy) for proxy in split_url(target.replica_url)]
    proxies = split_url(target.url)
    random.Random(f"{seed}-{target.get_tenant()}").shuffle(proxies)
    placements += zip(SINGLE_CLIENT_TYPES, itertools.cycle(proxies))
    if target.replica_url:
        placements.append((ReplicaListClient, split_url(target.replica_url)[0]))
    return placements


def run_clients(target, directory, process_index, seed, think_seconds, stop_connection):
    stop_event = threading.Event()
    run_id = int(time.time())  # A tenant keeps the tokens of earlier runs.
    writer = RecordWriter(directory / f"{target.get_name()}.{process_index}.requests.jsonl")
    placements = list_placements(target, seed)
    think_seconds = len(placements) / target.write_rate if target.partition else think_seconds
    shared = SharedState(writer, stop_event, think_seconds, target.get_schema_name())
    with concurrent.futures.ThreadPoolExecutor(len(placements)) as executor:
        futures = [
            executor.submit(client_type(f"{run_id}.{process_index}.{index}", shared, *proxy, seed).run)
            for index, (client_type, proxy) in enumerate(placements)
        ]
        generator = random.Random(seed)
        while not stop_connection.poll(2):  # True once the parent has closed the pipe or died.
            if target.is_intermittent and shared.has_written:
                pause_clients(shared, generator.uniform(*PAUSE_RANGE_SECONDS))
        stop_event.set()
    for future in futures:
        future.result()


def create_schema(target):
    with psycopg.connect(target.url, autocommit=True) as connection:
        connection.execute(schema.format_creation(target.get_schema_name()))
        target.has_slot = not target.partition and create_slot(connection)


@contextlib.contextmanager
def record_clients(targets, directory, seed, process_count, think_seconds):
    """Creates the schema, and runs process_count client processes per tenant for the duration of the block."""
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(create_schema, targets))
    targets = [t for t in targets for _ in range(1 if t.is_intermittent or t.partition else process_count)]
    context = multiprocessing.get_context("spawn")
    receiver, sender = context.Pipe(duplex=False)
    processes = [
        context.Process(target=run_clients, args=(target, directory, index, seed, think_seconds, receiver))
        for index, target in enumerate(targets)
    ]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        sender.close()
        for process in processes:
            process.join()
    if exit_codes := [process.exitcode for process in processes if process.exitcode]:
        raise RuntimeError(f"client processes failed, so the history is incomplete: exit_codes={exit_codes}")


def connect_to_schema(url, schema_name=schema.NAME):
    options = f"-c search_path={schema_name} -c statement_timeout=60s"
    return psycopg.connect(url, autocommit=True, options=options, **conninfo_to_dict(KEEPALIVE_OPTIONS))


def record_outcomes(connection, tokens, writer):
    statement = "SELECT token, baton.get_outcome(token) FROM unnest(%s::text[]) token"
    for index in range(0, len(tokens), TOKENS_PER_STATEMENT):
        start = time.monotonic()
        for token, outcome in connection.execute(statement, [tokens[index : index + TOKENS_PER_STATEMENT]]):
            writer.append(Request("get_outcome", "final", start, time.monotonic(), token=token, value=outcome))


def read_registers(url, schema_name=schema.NAME):
    """Reads the updated registers of a tenant without writers. Each costs random reads, so ranges run in parallel."""

    def read_range(first_key):
        with connect_to_schema(url, schema_name) as connection:
            return connection.execute(schema.SELECT_REGISTERS, [first_key, first_key + KEYS_PER_RANGE]).fetchall()

    with concurrent.futures.ThreadPoolExecutor(PARALLEL_RANGE_COUNT) as executor:
        ranges = executor.map(read_range, range(0, schema.BULK_KEY + 1, KEYS_PER_RANGE))
        return [row[0] for rows in ranges for row in rows]


def end_transactions(target):
    """Terminates the clients' sessions that remain, and commits their prepared transactions."""
    with connect_to_schema(target.url) as connection:
        backends = "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name LIKE %s"
        connection.execute(backends, ["history_check%"])
        prepared = "SELECT gid FROM pg_prepared_xacts WHERE gid ~ '^(tagged|plain)-[0-9.-]+$' AND database = %s"
        for (token,) in [] if target.partition else connection.execute(prepared, [target.get_tenant()]).fetchall():
            connection.execute(f"COMMIT PREPARED '{token}'")


def read_final_state(target, requests, writer):
    xids = [request.xid for request in requests if request.xid]
    # Every token with an error or an earlier verdict, and a sample of the others.
    tokens = {
        request.token
        for index, request in enumerate(requests)
        if (request.token or "").startswith("tagged-") and (request.error or request.value or index % 100 == 0)
    }
    end_transactions(target)
    with connect_to_schema(target.url, target.get_schema_name()) as connection:
        record_outcomes(connection, sorted(tokens), writer)
        request = Request("read", "final", time.monotonic(), keys=[schema.BULK_KEY])
        request.rows, request.end = connection.execute("SELECT read_bulk()").fetchone()[0], time.monotonic()
        writer.append(request)
        if target.has_slot:
            record_remaining_changes(connection, writer)
        statuses = "SELECT xid, pg_xact_status(xid::text::xid8) FROM unnest(%s::bigint[]) xid"
        return {
            "entries": connection.execute(schema.SELECT_ENTRIES).fetchall(),
            "lists": connection.execute(lists.SELECT_ALL).fetchall(),
            "registers": read_registers(target.url, target.get_schema_name()),
            "xact_statuses": connection.execute(statuses, ["{" + ",".join(map(str, xids)) + "}"]).fetchall(),
        }


def save_final_state(target, directory):
    """Saves the tenant's content, or leaves no file if it cannot be read, which fails the check."""
    name = target.get_name()
    requests = read_requests(directory, name)
    writer = RecordWriter(directory / f"{name}.final.requests.jsonl")
    deadline = time.monotonic() + FINAL_READ_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            (directory / f"{name}.final.json").write_text(json.dumps(read_final_state(target, requests, writer)))
            return
        except psycopg.Error as error:
            print(f"cannot read the final state of {name}: {error}", flush=True)
            if not isinstance(error, psycopg.OperationalError):
                return
            time.sleep(1)


def save_final_states(targets, directory):
    with multiprocessing.get_context("spawn").Pool(len(targets), gc.disable) as pool:
        pool.starmap(save_final_state, [(target, directory) for target in targets])

"""The recording machine: creates the tenants, runs the clients and the operator's commands, and writes the history."""

import collections
import concurrent.futures
import contextlib
import copy
import json
import random
import re
import subprocess
import threading
import time

import psycopg

from faults.commands import CommandRecorder
from faults.deployment import REPAIR_TIMEOUT_SECONDS
from faults.fleet.classification import list_faults
from faults.fleet.probe import Probe, start_thread
from faults.fleet.schedule import FINAL_SECONDS
from faults.history import get_set_fields
from faults.recorder import Target, make_load_partitions, record_clients, save_final_states
from support.wal_injector import CLOG_ZEROPAGE, XIDS_PER_PAGE, insert_wal_record
from support.waiting import wait_until

TENANTS = {
    "small": ["--replicas=2", "--retention=10s", "--set=shared_buffers=2MB"],
    "sharded": ["--replicas=1", "--shards=2", "--retention=2min", "--set=wal_level=logical"],
    "aged": ["--replicas=1", "--set=shared_buffers=16MB"],
    "intermittent": ["--suspend-after=1s", "--set=shared_buffers=4MB"],
    "busy": ["--replicas=1", "--retention=1min", "--set=shared_buffers=128MB"],
}
AGED_XID, AGED_ROW_COUNT = 150_000_000, 70_000
# Each subtransaction creates a multixact.
AGE_TENANT = f"""
CREATE FUNCTION insert_wal_record(int, int, bytea) RETURNS void LANGUAGE C AS 'wal_injector';
CREATE TABLE locked WITH (autovacuum_enabled = off) AS SELECT generate_series(1, {AGED_ROW_COUNT}) AS id, 0 AS value;
CREATE INDEX ON locked (id);
DO $$ BEGIN PERFORM FROM locked FOR KEY SHARE; FOR row_id IN 1..{AGED_ROW_COUNT} LOOP
  BEGIN UPDATE locked SET value = 1 WHERE id = row_id; EXCEPTION WHEN division_by_zero THEN END;
END LOOP; END $$"""
THINK_SECONDS = 0.06
MAX_SKEW_SECONDS = 2  # The probe corrects the times of events, but steps of several machines must still overlap.
SAVE_INTERVAL_SECONDS = 30  # Of faults.jsonl, so that a run can be inspected while it lasts.
COMMAND_ERRORS = (AssertionError, subprocess.TimeoutExpired, psycopg.Error)


class Operator:
    """Runs commands of the CLI. They may fail, since the control plane is subject to faults."""

    def __init__(self, site, probe, directory, seed):
        self.site, self.probe, self.random = site, probe, random.Random(seed)
        self.commands = CommandRecorder(site.run_command, directory, TENANTS)
        self.split_tenants = set()
        self.stop_event = threading.Event()

    def poll_status(self):
        while not self.stop_event.wait(2):
            try:
                self.commands.get_status()
            except COMMAND_ERRORS as error:
                with self.probe.record_event("status", None) as event:
                    event.failure = str(error)

    def run_commands(self, weights, end_time):
        while not self.stop_event.wait(self.random.uniform(5, 20)) and self.probe.get_time() < end_time:
            (command,) = self.random.choices(list(weights), list(weights.values()))
            with self.probe.record_event(command.__name__, None) as event:
                try:
                    command(tenant := self.random.choice(list(TENANTS)))
                    event.evidence = f"the command succeeded, {tenant=}"
                except COMMAND_ERRORS as error:
                    print(
                        f"{command.__name__} failed, from {event.start:.1f} s to {self.probe.get_time():.1f} s: {error}"
                    )

    def start_threads(self, end_time):
        weights = {self.flush_tenant: 2, self.branch_tenant: 4, self.split_tenant: 1, self.drain_keeper: 1}
        weights[self.degrade_object_storage] = 1
        threads = [start_thread(self.run_commands, w, end_time) for w in (weights, {self.swap_primary: 1})]
        return [*threads, start_thread(self.poll_status)]

    def swap_primary(self, tenant):
        self.commands.swap_primary(tenant)

    def flush_tenant(self, tenant):
        self.site.run_command("tenant", "flush", tenant)

    def branch_tenant(self, tenant):
        self.commands.read_branch(tenant, is_at_lsn=self.random.random() < 0.5)

    def split_tenant(self, tenant):
        assert tenant not in self.split_tenants, f"{tenant=} is not split again"
        self.split_tenants.add(tenant)
        self.site.run_command("tenant", "split", tenant)

    def drain_keeper(self, tenant):
        node_id = "keeper-" + re.sub("[.:]", "-", self.random.choice(self.site.hosts["keeper"]))
        try:
            self.site.run_command("node", "drain", node_id)
        finally:
            wait_for_command(lambda: self.site.run_command("node", "drain", node_id, "--cancel") or True, "the cancel")

    def degrade_object_storage(self, tenant):
        try:
            self.site.run_command("blob", "fault", "--latency-ms=100", "--error-rate=0.2", "--lost-response-rate=0.1")
            time.sleep(10)
        finally:
            wait_for_command(lambda: self.site.run_command("blob", "fault", "--clear") or True, "the blob service")


def wait_for_command(get_result, description):
    def try_command():
        with contextlib.suppress(*COMMAND_ERRORS):
            return get_result()

    wait_until(try_command, description, REPAIR_TIMEOUT_SECONDS, interval=0.5)


def wait_for_nodes(site):
    wait_for_command(lambda: len(site.list_up_nodes()) == sum(map(len, site.hosts.values())), "all nodes to be up")


def connect_as_superuser(site, tenant):
    return psycopg.connect(site.run_command("tenant", "url", tenant, "--admin").strip(), autocommit=True)


def create_tenant(site, name):
    site.run_command("tenant", "create", name, "--set=max_prepared_transactions=100", *TENANTS[name])
    if "--set=wal_level=logical" in TENANTS[name]:
        with connect_as_superuser(site, name) as connection:
            connection.execute("ALTER ROLE app REPLICATION")
    if name == "aged":
        with connect_as_superuser(site, name) as connection:
            connection.execute(AGE_TENANT)
            insert_wal_record(connection, CLOG_ZEROPAGE, "q", AGED_XID // XIDS_PER_PAGE)
        site.run_command("tenant", "swap", name)
    flag_lists = [[], ["--replica"]] if TENANTS[name][0].startswith("--replicas") else [[]]
    urls = [site.run_command("tenant", "url", name, *flags).strip() for flags in flag_lists]
    return Target(*urls, is_intermittent=name == "intermittent")


def check_repair(site, probe):
    with probe.record_event("final_repair", None) as event:
        try:
            wait_for_nodes(site)
            with connect_as_superuser(site, "aged") as connection:
                totals = connection.execute("SELECT count(*), sum(value), txid_current() FROM locked").fetchone()
            assert (
                totals[0] == totals[1] == AGED_ROW_COUNT and totals[2] > AGED_XID * 0.99
            ), f"the aged tenant has {totals=}"
        except COMMAND_ERRORS as error:
            event.failure = str(error)


def save_faults(site, probe, origin, directory):
    events = copy.deepcopy(probe.list_events())
    faults = list_faults(events, site.hosts, list(TENANTS), origin, probe.get_time())
    (directory / "faults.jsonl").write_text("".join(json.dumps(get_set_fields(fault)) + "\n" for fault in faults))
    return faults


def record_fleet(site, seed, start_time, seconds, write_rate, directory):
    origin = start_time - time.time() + time.monotonic()
    print(f"{seed=} start_time={start_time} is time={origin:.3f}")
    probe = Probe(None, site.list_hosts(), lambda: time.monotonic() - origin)
    wait_for_nodes(site)
    offsets = {host: peer.min_delay for host, peer in probe.peers.items() if abs(peer.min_delay) > MAX_SKEW_SECONDS}
    assert not offsets, f"the clocks differ by more than {MAX_SKEW_SECONDS} s: {offsets=}"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        targets = list(executor.map(lambda name: create_tenant(site, name), TENANTS))
    targets += make_load_partitions(targets[-1].url, write_rate)
    operator = Operator(site, probe, directory, seed)
    with record_clients(targets, directory, seed, 1, THINK_SECONDS):
        print(f"the clients started at {probe.get_time():.1f} s")
        time.sleep(max(-probe.get_time(), 0))
        threads = operator.start_threads(seconds - 2 * FINAL_SECONDS)
        while seconds - probe.get_time() > SAVE_INTERVAL_SECONDS:
            time.sleep(SAVE_INTERVAL_SECONDS)
            save_faults(site, probe, origin, directory)
        time.sleep(max(seconds - probe.get_time(), 0))
        operator.stop_event.set()
    for thread in threads:
        thread.join()
    save_final_states(targets, directory)
    print(f"the final content was read at {probe.get_time():.1f} s")
    check_repair(site, probe)
    faults = save_faults(site, probe, origin, directory)
    outage_seconds = sum(fault.end - fault.start for fault in faults if fault.is_outage)
    print(f"{outage_seconds=:.0f} faults={dict(collections.Counter(fault.name for fault in faults))}")

"""The files of a history: NAME.*.requests.jsonl, NAME.final.json and faults.jsonl.

NAME is a tenant, or TENANT+N for one of its load partitions, which has a schema of its own.
All times are CLOCK_MONOTONIC seconds of the one machine that runs the clients.
"""

import bisect
import collections
import functools
import json
import threading
from dataclasses import dataclass, field

CONNECTION_LOST = "lost"
CLIENT_TIMEOUT = "timeout"
UNKNOWN_OUTCOME_ERRORS = {"08007", CONNECTION_LOST, CLIENT_TIMEOUT}
# Commands of the CLI or the API; every other kind is a request through a proxy.
COMMAND_KINDS = {"status", "swap", "branch", "backup", "operation", "resize"}


@dataclass(slots=True)
class Request:
    """One request and its result. The fields after `message` are set where they apply to `kind`."""

    kind: str
    session: str
    start: float
    end: float = 0.0
    proxy: str = None
    is_replica: bool = False
    session_term: int = None  # The last term that the connection's earlier replies reported.
    is_in_transaction: bool = False
    transaction_term: int = None  # The term that an earlier reply of the open transaction reported.
    is_portable: bool = False  # The session has no state that a swap loses, and no client terminates it.
    sends_cancel: bool = False
    error: str = None  # A SQLSTATE, CONNECTION_LOST or CLIENT_TIMEOUT.
    message: str = None
    token: str = None  # Names the transaction that the request belongs to or asks about.
    keys: list = None
    is_autocommit: bool = False
    has_old_snapshot: bool = False  # A later statement of a REPEATABLE READ transaction.
    term: int = None
    postmaster: str = None  # pg_postmaster_start_time()
    pid: int = None  # pg_backend_pid()
    xid: int = None
    rows: list = None  # [key, version, token, is_intact] of each register read or written.
    lists: list = None  # [key, items separated by spaces] of each list returned.
    is_rolled_back: bool = False  # An append that ROLLBACK TO follows.
    is_upsert: bool = False  # An append through INSERT ON CONFLICT.
    value: object = None
    state: dict = None  # The session state that the request sets. A write sets it if it commits.
    notifies: bool = False  # A write that sends its token as a notification.
    violates_constraint: bool = False  # A write whose commit must fail at a deferred constraint.

    def get_versions(self):
        return {row[0]: row[1] for row in self.rows or ()}

    def describe(self):
        return json.dumps(get_set_fields(self))


@dataclass(slots=True)
class Fault:
    """A fault. It was fully in force from `active_start` to `active_end`, and repaired at `end`."""

    name: str
    start: float
    end: float = None
    active_start: float = None
    active_end: float = None
    targets: list = field(default_factory=list)
    evidence: str = None  # The observed effect. A fault without one fails the run.
    fenced_tenants: list = field(default_factory=list)  # The clients must see a later term of each.
    stable_tenants: list = field(default_factory=list)  # No primary of these may be replaced.
    may_stop_compute: bool = False  # It can end the primary of any tenant, which starts P4's limit again.
    is_outage: bool = False  # The preconditions of P4 do not hold.
    has_no_quorum: bool = False
    has_no_pageserver: bool = False
    stalled_proxies: list = field(default_factory=list)  # These cannot answer their clients.
    stalls_replicas: bool = False
    may_disconnect: bool = False  # It affects a proxy or its connections, so portable sessions may end.
    fills_agent_disk: bool = False
    affected_proxies: list = field(default_factory=list)  # If not empty, may_disconnect applies only to these.
    over_quota_tenants: list = field(default_factory=list)
    failure: str = None  # A CLI command failed, a node exited or the cluster did not recover.


@dataclass
class History:
    """One tenant's record. `final` is the database's content after the last repair:

    entries: [key, version, token, term, sequence_value] of each committed register update
    registers: [key, version, token, is_intact] of each updated register
    xact_statuses: [xid, pg_xact_status(xid)] of each id that a client saw
    lists: [key, items separated by spaces] of each list
    """

    tenant: str
    requests: list
    faults: list
    final: dict

    @functools.cached_property
    def last_term(self):
        return max((request.term or 0 for request in self.requests), default=0)

    def list_requests_within(self, start, end):
        first, last = (bisect.bisect(self.requests, time, key=lambda request: request.start) for time in (start, end))
        return [request for request in self.requests[first:last] if request.end < end]


@dataclass(frozen=True)
class Violation:
    rule: str
    message: str


def get_set_fields(record):
    values = ((name, getattr(record, name)) for name in record.__slots__)
    return {name: value for name, value in values if value is not None and value is not False}


def group_by_session(requests):
    sessions = collections.defaultdict(list)
    for request in requests:
        sessions[request.session].append(request)
    return sessions.values()


class RecordWriter:
    """Appends records to a JSON Lines file from any thread."""

    def __init__(self, path):
        self.file = open(path, "a", buffering=1)
        self.lock = threading.Lock()

    def append(self, record):
        line = json.dumps(get_set_fields(record), separators=(",", ":")) + "\n"
        with self.lock:
            self.file.write(line)


def read_records(paths, record_type):
    records = []
    for path in paths:
        with open(path) as file:
            records.extend(record_type(**json.loads(line)) for line in file)
    return sorted(records, key=lambda record: record.start)


def read_requests(directory, name):
    return read_records(directory.glob(f"{name}.*.requests.jsonl"), Request)


def read_faults(directory):
    return read_records(directory.glob("faults.jsonl"), Fault)


def list_history_names(directory):
    return sorted({path.name.split(".")[0] for path in directory.glob("*.requests.jsonl")})


def get_tenant(name):
    return name.partition("+")[0]


def read_history(directory, name):
    final_path = directory / f"{name}.final.json"
    final = json.loads(final_path.read_text()) if final_path.exists() else None
    return History(get_tenant(name), read_requests(directory, name), read_faults(directory), final)

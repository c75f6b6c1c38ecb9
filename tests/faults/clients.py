"""The kinds of clients. Each runs in a thread and reconnects to one proxy until it is stopped."""

import collections
import itertools
import random
import time

from faults import schema
from faults.session import Session, SessionClosed

HOT_KEYS = list(range(schema.HOT_KEY_COUNT))


class SharedState:
    """What the clients of one process tell each other."""

    def __init__(self, writer, stop_event, think_seconds, schema_name):
        self.schema_name = schema_name
        self.writer, self.stop_event, self.think_seconds = writer, stop_event, think_seconds
        self.is_paused = False  # The clients disconnect, so that the tenant is suspended.
        self.has_written = False
        self.latest_term = 0
        self.recent_keys = collections.deque([schema.HOT_KEY_COUNT], maxlen=2000)
        self.recent_writes = collections.deque(maxlen=200)
        self.interrupted_writes = collections.deque(maxlen=200)
        self.ticket_writes = collections.deque(maxlen=2)  # (token, xid or None) of writes that are about to commit
        self.positions = collections.deque(maxlen=2)  # (LSN, [[key, version]] that its session had seen)

    def sleep(self, seconds):
        """Returns whether the caller's session should end."""
        return self.stop_event.wait(seconds) or self.is_paused


class Client:
    is_replica = False
    stays_connected = False  # During a pause, so that its proxy keeps the session of a suspended tenant.
    # The timeouts release the row locks of sessions behind a frozen proxy.
    settings = "-c lock_timeout=1s -c idle_in_transaction_session_timeout=2s"

    def __init__(self, name, shared, proxy, conninfo, seed):
        self.name, self.shared, self.proxy, self.conninfo = name, shared, proxy, conninfo
        self.random = random.Random(f"{seed}-{name.partition('.')[2]}")
        self.counter = itertools.count()
        self.session = None

    def run(self):
        while not self.shared.stop_event.is_set():
            if self.shared.is_paused:
                self.shared.sleep(0.02)
                continue
            self.session = Session(f"{self.name}-{next(self.counter)}", self.shared.writer, self.proxy, self.is_replica)
            synchronous_commit = self.random.choice(["on", "off"])
            options = f"-c synchronous_commit={synchronous_commit} {self.settings}"
            application_name = "history_check_" + type(self).__name__.removesuffix("Client").lower()
            conninfo = f"{self.conninfo} application_name={application_name} options='{options}'"
            try:
                self.session.connect(conninfo, self.shared.schema_name)
                self.shared.latest_term = max(self.shared.latest_term, self.session.term or 0)
                self.use_session()
            except SessionClosed:
                self.shared.stop_event.wait(0.05)
            finally:
                self.session.close()

    def wait_for_next_action(self, seconds):
        """Returns whether the session should end."""
        while self.shared.sleep(seconds):
            if not self.stays_connected or self.shared.stop_event.is_set():
                return True
        return False

    def repeat_actions(self, weights, count):
        for action in self.random.choices(list(weights), list(weights.values()), k=count):
            if self.wait_for_next_action(self.random.expovariate(1) * self.shared.think_seconds):
                return
            action()
            if self.session.is_in_transaction() and self.session.execute("rollback", "ROLLBACK").error:
                return

    def make_token(self):
        return f"{self.random.choice(['tagged', 'plain'])}-{self.name}-{next(self.counter)}"

    def choose_write_keys(self, hot_key_count=None):
        hot_keys = self.random.sample(HOT_KEYS, self.random.randint(1, 2) if hot_key_count is None else hot_key_count)
        cold_key = self.random.randrange(schema.HOT_KEY_COUNT, schema.KEY_COUNT)
        self.shared.recent_keys.append(cold_key)
        return [*sorted(hot_keys), cold_key]

    def choose_read_keys(self):
        recent_keys = self.shared.recent_keys
        return sorted({*HOT_KEYS, recent_keys[-1], self.random.choice(recent_keys)})

    def read(self, keys=None, template="{}", **fields):
        keys = keys or self.choose_read_keys()
        statement = template.format(schema.format_read(keys, self.is_replica))
        return self.session.execute("read", statement, keys=keys, **fields)

    def read_through_error(self):
        self.read(template="SELECT ({})::text::int")

    def read_through_copy(self):
        self.read(template="COPY ({}) TO STDOUT")

    def read_twice(self, pause=lambda: None):
        if not self.begin("REPEATABLE READ") or (first_read := self.read()).error:
            return
        pause()
        self.read(first_read.keys, has_old_snapshot=True)

    def read_bulk(self):
        self.read([schema.BULK_KEY])

    def publish_position(self, request):
        """Offers other sessions a position that must cover the versions of a successful request."""
        if not request.error:
            position = self.session.execute("get_lsn", schema.SELECT_POSITION)
            if not position.error:
                self.shared.positions.append((position.value, [row[:2] for row in request.rows]))

    def read_at_position(self):
        if self.shared.positions:
            lsn, versions = self.random.choice(self.shared.positions)
            self.session.execute("wait_for_lsn", f"SELECT FROM baton.wait_for_lsn('{lsn}')", value=versions)
            self.read()

    def audit(self):
        self.session.execute("audit", schema.AUDIT)

    def begin(self, isolation="READ COMMITTED"):
        return not self.session.execute("begin", f"BEGIN ISOLATION LEVEL {isolation}").error

    def write(self, keys=None, is_autocommit=True, cancel_delay=None):
        token, keys = self.make_token(), self.choose_write_keys() if keys is None else keys
        fields = {"token": token, "keys": keys, "is_autocommit": is_autocommit}
        try:
            statement = schema.format_write(token, keys, self.random)
            request = self.session.execute("write", statement, cancel_delay, **fields)
        except SessionClosed:
            self.shared.interrupted_writes.append((token, None))
            raise
        self.shared.recent_writes.append((token, request.xid))
        self.shared.has_written |= is_autocommit and not request.error
        return request

    def write_in_transaction(self, keys=None, ending="commit", pause=lambda: None):
        if not self.begin() or self.read().error or (write := self.write(keys, is_autocommit=False)).error:
            return
        pause()
        try:
            self.session.execute(ending, ending.upper(), token=write.token)
        except SessionClosed:
            self.shared.interrupted_writes.append((write.token, write.xid))
            raise


class ProbeClient(Client):
    """Reads, and writes uncontended rows, so that its gaps measure availability."""

    def use_session(self):
        self.repeat_actions({lambda: self.write(self.choose_write_keys(0)): 1, self.read: 1}, 10_000)


class LoadClient(Client):
    """Writes a random row once per think time, however long the write takes, and sometimes reads a recent one."""

    MAX_BACKLOG_SECONDS = 5

    def use_session(self):
        self.session.is_portable = True
        due_time = time.monotonic()
        while not self.shared.sleep(max(due_time - time.monotonic(), 0)):
            due_time = max(due_time + self.shared.think_seconds, time.monotonic() - self.MAX_BACKLOG_SECONDS)
            keys = [self.random.randrange(schema.KEY_COUNT)]
            self.write(keys)
            if self.random.random() < 0.1:
                self.read([self.shared.recent_keys[-1]])
            self.shared.recent_keys += keys


class MixedClient(Client):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.prepared_token = None

    def use_session(self):
        weights = {
            self.read: 15,
            self.read_through_error: 3,
            self.read_through_copy: 3,
            self.read_twice: 2,
            self.write: 15,
            self.write_in_transaction: 8,
            self.write_pipeline: 4,
            lambda: self.publish_position(self.write()): 2,
            self.read_at_position: 2,
            lambda: self.write(cancel_delay=self.random.expovariate(500)): 3,
            lambda: self.write_in_transaction(ending="rollback"): 3,
            lambda: self.write_in_transaction(keys=[]): 2,  # A commit without other WAL, unless it is tagged.
            self.advance_prepared_transaction: 2,
            self.fetch_sequence_value: 4,
            self.query_outcome: 8,
            lambda: self.session.execute("terminate", schema.TERMINATE_BACKEND): 0.3,
            self.audit: 0.1,
        }
        self.repeat_actions(weights, 500)

    def write_pipeline(self):
        requests, statements = [], []
        for _ in range(self.random.randint(2, 4)):
            token, keys, read_keys = self.make_token(), self.choose_write_keys(), self.choose_read_keys()
            requests.append(self.session.make_request("write", token=token, keys=keys, is_autocommit=True))
            requests.append(self.session.make_request("read", keys=read_keys))
            statements += [schema.format_write(token, keys, self.random), schema.format_read(read_keys, False)]
        try:
            self.session.execute_pipeline(requests, statements)
        finally:
            self.shared.interrupted_writes.extend((r.token, r.xid) for r in requests if r.token and r.error)

    def advance_prepared_transaction(self, keys=None):
        """Prepares a transaction, or commits the previous one, which may be of an earlier term or never prepared."""
        if token := self.prepared_token:
            commit = self.session.execute("commit_prepared", f"COMMIT PREPARED '{token}'", token=token)
            if commit.error in (None, "42704"):
                self.prepared_token = None
        elif self.begin() and not (write := self.write(keys or self.choose_write_keys(0), is_autocommit=False)).error:
            self.prepared_token = write.token
            self.session.execute("prepare", f"PREPARE TRANSACTION '{write.token}'", token=write.token)

    def fetch_sequence_value(self):
        if self.random.random() < 0.5:
            self.begin()  # The caller rolls back.
        self.session.execute("nextval", schema.format_value_query("nextval('counter')"))

    def query_outcome(self):
        """Asks about an interrupted transaction or else any recent one, which may still be running."""
        try:
            token, xid = self.shared.interrupted_writes.popleft()
        except IndexError:
            token, xid = self.random.choice(self.shared.recent_writes or [("", None)])
        if xid:
            self.session.execute("xact_status", schema.format_value_query(f"pg_xact_status('{xid}')"), token=token)
        if token.startswith("tagged-"):
            if self.random.random() < 0.3:
                self.begin()  # The verdict must survive the caller's rollback.
            statement = schema.format_value_query(f"baton.get_outcome('{token}')")
            if not self.session.execute("get_outcome", statement, token=token).error and self.random.random() < 0.3:
                self.reuse_token(token)

    def reuse_token(self, token):
        """Tags a transaction with a resolved token, which must fail. The caller rolls back."""
        if self.session.is_in_transaction() or self.begin():
            self.session.execute("reuse_token", f"SELECT FROM baton.tag_transaction('{token}')", token=token)


class BulkClient(MixedClient):
    """Replaces, rewrites and reads a whole table, which creates, truncates and drops relation files."""

    def use_session(self):
        keys = [schema.BULK_KEY]
        weights = {
            lambda: self.write(keys): 1,
            lambda: self.write_in_transaction(keys, self.random.choice(["commit", "rollback"]), self.pause): 1,
            lambda: self.advance_prepared_transaction(keys): 1,
            self.read_bulk: 3,
            self.run_maintenance: 1,
        }
        while not self.pause():
            self.repeat_actions({self.advance_prepared_transaction: 1} if self.prepared_token else weights, 1)

    def pause(self):
        """Also keeps transactions with new relations open or prepared for long enough that swaps interrupt them."""
        return self.shared.sleep(self.random.uniform(0, 1.5))

    def run_maintenance(self):
        self.session.execute("maintenance", self.random.choice(schema.MAINTENANCE_STATEMENTS))


class IdleClient(Client):
    """Holds a connection, also inside a transaction, and uses it as soon as another client has seen a later term."""

    settings = "-c lock_timeout=1s"

    def use_session(self):
        pause = self.wait_for_later_term
        if self.random.random() < 0.35:
            self.write_in_transaction(self.choose_write_keys(0), pause=pause)
        elif self.random.random() < 0.2:
            self.read_twice(pause)
        else:
            pause()
            self.random.choice([self.read, self.read, self.read_through_error, self.read_through_copy, self.write])()

    def wait_for_later_term(self):
        for _ in range(self.random.randint(200, 1000)):
            if self.shared.latest_term > self.session.term or self.shared.sleep(0.02):
                return


class ReplicaClient(Client):
    is_replica = True
    settings = ""

    def use_session(self):
        weights = {
            self.read: 20,
            self.read_twice: 1,
            self.read_at_position: 3,
            lambda: self.publish_position(self.read()): 2,
            self.read_bulk: 0.3,
            self.audit: 0.05,
        }
        self.read()
        self.repeat_actions(weights, self.random.choice([1, 5, 20, 100]))

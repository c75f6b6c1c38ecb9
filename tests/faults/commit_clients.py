"""Clients whose commit is apart from their statements, so that faults fall between the two. None repeats a request."""

from faults import schema
from faults.session import SessionClosed
from faults.session_clients import PortableClient

MAX_PAUSE_SECONDS = 0.3


class DeferredClient(PortableClient):
    """Spends most of its time in the deferred constraint check of a commit, which some of its writes violate."""

    has_temporary_table = False

    def use_session(self):
        self.session.is_portable = True
        self.write_repeatedly(action_count=100_000)

    def write_repeatedly(self, action_count):
        weights = {lambda: self.write_deferred(True): 2, lambda: self.write_deferred(False): 2, self.get_state: 1}
        self.repeat_actions(weights, action_count)

    def write_deferred(self, is_autocommit):
        token, keys, is_valid = self.make_token(), self.choose_write_keys(0), self.random.random() < 0.8
        delay_seconds = self.random.uniform(0, MAX_PAUSE_SECONDS)
        statement = schema.format_deferred_write(token, keys, delay_seconds, is_valid, self.has_temporary_table)
        fields = {"token": token, "keys": keys, "is_autocommit": is_autocommit, "violates_constraint": not is_valid}
        fields["state"] = {"temporary_table": token} if self.has_temporary_table else None
        if not is_autocommit and not self.begin():
            return
        try:
            if not self.session.execute("write", statement, **fields).error and not is_autocommit:
                self.session.execute("commit", "COMMIT", token=token)
        except SessionClosed:
            self.shared.interrupted_writes.append((token, None))
            raise


class TemporaryTableClient(DeferredClient):
    """Also updates a temporary table in each write. Its backend commits the removal of that table when it exits."""

    has_temporary_table = True
    stays_connected = False

    def use_session(self):
        statement = "CREATE TEMP TABLE scratch AS SELECT 'initial' AS token"
        if not self.session.execute("set_state", statement, state={"temporary_table": "initial"}).error:
            self.write_repeatedly(action_count=50)


class IdlePipelineClient(PortableClient):
    """Reads the result of a write, and is then idle before the Sync that commits it."""

    def use_session(self):
        self.session.is_portable = True
        self.repeat_actions({self.write_with_late_sync: 4, self.get_state: 1}, 100_000)

    def write_with_late_sync(self):
        token, keys = self.make_token(), self.choose_write_keys(0)
        write = self.session.make_request("write", token=token, keys=keys)
        statement = schema.format_write(token, keys, self.random)
        pause_seconds = self.random.uniform(0, MAX_PAUSE_SECONDS)
        try:
            self.session.execute_idle_pipeline(write, statement, lambda: self.shared.sleep(pause_seconds))
        except SessionClosed:
            self.shared.interrupted_writes.append((token, write.xid))
            raise

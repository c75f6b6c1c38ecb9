"""The clients of the list workload. None repeats a request, except for COMMIT PREPARED."""

import time

from faults import lists, schema
from faults.clients import Client


class ListClient(Client):
    def prepare_statements(self):
        return not any(self.prepare_statement(statement).error for statement in lists.STATEMENTS)

    def prepare_statement(self, statement):
        name = get_statement_name(statement)
        return self.session.execute("set_state", lambda pgconn: pgconn.send_prepare(name, statement.encode()))

    def execute_statement(self, kind, statement, parameters, **fields):
        """Sends `statement` as a named or as an unnamed prepared statement."""
        values = [str(parameter).encode() for parameter in parameters]
        senders = [
            lambda pgconn: pgconn.send_query_prepared(get_statement_name(statement), values),
            lambda pgconn: pgconn.send_query_params(statement.encode(), values),
        ]
        return self.session.execute(kind, self.random.choice(senders), **fields)

    def make_token(self):
        return f"plain-{self.name}-{next(self.counter)}"

    def read_lists(self, active_keys, **fields):
        if self.random.random() < 0.7:
            key = self.random.choice(active_keys)
            return self.execute_statement("list_read", lists.READ_ONE, [key], keys=[key], **fields)
        first_key, last_key = sorted(self.random.sample(active_keys, 2))
        keys = list(range(first_key, last_key + 1))
        return self.execute_statement("list_read", lists.READ_RANGE, [first_key, last_key], keys=keys, **fields)


class ListReaderClient(ListClient):
    """Never waits for a commit of its own, so it still reads while other commits are visible but not durable."""

    def use_session(self):
        self.session.is_portable = not self.is_replica
        if self.prepare_statements():
            self.repeat_actions({self.read_in_autocommit: 6, self.read_in_transaction: 1}, 1000)

    def read_in_autocommit(self):
        self.read_lists(lists.list_active_keys(time.monotonic()), token=self.make_token(), is_autocommit=True)

    def read_in_transaction(self):
        token, keys = self.make_token(), lists.list_active_keys(time.monotonic())
        if self.begin(lists.REPEATABLE_READ if self.is_replica else lists.get_isolation_level(keys[0])):
            if not any(self.read_lists(keys, token=token).error for _ in range(3)):
                self.session.execute("list_commit", "COMMIT", token=token)


class ReplicaListClient(ListReaderClient):
    is_replica = True
    settings = ""


class ListWriterClient(ListClient):
    prepared_token = None

    def use_session(self):
        self.session.is_portable = True
        if self.prepare_statements():
            self.repeat_actions({self.run_transaction: 12, self.append_in_autocommit: 3, self.identify_term: 1}, 1000)

    def identify_term(self):
        self.session.execute("identify", schema.IDENTIFY)

    def append_item(self, key, **fields):
        item, statement = self.random.randbytes(6).hex(), self.random.choice(lists.APPENDS)
        fields["is_upsert"] = "ON CONFLICT" in statement
        return self.execute_statement("list_append", statement, [key, item], keys=[key], value=item, **fields)

    def append_in_autocommit(self):
        key = self.random.choice(lists.list_active_keys(time.monotonic()))
        if lists.get_isolation_level(key) != lists.SERIALIZABLE:  # That level holds only if every writer uses it.
            self.append_item(key, token=self.make_token(), is_autocommit=True)

    def append_in_savepoint(self, key, token):
        """Returns the last request that it sent."""
        is_rolled_back = self.random.random() < 0.5
        if (request := self.session.execute("savepoint", "SAVEPOINT step")).error:
            return request
        if (request := self.append_item(key, token=token, is_rolled_back=is_rolled_back)).error:
            return request
        return self.session.execute("savepoint", "ROLLBACK TO step" if is_rolled_back else "RELEASE step")

    def run_transaction(self):
        if self.prepared_token:
            return self.commit_prepared_transaction()
        token, keys = self.make_token(), lists.list_active_keys(time.monotonic())
        if not self.begin(lists.get_isolation_level(keys[0])):
            return
        steps = [
            lambda key: self.read_lists(keys, token=token),
            lambda key: self.append_item(key, token=token),
            lambda key: self.append_in_savepoint(key, token),
        ]
        # Appends in ascending key order cannot deadlock.
        for key in sorted(self.random.choices(keys, k=self.random.randint(2, 5))):
            if self.random.choices(steps, [5, 4, 1])[0](key).error:
                return
        if self.random.random() < 0.1:
            self.prepared_token = token
            self.execute_two_phase_command("list_prepare", "PREPARE TRANSACTION")
        elif self.random.random() < 0.9:  # Otherwise the caller rolls back.
            self.session.execute("list_commit", "COMMIT", token=token)

    def execute_two_phase_command(self, kind, command):
        """The log has no reply for such a command, so a crash during it may end the session with 08007."""
        self.session.is_portable = False
        request = self.session.execute(kind, f"{command} '{self.prepared_token}'", token=self.prepared_token)
        self.session.is_portable = True
        return request

    def commit_prepared_transaction(self):
        if self.execute_two_phase_command("list_commit_prepared", "COMMIT PREPARED").error in (None, "42704"):
            self.prepared_token = None


def get_statement_name(statement):
    return f"list_{lists.STATEMENTS.index(statement)}".encode()

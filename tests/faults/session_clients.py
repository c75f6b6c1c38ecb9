"""Clients that carry session state through swaps, and that watch other clients' commits. None repeats a request."""

from faults import schema
from faults.clients import HOT_KEYS, Client
from faults.session import SessionClosed


class PortableClient(Client):
    """Keeps its connection for as long as it can, with a setting, prepared statements and currval()."""

    stays_connected = True

    def use_session(self):
        self.session.is_portable = True
        self.use_state(action_count=100_000)

    def use_state(self, action_count):
        if self.prepare("write", schema.STATEFUL_WRITE).error:
            return
        self.has_marker_statement = False
        weights = {
            self.get_state: 8,
            self.change_setting: 2,
            self.change_marker_statement: 2,
            self.read: 2,
            self.write_with_state: 8,
            lambda: self.write_with_state(ending="commit"): 3,
            lambda: self.write_with_state(ending="rollback"): 1,
        }
        self.repeat_actions(weights, action_count)

    def prepare(self, name, text, **state):
        return self.session.execute(
            "set_state", lambda pgconn: pgconn.send_prepare(name.encode(), text.encode()), state=state
        )

    def get_state(self):
        self.session.execute("get_state", schema.GET_STATE)

    def change_setting(self):
        value = self.make_token()
        self.session.execute("set_state", f"SET history.setting = '{value}'", state={"setting": value})

    def change_marker_statement(self):
        """Prepared statements survive the rollback of their transaction, by the caller or by a swap."""
        if self.random.random() < 0.5 and not self.begin():
            return
        if self.has_marker_statement:
            request = self.session.execute("set_state", "DEALLOCATE marker", state={"statement": None})
        else:
            text = f"SELECT '{self.make_token()}'"
            request = self.prepare("marker", text, statement=text)
        self.has_marker_statement ^= not request.error

    def write_with_state(self, ending=None):
        """Every client of this kind updates the same hot row."""
        token, keys = self.make_token(), [HOT_KEYS[0], *self.choose_write_keys(0)]
        sets_state, notifies, has_ticket = (self.random.random() < 0.4 for _ in range(3))
        has_ticket = has_ticket and not self.session.execute("ticket", f"INSERT INTO ticket VALUES ('{token}')").error
        if ending and not self.begin():
            return
        if has_ticket:
            self.shared.ticket_writes.append((token, None))
        parameters = [str(value).encode() for value in (token, f"{{{keys[0]},{keys[1]}}}", sets_state, notifies)]
        fields = {"token": token, "keys": keys, "is_autocommit": not ending, "notifies": notifies}
        fields["state"] = {"setting": token} if sets_state else None
        try:
            write = self.session.execute(
                "write", lambda pgconn: pgconn.send_query_prepared(b"write", parameters), **fields
            )
            if ending and not write.error:
                if has_ticket:
                    self.shared.ticket_writes.append((token, write.xid))
                self.session.execute(ending, ending.upper(), token=token)
        except SessionClosed:
            self.shared.interrupted_writes.append((token, None))
            raise


class PinnedClient(PortableClient):
    """Also holds state that a swap can lose, in which case it must be disconnected."""

    stays_connected = False

    def use_session(self):
        value = str(self.random.randrange(2**31))
        choices = [
            ("temporary_table", value, f"CREATE TEMP TABLE scratch AS SELECT '{value}'"),
            ("advisory_lock", value, f"SELECT FROM pg_advisory_lock_shared({value})"),
            ("cursor", value, f'DECLARE "{value}" CURSOR WITH HOLD FOR SELECT 1'),
            *[("channel", "writes", "LISTEN writes")] * 3,
        ]
        name, value, statement = self.random.choice(choices)
        if not self.session.execute("set_state", statement, state={name: value}).error:
            self.use_state(action_count=self.random.choice([3, 200]))


class ObserverClient(Client):
    """Asks whether a write has committed while it does so, in ways that return none of its rows."""

    def use_session(self):
        self.session.is_portable = True
        self.repeat_actions({self.observe_write: 1}, 100_000)

    def observe_write(self):
        if not self.shared.ticket_writes:
            return
        token, xid = self.shared.ticket_writes[-1]
        if xid and self.random.random() < 0.5:
            self.session.execute("xact_status", schema.format_value_query(f"pg_xact_status('{xid}')"), token=token)
            return
        statements = [
            f"SELECT FROM ticket WHERE token = '{token}'",
            f"SELECT FROM ticket WHERE token = '{token}' FOR KEY SHARE",
            # It fails with 23505 after the commit, and with 22012 before it.
            f"INSERT INTO receipt VALUES ('{token}') RETURNING 1 / (length(token) * 0)",
        ]
        self.session.execute("observe", self.random.choice(statements), token=token)


class CachedSequenceClient(PortableClient):
    """Takes values from a range that its session has reserved, also in transactions that it rolls back."""

    def use_session(self):
        self.session.is_portable = True
        self.repeat_actions({self.fetch_cached_value: 4, self.get_state: 1}, self.random.choice([20, 1000]))

    def fetch_cached_value(self):
        if self.random.random() < 0.5 or self.begin():
            self.session.execute("cached_nextval", schema.format_value_query("nextval('cached_counter')"))

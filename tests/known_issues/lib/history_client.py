"""A libpq connection with a timeout on every wait, which keeps the SQLSTATE of fatal errors. Needs psycopg 3."""

import select
import time

from psycopg import OperationalError, pq

CONNECTION_LOST, CLIENT_TIMEOUT, CONNECT_FAILED = "lost", "timeout", "connect"


class SqlError(Exception):
    def __init__(self, sqlstate, message):
        super().__init__(f"{sqlstate}: {message}")
        self.sqlstate, self.message = sqlstate, " ".join(message.split())[:240]

    def is_outcome_unknown(self):
        return self.sqlstate in ("08007", CONNECTION_LOST, CLIENT_TIMEOUT)


class Connection:
    def __init__(self, connection_string, timeout_seconds=60):
        self.timeout_seconds, self.fatal_error, self.statement_names = timeout_seconds, None, {}
        self.handle = pq.PGconn.connect(f"{connection_string} connect_timeout={int(timeout_seconds)}".encode())
        if self.handle.status != pq.ConnStatus.OK:
            message = self.handle.error_message.decode(errors="replace")
            self.handle.finish()
            raise SqlError(CONNECT_FAILED, message.partition("failed: ")[2] or message)
        self.handle.notice_handler = self.save_fatal_notice

    def save_fatal_notice(self, result):
        """libpq reports an error that arrives on an idle connection as a notice."""
        if result.error_field(pq.DiagnosticField.SEVERITY_NONLOCALIZED) == b"FATAL":
            self.fatal_error = self.make_error(result)

    @staticmethod
    def make_error(result):
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
        return SqlError(
            sqlstate.decode() if sqlstate else CONNECTION_LOST, result.error_message.decode(errors="replace")
        )

    def is_open(self):
        return self.handle.status == pq.ConnStatus.OK

    def is_in_transaction(self):
        return self.handle.transaction_status in (pq.TransactionStatus.INTRANS, pq.TransactionStatus.INERROR)

    def close(self):
        self.handle.finish()

    def receive_result(self):
        deadline = time.monotonic() + self.timeout_seconds
        while self.handle.is_busy():
            poller = select.poll()
            poller.register(self.handle.socket, select.POLLIN)
            if not poller.poll(max(deadline - time.monotonic(), 0) * 1000):
                self.close()
                raise SqlError(CLIENT_TIMEOUT, f"no reply within timeout_seconds={self.timeout_seconds}")
            self.handle.consume_input()
        return self.handle.get_result()

    def receive_rows(self):
        """Reads one request's results. Returns the rows of the last one that has columns, or raises the first error."""
        rows, error = [], None
        try:
            while (result := self.receive_result()) is not None:
                if result.status == pq.ExecStatus.FATAL_ERROR:
                    error = error or self.make_error(result)
                elif result.nfields:
                    rows = [
                        [
                            None if (value := result.get_value(row, column)) is None else bytes(value).decode()
                            for column in range(result.nfields)
                        ]
                        for row in range(result.ntuples)
                    ]
                self.command_status = (result.command_status or b"").decode()
        except OperationalError as exception:
            error = error or SqlError(CONNECTION_LOST, str(exception))
            self.close()
        if error:
            raise self.fatal_error if self.fatal_error and error.sqlstate == CONNECTION_LOST else error
        return rows

    def call_libpq(self, function, *arguments):
        try:
            function(*arguments)
        except OperationalError as exception:
            self.close()
            raise self.fatal_error or SqlError(CONNECTION_LOST, str(exception))

    def execute(self, statement, *parameters, prepare=False):
        """Uses the simple protocol without parameters, and a named statement with prepare=True."""
        values = [str(parameter).encode() for parameter in parameters]
        if prepare:
            if statement not in self.statement_names:
                name = f"statement_{len(self.statement_names)}".encode()
                self.call_libpq(self.handle.send_prepare, name, statement.encode())
                self.receive_rows()
                self.statement_names[statement] = name
            self.call_libpq(self.handle.send_query_prepared, self.statement_names[statement], values)
        elif parameters:
            self.call_libpq(self.handle.send_query_params, statement.encode(), values)
        else:
            self.call_libpq(self.handle.send_query, statement.encode())
        return self.receive_rows()

    def execute_pipeline(self, requests):
        """Sends each (statement, parameters) with a Sync of its own. Yields the rows or the SqlError of each."""
        remaining_count = len(requests)
        try:
            self.call_libpq(self.handle.enter_pipeline_mode)
            for statement, parameters in requests:
                self.call_libpq(
                    self.handle.send_query_params, statement.encode(), [str(value).encode() for value in parameters]
                )
                self.call_libpq(self.handle.pipeline_sync)
            while remaining_count:
                try:
                    outcome = self.receive_rows()
                except SqlError as error:
                    outcome = error
                # An implicit transaction commits at its Sync, so its rows count only once that is acknowledged.
                try:
                    result = self.receive_result() if self.is_open() else None
                except OperationalError:
                    result = None
                if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
                    outcome = outcome if isinstance(outcome, SqlError) else self.make_error(result)
                if result is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
                    if isinstance(outcome, SqlError):
                        remaining_count -= 1
                        yield outcome
                    raise SqlError(CONNECTION_LOST, "the pipeline ended before its Sync")
                remaining_count -= 1
                yield outcome
            self.call_libpq(self.handle.exit_pipeline_mode)
        except SqlError as error:
            self.close()
            for _ in range(remaining_count):
                yield error if error.is_outcome_unknown() else SqlError(CONNECTION_LOST, error.message)

"""A libpq connection that records every request and result.

It uses libpq directly because psycopg's execute() drops the SQLSTATE of a fatal error.
"""

import contextlib
import json
import select
import threading
import time

import psycopg
from psycopg.pq import ConnStatus, DiagnosticField, ExecStatus, PGconn, TransactionStatus

from faults import lists, schema
from faults.history import CLIENT_TIMEOUT, CONNECTION_LOST, Request

CLIENT_TIMEOUT_SECONDS = 60
# A proxy's machine that loses power closes no connection, so only keepalive probes end an outstanding request.
KEEPALIVE_OPTIONS = "keepalives_idle=1 keepalives_interval=1 keepalives_count=5"
DATA_ERROR = "22P02"  # A read through an error: the message of a failed cast contains the registers.


class SessionClosed(Exception):
    def __init__(self, error=CONNECTION_LOST, message=None):
        self.error, self.message = error, message


def store_payload(request, payload):
    for name, value in json.loads(payload).items():
        setattr(request, name, value)


class Session:
    def __init__(self, name, writer, proxy, is_replica):
        self.name, self.writer, self.proxy, self.is_replica = name, writer, proxy, is_replica
        self.term = self.transaction_term = None
        self.is_portable = False
        self.pgconn = None

    def make_request(self, kind, **fields):
        fields.update(proxy=self.proxy, is_replica=self.is_replica, session_term=self.term)
        if self.pgconn and self.is_in_transaction():
            fields.update(is_in_transaction=True, transaction_term=self.transaction_term)
        fields.update(is_portable=self.is_portable)
        return Request(kind, self.name, time.monotonic(), **fields)

    def record(self, request):
        request.end = time.monotonic()
        self.term = request.term or self.term
        self.writer.append(request)
        self.transaction_term = (request.term or self.transaction_term) if self.is_in_transaction() else None
        while self.pgconn and (notification := self.pgconn.notifies()):
            token = notification.extra.decode()
            self.writer.append(Request("notification", self.name, request.end, request.end, token=token))

    def connect(self, conninfo, schema_name):
        request = self.make_request("connect")
        self.pgconn = PGconn.connect(
            f"{conninfo} {KEEPALIVE_OPTIONS} connect_timeout={CLIENT_TIMEOUT_SECONDS}".encode()
        )
        if self.pgconn.status != ConnStatus.OK:
            request.error, request.message = CONNECTION_LOST, self.pgconn.error_message.decode(errors="replace")
        self.record(request)
        if request.error:
            raise SessionClosed()
        self.pgconn.nonblocking = 1
        # Every later statement fails with an undocumented error if the session loses this setting.
        if self.execute("configure", f"SET search_path = {schema_name}").error:
            raise SessionClosed()
        if not self.is_replica and self.execute("identify", schema.IDENTIFY).error:
            raise SessionClosed()

    def close(self):
        self.pgconn.finish()

    def is_in_transaction(self):
        return self.pgconn.transaction_status in (TransactionStatus.INTRANS, TransactionStatus.INERROR)

    def execute(self, kind, statement, cancel_delay=None, **fields):
        """Runs one statement and returns its record. Raises SessionClosed after recording a lost connection.

        statement is SQL text, or a function that sends the request on a PGconn.
        """
        request = self.make_request(kind, sends_cancel=cancel_delay is not None, **fields)
        has_result = False
        try:
            with self.translate_errors():
                if callable(statement):
                    statement(self.pgconn)
                else:
                    self.pgconn.send_query(statement.encode())
                if cancel_delay is not None:
                    schedule_cancel(self.pgconn.get_cancel(), cancel_delay)
                while result := self.read_result(request):
                    if result.status == ExecStatus.COPY_OUT:
                        self.read_copy(request)
                    elif not has_result:
                        self.store_result(request, result)
                        has_result = True
                if self.pgconn.status != ConnStatus.OK:
                    raise SessionClosed()
        except SessionClosed as closed:
            if not has_result:
                request.error, request.message = closed.error, closed.message
            raise
        finally:
            self.record(request)
        return request

    def execute_pipeline(self, requests, statements):
        """Sends each statement with its own Sync. A fatal error applies to every request that is still outstanding."""
        outstanding = list(requests)
        try:
            with self.translate_errors():
                self.pgconn.enter_pipeline_mode()
                for statement in statements:
                    self.pgconn.send_query_params(statement.encode(), None)
                    self.pgconn.pipeline_sync()
                while outstanding:
                    result = self.read_result(outstanding[0])
                    if result is None and self.pgconn.status != ConnStatus.OK:
                        raise SessionClosed()
                    if result and result.status == ExecStatus.PIPELINE_SYNC:
                        self.record(outstanding.pop(0))
                    elif result:
                        self.store_result(outstanding[0], result)
                self.pgconn.exit_pipeline_mode()
        except SessionClosed as closed:
            for request in outstanding:
                request.error, request.message = closed.error, closed.message
                self.record(request)
            raise

    def execute_idle_pipeline(self, write, statement, pause):
        """Reads the result of `statement` after a Flush, calls `pause`, and records the Sync as the write's commit."""
        request = write
        try:
            with self.translate_errors():
                self.pgconn.enter_pipeline_mode()
                self.pgconn.send_query_params(statement.encode(), None)
                self.pgconn.send_flush_request()
                while result := self.read_result(write):
                    self.store_result(write, result)
                if self.pgconn.status != ConnStatus.OK:
                    raise SessionClosed()
                self.record(write)
                pause()
                request = self.make_request("rollback" if write.error else "commit", token=write.token)
                request.is_in_transaction = True
                self.pgconn.pipeline_sync()
                while not (result := self.read_result(request)) or result.status != ExecStatus.PIPELINE_SYNC:
                    if result:
                        self.store_result(request, result)
                    elif self.pgconn.status != ConnStatus.OK:
                        raise SessionClosed()
                self.pgconn.exit_pipeline_mode()
        except SessionClosed as closed:
            request.error, request.message = closed.error, closed.message
            raise
        finally:
            self.record(request)

    @contextlib.contextmanager
    def translate_errors(self):
        try:
            yield
        except psycopg.OperationalError as error:
            raise SessionClosed(CONNECTION_LOST, str(error))

    def wait_for_input(self, request):
        poller = select.poll()
        poller.register(self.pgconn.socket, select.POLLIN | (select.POLLOUT if self.pgconn.flush() else 0))
        if not poller.poll(1000 * max(request.start + CLIENT_TIMEOUT_SECONDS - time.monotonic(), 0)):
            raise SessionClosed(CLIENT_TIMEOUT)
        self.pgconn.consume_input()

    def read_result(self, request):
        while self.pgconn.is_busy():
            self.wait_for_input(request)
        return self.pgconn.get_result()

    def read_copy(self, request):
        while (chunk := self.pgconn.get_copy_data(1))[0] != -1:
            if chunk[0] == 0:
                self.wait_for_input(request)
            else:
                store_payload(request, bytes(chunk[1]))

    def store_result(self, request, result):
        if result.status != ExecStatus.FATAL_ERROR:
            if request.kind == "observe" and not result.ntuples:  # The write has deleted its ticket.
                request.value = "committed"
            if request.kind in lists.STATEMENT_KINDS:
                rows = range(result.ntuples)
                request.lists = [[int(result.get_value(row, 0)), result.get_value(row, 1).decode()] for row in rows]
            elif result.ntuples and result.nfields and (payload := result.get_value(0, 0)):
                store_payload(request, payload)
            return
        fields = (DiagnosticField.SQLSTATE, DiagnosticField.SEVERITY_NONLOCALIZED, DiagnosticField.MESSAGE_PRIMARY)
        sqlstate, severity, message = ((result.error_field(field) or b"").decode() for field in fields)
        if not sqlstate or severity != "ERROR":
            raise SessionClosed(sqlstate or CONNECTION_LOST, message)
        if sqlstate == DATA_ERROR and request.kind == "read":
            store_payload(request, message[message.index("{") : -1])
        else:
            request.error, request.message = sqlstate, message


def schedule_cancel(cancel, delay):
    """PQcancel has no timeout. It runs in a daemon thread, so that a lost proxy cannot block the recorder's exit."""
    timer = threading.Timer(delay, send_cancel, [cancel])
    timer.daemon = True
    timer.start()


def send_cancel(cancel):
    with contextlib.suppress(psycopg.OperationalError):
        cancel.cancel()

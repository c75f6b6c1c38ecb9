"""Runs commands of the CLI and adds the successful ones to the history."""

import json
import time
import uuid

import psycopg
from psycopg.conninfo import conninfo_to_dict

from faults import schema
from faults.history import RecordWriter, Request
from faults.session import KEEPALIVE_OPTIONS


class CommandRecorder:
    def __init__(self, run_command, directory, tenants):
        """run_command takes the CLI's arguments, and returns its standard output or raises an exception."""
        self.run_command = run_command
        self.writers = {name: RecordWriter(directory / f"{name}.commands.requests.jsonl") for name in tenants}

    def record(self, tenant, kind, start, end, **fields):
        self.writers[tenant].append(Request(kind, kind, start, end, **fields))

    def get_status(self):
        start = time.monotonic()
        status = json.loads(self.run_command("status", "--json"))
        end = time.monotonic()
        terms = {tenant["name"]: tenant["term"] for tenant in status["tenants"]}
        for name in self.writers:
            self.record(name, "status", start, end, term=terms.get(name))
        return status

    def swap_primary(self, tenant):
        start = time.monotonic()
        self.run_command("tenant", "swap", tenant)
        self.record(tenant, "swap", start, time.monotonic())

    def connect(self, tenant):
        url = self.run_command("tenant", "url", tenant).strip()
        options = conninfo_to_dict(KEEPALIVE_OPTIONS)
        return psycopg.connect(url, autocommit=True, options="-c search_path=history_check", **options)

    def read_branch(self, tenant, is_at_lsn):
        """Creates a branch, records its registers, writes an entry that the source must not get, and deletes it.

        The record's interval contains the branch point.
        """
        branch = f"branch-{uuid.uuid4().hex[:8]}"
        arguments = ["tenant", "branch", tenant, branch, "--set=shared_buffers=128MB"]
        start = time.monotonic()
        if is_at_lsn:
            with self.connect(tenant) as connection:
                connection.execute(schema.format_read([0], is_replica=False))
                lsn = connection.execute(schema.SELECT_POSITION).fetchone()[0]["value"]
            end = time.monotonic()
            self.run_command(*arguments, "--at", lsn)
        else:
            self.run_command(*arguments)
            end = time.monotonic()
        try:
            with self.connect(branch) as connection:
                rows = [row[0] for row in connection.execute(schema.SELECT_REGISTERS)]
                self.record(tenant, "branch", start, end, rows=rows)
                connection.execute("INSERT INTO entry VALUES (0, 0, %s, 0, 0, '')", [branch])
        finally:
            self.run_command("tenant", "delete", branch)

"""Runs commands of the CLI and adds the successful ones to the history."""

import json
import time
import uuid

from faults import schema
from faults.history import RecordWriter, Request
from faults.recorder import connect_to_schema, read_registers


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

    def get_url(self, tenant):
        return self.run_command("tenant", "url", tenant).strip()

    def read_branch(self, tenant, is_at_lsn):
        """Creates a branch, records its registers, writes an entry that the source must not get, and deletes it.

        The record's interval contains the branch point.
        """
        branch = f"branch-{uuid.uuid4().hex[:8]}"
        arguments = ["tenant", "branch", tenant, branch, "--set=shared_buffers=128MB"]
        start = time.monotonic()
        if is_at_lsn:
            with connect_to_schema(self.get_url(tenant)) as connection:
                connection.execute(schema.format_read([0], is_replica=False))
                lsn = connection.execute(schema.SELECT_POSITION).fetchone()[0]["value"]
            end = time.monotonic()
            self.run_command(*arguments, "--at", lsn)
        else:
            self.run_command(*arguments)
            end = time.monotonic()
        self.read_and_purge_branch(tenant, branch, start, end)

    def read_and_purge_branch(self, tenant, branch, start, end):
        try:
            self.record(tenant, "branch", start, end, rows=read_registers(url := self.get_url(branch)))
            with connect_to_schema(url) as connection:
                connection.execute("INSERT INTO entry VALUES (0, 0, %s, 0, 0, '')", [branch])
        finally:
            self.run_command("tenant", "delete", branch, "--purge")

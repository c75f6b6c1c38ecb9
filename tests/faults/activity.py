"""Clients that sample pg_stat_activity during slow requests, as evidence that a statement is running and not held."""

import time

from faults import schema
from faults.clients import Client

SAMPLE_INTERVAL_SECONDS = 0.25


def format_sample(pids):
    return f"""SELECT json_build_object('value', coalesce(json_agg(json_build_array(
        pid, {schema.format_execution("query_start")}, wait_event)), '[]'), {schema.EXECUTION_FIELD})
      FROM pg_stat_activity WHERE state = 'active' AND pid = ANY({schema.format_keys(pids)})"""


class ActivityClient(Client):
    settings = ""

    def list_slow_pids(self):
        latest_start = time.monotonic() - SAMPLE_INTERVAL_SECONDS
        requests = [session.outstanding_request for session in self.shared.sessions.copy().values()]
        return [r.pid for r in requests if r and r.is_replica == self.is_replica and r.start < latest_start]

    def use_session(self):
        while not self.shared.sleep(SAMPLE_INTERVAL_SECONDS):
            if (pids := self.list_slow_pids()) and not self.session.execute("activity", format_sample(pids)).value:
                if self.is_replica and self.random.random() < 0.3:
                    return  # The next connection may reach the replica that runs the request.


class ReplicaActivityClient(ActivityClient):
    is_replica = True

"""Datagrams between all machines. They reveal the faults that are injected from outside, and carry the events of
each machine to the recording one. Times are seconds from the start of the run.
"""

import contextlib
import dataclasses
import itertools
import json
import socket
import threading
import time
import uuid

PORT = 7500
INTERVAL_SECONDS = 0.05
SILENCE_SECONDS = 0.8
DELAY_SECONDS, MIN_DELAYED_SECONDS = 0.015, 3
MIN_LOST_DATAGRAMS, MAX_LOSS_GAP_SECONDS = 3, 3
REPORT_SECONDS = 60  # How long an event is repeated after its end.


@dataclasses.dataclass(slots=True)
class Event:
    action: str  # Of a Step, or silence, restart, delay, loss, slow_disk, recovery or exit.
    host: str
    start: float
    end: float = None
    role: str = None
    observer: str = None  # The host that got late datagrams or none; None for the recording machine.
    evidence: str = None
    failure: str = None


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Peer:
    """Derives events from the arrival times of one host's datagrams."""

    def __init__(self, host, observer):
        self.host, self.observer = host, observer
        self.last_time = self.incarnation = self.last_prompt_time = None
        self.min_delay = float("inf")  # Includes the difference of the clocks.
        self.last_index, self.loss_times = None, []

    def receive(self, message, now):
        previous_time, self.last_time = self.last_time or now, now
        previous_incarnation, self.incarnation = self.incarnation, message["incarnation"]
        has_restarted = previous_incarnation not in (None, self.incarnation)
        if has_restarted or now - previous_time > SILENCE_SECONDS:
            yield self.make_event("restart" if has_restarted else "silence", previous_time, "no datagram arrived")
            self.last_prompt_time, self.last_index = now, None
        if not self.observer:
            yield from self.detect_loss(message["index"], now)
        self.min_delay = min(self.min_delay, now - message["time"])
        if now - message["time"] < self.min_delay + DELAY_SECONDS:
            if now - (self.last_prompt_time or now) > MIN_DELAYED_SECONDS and not self.observer:
                yield self.make_event("delay", self.last_prompt_time, "every datagram was late")
            self.last_prompt_time = now

    def detect_loss(self, index, now):
        if self.loss_times and now - self.loss_times[-1] > MAX_LOSS_GAP_SECONDS:
            if (count := len(self.loss_times)) >= MIN_LOST_DATAGRAMS:
                yield self.make_event("loss", self.loss_times[0], f"{count} datagrams did not arrive")
            self.loss_times = []
        if self.last_index is not None:
            self.loss_times += [now] * (index - self.last_index - 1)
        self.last_index = index

    def make_event(self, action, start, evidence):
        return Event(action, self.host, start, self.last_time, observer=self.observer, evidence=evidence)


class Probe:
    def __init__(self, own_host, hosts, get_time):
        """own_host is None on the recording machine, whose address the others learn from its datagrams."""
        self.own_host, self.get_time = own_host, get_time
        self.peers = {host: Peer(host, own_host) for host in hosts if host != own_host}
        self.events, self.recorder_address = {}, None
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((own_host or "", PORT))
        start_thread(self.send_datagrams)
        start_thread(self.receive_datagrams)

    def add_event(self, event, clock_offset=0):
        key = event.action, event.host, event.start, event.role, event.observer
        event.start, event.end = event.start + clock_offset, event.end and event.end + clock_offset
        self.events[key] = event
        return event

    def list_events(self):
        return list(self.events.values())

    @contextlib.contextmanager
    def record_event(self, action, role):
        event = self.add_event(Event(action, self.own_host, self.get_time(), role=role))
        try:
            yield event
        finally:
            event.end = self.get_time()

    def send_message(self, message, address):
        with contextlib.suppress(OSError):
            self.socket.sendto(json.dumps(message).encode(), socket.MSG_DONTWAIT, address)

    def send_datagrams(self):
        addresses, incarnation = [(socket.gethostbyname(host), PORT) for host in self.peers], uuid.uuid4().hex
        for index in itertools.count():
            now = self.get_time()
            message = {"host": self.own_host, "incarnation": incarnation, "index": index, "time": now}
            for address in addresses:
                self.send_message(message, address)
            if index % 5 == 0:
                events = [event for event in self.list_events() if (event.end or now) > now - REPORT_SECONDS]
                message["events"] = [dataclasses.astuple(event) for event in events if self.own_host]
            if self.recorder_address:
                self.send_message(message, self.recorder_address)
            time.sleep(INTERVAL_SECONDS)

    def receive_datagrams(self):
        while True:
            datagram, address = self.socket.recvfrom(65536)
            message = json.loads(datagram)
            if message["host"] is None:
                self.recorder_address = address
                continue
            peer = self.peers[message["host"]]
            for event in peer.receive(message, self.get_time()):
                self.add_event(event)
            for fields in message.get("events", ()):
                self.add_event(Event(*fields), clock_offset=peer.min_delay)

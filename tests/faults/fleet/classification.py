"""Turns the events of all machines into faults, and derives from them when the preconditions of P4 did not hold."""

import bisect
import itertools

from faults.history import Fault

CLOCK_ERROR_SECONDS = 0.1
ONSET_SECONDS = 1  # A fault is fully in force this long after its start, and until this long before its end.
COLD_SECONDS = 60  # A page server may need object storage for this long after it lost its disk or had a full one.
DISK_LOSSES = {"wipe", "restore"}
MACHINE_STOPS = {"silence", "restart"}
STALLS = {"freeze", "freeze_computes", *MACHINE_STOPS}
CERTAIN_STOPS = {"kill", "freeze", *MACHINE_STOPS}
POSSIBLE_STOPS = {"stop", "exit", "recovery", "fill_disk", *DISK_LOSSES, *CERTAIN_STOPS}
COMPUTE_STOPS = {"kill_computes", "kill_backends", "freeze_computes", *POSSIBLE_STOPS}


class FleetState:
    """Which nodes run and reach each other at one time, for a tenant whose log is on keeper_hosts."""

    def __init__(self, events, hosts, keeper_hosts, time):
        self.hosts = {**hosts, "keeper": keeper_hosts}
        self.events = [event for event in events if event.start <= time < event.end]
        self.cut_links = {frozenset((event.host, event.observer)) for event in self.events if event.observer}
        self.cold_hosts = {
            e.host for e in events if e.action in ("fill_disk", *DISK_LOSSES) and e.start <= time < e.end + COLD_SECONDS
        }

    def list_running(self, role, actions=POSSIBLE_STOPS):
        actions = actions - {"fill_disk"} if role == "pageserver" else actions  # Its disk is only a cache.
        stopped = {e.host for e in self.events if e.action in actions and e.role in (role, None) and not e.observer}
        return [host for host in self.hosts[role] if host not in stopped]

    def list_reachable(self, host, role):
        return [other for other in self.list_running(role) if frozenset((host, other)) not in self.cut_links]

    def has_quorum(self, host):
        """While a keeper is replaced the tenant has four, and needs a majority of both the old and the new three."""
        return len(self.list_reachable(host, "keeper")) >= len(self.hosts["keeper"]) - 1

    def has_pages(self, host):
        return any(
            self.has_quorum(server) and (server not in self.cold_hosts or self.list_reachable(server, "blob"))
            for server in self.list_reachable(host, "pageserver")
        )

    def list_conditions(self):
        agents = [agent for agent in self.list_running("agent") if self.has_quorum(agent) and self.has_pages(agent)]
        if not any(self.has_quorum(proxy) for agent in agents for proxy in self.list_reachable(agent, "proxy")):
            yield "is_outage"
            if any(event.action == "fill_disk" and event.role == "keeper" for event in self.events):
                yield "is_log_full"
        if not any(map(self.has_pages, self.hosts["agent"])):
            yield "has_no_pageserver"
        if len(self.list_running("keeper", CERTAIN_STOPS)) < 2:
            yield "has_no_quorum"


def list_keeper_hosts(placements, time):
    """Returns the union of the reports around time. placements has (time, keeper hosts) of each `baton status`."""
    index = bisect.bisect(placements, time, key=lambda placement: placement[0])
    return sorted({host for _, hosts in placements[max(index - 1, 0) : index + 1] for host in hosts})


def find_conditions(events, hosts, placements):
    """Returns [name, start, end] of each longest interval in which a condition of FleetState held for a tenant."""
    intervals, open_intervals = [], {}
    times = {time for event in events for time in (event.start, event.end)}
    times.update(time for old, new in itertools.pairwise(placements) if old[1] != new[1] for time in (old[0], new[0]))
    for start, end in itertools.pairwise(sorted(times)):
        for name in FleetState(events, hosts, list_keeper_hosts(placements, start), start).list_conditions():
            if name not in open_intervals or open_intervals[name][2] < start:
                intervals.append([name, start, end])
                open_intervals[name] = intervals[-1]
            open_intervals[name][2] = end
    return intervals


def is_explained(event, machine_stops):
    """True for the silence of a link or a slow sync that only reflects the stop of a machine."""
    return (event.observer or event.action == "slow_disk") and any(
        stop.host in (event.host, event.observer)
        and stop.start - ONSET_SECONDS < event.start
        and event.end < stop.end + ONSET_SECONDS
        for stop in machine_stops
    )


def normalize_events(events, end_time):
    """Ends the events that a restart or the end of the run interrupted, and drops those without any effect."""
    stops = [event for event in events if event.action in MACHINE_STOPS and not event.observer]
    for event in events:
        if event.end is None:
            restarts = [
                s.end for s in stops if s.action == "restart" and s.host == event.host and s.end > event.start + 0.5
            ]
            event.end, event.evidence = min(restarts, default=end_time), "it was interrupted"
    events = [event for event in events if event.evidence or event.failure or event.action == "recovery"]
    return sorted((event for event in events if not is_explained(event, stops)), key=lambda event: event.start)


def group_partitions(events):
    """Returns the lists of links that were cut at the same time."""
    groups = []
    for event in (event for event in events if event.observer):
        if not groups or event.start > groups[-1][0].start + ONSET_SECONDS:
            groups.append([])
        groups[-1].append(event)
    return groups


def make_node_fault(event, hosts):
    name = "_".join(filter(None, [event.action, event.role or event.host and "machine"]))
    fault = Fault(name, event.start, event.end, targets=[event.host], evidence=event.evidence, failure=event.failure)
    if event.host in hosts["agent"] and event.role in ("agent", None):
        fault.may_stop_compute, fault.stalls_replicas = event.action in COMPUTE_STOPS, event.action in STALLS
        fault.fills_agent_disk = event.action == "fill_disk"
    if event.host in hosts["proxy"] and event.role in ("proxy", None) and event.action in POSSIBLE_STOPS:
        fault.may_disconnect, fault.affected_proxies = True, [event.host]
        fault.stalled_proxies = [event.host] if event.action in STALLS else []
    if event.host in hosts["proxy"] and event.action in ("delay", "loss"):
        fault.degraded_proxies = [event.host]
    return fault


def make_partition_fault(links, hosts):
    fault = Fault("partition", links[0].start, max(link.end for link in links))
    fault.targets = sorted({host for link in links for host in (link.host, link.observer)})
    fault.evidence = "no datagram on " + " ".join(sorted(f"{link.host}>{link.observer}" for link in links))
    fault.affected_proxies = [host for host in fault.targets if host in hosts["proxy"]]
    fault.may_disconnect = fault.may_stop_compute = fault.stalls_replicas = bool(fault.affected_proxies)
    return fault


def make_condition_fault(name, start, end, tenant):
    fields = {"over_quota_tenants": [tenant]} if name == "is_log_full" else {name: True}
    return Fault(name, start, end, tenants=[tenant], evidence="derived from other faults", **fields)


def list_faults(events, hosts, placements_by_tenant, origin, end_time):
    """origin is the start of the run on the recording machine's monotonic clock."""
    events = normalize_events(events, end_time)
    faults = [make_node_fault(event, hosts) for event in events if not event.observer and event.action != "recovery"]
    faults += [make_partition_fault(links, hosts) for links in group_partitions(events)]
    for tenant, placements in placements_by_tenant.items():
        faults += [make_condition_fault(*interval, tenant) for interval in find_conditions(events, hosts, placements)]
    for fault in faults:
        fault.active_start, fault.active_end = origin + fault.start + ONSET_SECONDS, origin + fault.end - ONSET_SECONDS
        fault.start, fault.end = origin + fault.start - CLOCK_ERROR_SECONDS, origin + fault.end + CLOCK_ERROR_SECONDS
    return sorted(faults, key=lambda fault: fault.start)

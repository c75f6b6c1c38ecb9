"""Derives outages and recovery times from the times of writes."""

import bisect
import statistics

from bench.support.statistics import get_quantile

WINDOW_SECONDS = 0.5
# Latency counts as normal again once this many consecutive windows are.
NORMAL_WINDOW_COUNT = 4
BASELINE_SECONDS = 5

# The scheduled time and the time of the acknowledgement, or 0.
Write = tuple[float, float]


def compute_window_p99s(
    writes: list[Write], start_time: float, seconds: float, window_seconds: float = WINDOW_SECONDS
) -> list[float]:
    """In milliseconds; infinite for a window whose writes never started."""
    p99s = []
    for index in range(int(seconds / window_seconds)):
        first, end = (bisect.bisect(writes, (start_time + step * window_seconds, 0.0)) for step in (index, index + 1))
        latencies = sorted(acknowledged - scheduled for scheduled, acknowledged in writes[first:end] if acknowledged)
        p99s.append(get_quantile(latencies, 0.99) * 1000 if latencies else float("inf"))
    return p99s


def find_outage_seconds(acknowledged_times: list[float], start_time: float, seconds: float) -> float:
    first, end = (bisect.bisect(acknowledged_times, limit) for limit in (start_time, start_time + seconds))
    times = [start_time, *acknowledged_times[first:end], start_time + seconds]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def find_recovery_seconds(p99s: list[float], normal_p99: float, window_count: int = NORMAL_WINDOW_COUNT) -> float:
    """The search starts at the worst window of the first 2 s, because a planned swap begins late."""
    worst_index = max(range(NORMAL_WINDOW_COUNT), key=p99s.__getitem__)
    for index in range(worst_index if p99s[worst_index] > 2 * normal_p99 else 0, len(p99s) - window_count + 1):
        if max(p99s[index : index + window_count]) <= 2 * normal_p99:
            return index * WINDOW_SECONDS
    return float("inf")


def print_report(faults: list[tuple[str, float]], writes: list[Write], seconds: float, is_verbose: bool) -> None:
    """`faults` has each fault's name and time, and each is observed for `seconds`. `writes` is sorted."""
    baseline_p99s = compute_window_p99s(writes, faults[0][1] - BASELINE_SECONDS, BASELINE_SECONDS)
    normal_p99 = statistics.median(baseline_p99s)
    print(f"normal write p99 {normal_p99:.1f} ms; its windows:", *(f"{p99:.0f}" for p99 in baseline_p99s))
    acknowledged_times = sorted(acknowledged for _, acknowledged in writes)
    for name, fault_time in faults:
        p99s = compute_window_p99s(writes, fault_time, seconds)
        outage = find_outage_seconds(acknowledged_times, fault_time, seconds)
        first, end = (bisect.bisect(writes, (limit, 0.0)) for limit in (fault_time - 1, fault_time + seconds))
        waits = [acknowledged - scheduled for scheduled, acknowledged in writes[first:end]]
        print(
            f"{name}: outage {outage:.3f} s, longest wait {max(waits, default=float('inf')):.3f} s,"
            f" p99 normal after {find_recovery_seconds(p99s, normal_p99)} s"
            f" (first window {find_recovery_seconds(p99s, normal_p99, 1)})"
        )
        if is_verbose:
            print("  per 0.5 s:", *(f"{p99:.0f}" for p99 in p99s))
            print("  per 0.1 s:", *(f"{p99:.0f}" for p99 in compute_window_p99s(writes, fault_time, 2, 0.1)))

# Page reads under packet loss

**Problem.** In a fault run with 10% packet loss, a scan with 2MB of buffers took 19 s instead of 5 s.

**Cause.** A backend that waits for one page has one segment in flight. No later segment reveals its loss, so only the
retransmission timeout repairs it, and Linux's minimum is 200 ms. The hedge to another server after 100 ms can halve that at
best. Readahead hides most losses, so the first guess,
that sequential scans suffer, was wrong: the slow part is every read that depends on the previous one.

Network namespaces on one machine, with nftables dropping 10% of the packets from or to the compute's machine; three runs
in each direction:

| | No loss | Loss, 200 ms minimum | Loss, 20 ms minimum |
| --- | --- | --- | --- |
| Scan of 16 MB | 0.03 to 0.07 s | 0.47 to 0.98 s | 0.16 to 0.51 s |
| 300 index lookups | 0.06 to 0.17 s | 5.9 to 7.9 s | 1.7 to 2.9 s |

| Option | Outcome |
| --- | --- |
| `TCP_RTO_MIN_US` of 20 ms and `TCP_RTO_MAX_MS` of 1 s on every internal connection | Chosen. It also covers commits and term checks, and the maximum shortens the wait after a partition. Needs Linux 6.15; before that, `rto_min` on the route does the same |
| `TCP_THIN_LINEAR_TIMEOUTS` | Not tried: it only removes the backoff, and the first timeout dominates |
| A second request on the same connection after 10 ms, to provoke a fast retransmission | Not tried: it works on any kernel, but adds load exactly when a page server is slow |
| A minimum of 8 ms | Not tried: kernels with `HZ=100` refuse it |

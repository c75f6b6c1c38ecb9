# The session of a killed backend ended under memory pressure

**Found by** the [soak run](../soak-run.md), in which the kernel killed backends. Sessions ended with `57P01`, "the compute has ended the session".
That run was not repeated; the test below gives the same message.

**Cause.** The gateway reported a killed backend like one that had exited. The proxy told the two apart only by time: the crash had to close the link
within 200 ms. A postmaster that waits for memory takes longer.

**Fix.** A backend records its normal exit in shared memory. After any other, the gateway sends nothing more and waits for the postmaster's SIGQUIT. The session then
gets its result or `40001`, like the others. The proxy also waits 3 s instead of 200 ms after a `PANIC`, which a core dump may follow, and after PostgreSQL's crash warning.

**Cost.** None: the compute ends anyway.

**Not changed.** A tenant beyond its memory limit still loses its largest backends' sessions, and a request that waits for a backend for the whole `wait_limit` ends its session with `53300`.

**Test.** `test_request_of_a_killed_backend_is_repeated_although_the_postmaster_reacts_late` in `tests/integration/proxy/test_postmaster_signal.py`, which failed without the fix.

# One uninterruptible query made a planned swap empty the unlogged tables

**Found by** an independent tester (a model).

**Symptom.** While one session compared two large arrays, `tenant swap` or `tenant set` exited with 0, and every unlogged table was empty.

**Cause.** The clean stop gives up when a process does not end within 5 s. A swap that could not be postponed then went on as after a crash.
Once the primary resumed instead, two further mechanisms lost the rows:

- To learn the interrupted request's outcome, the proxy retires its link, and the compute answers only after that backend has ended.
  The proxy took the missing answer for an unreachable compute, and forced a swap after 4 s.
- The restart of `tenant set`, like a forced `node drain`, is requested again at once, and each attempt took the sessions away for 5 s.

**Fix.** If that compute has unlogged rows, the successor gives up and the primary resumes. Only a move off a degraded machine still goes on, and SIGTERM [pauses the process](agent-stop-beside-busy-backend-empties-unlogged-tables.md).
After a handover, a slow retirement counts toward a swap only if the gateway does not answer a probe either. A later stop first waits for the process that
made the previous one fail, and leaves the sessions alone until then. `tenant set` and `node drain` therefore complete once the query has ended.
Ignoring the process was rejected: before its next check for interrupts, it could change a page that is being copied.

**Failed attempt.** Delaying the restart's next request by 30 s changed nothing, because the retirement forced the swap.

**Not changed.** After an unclean `node stop`, the agent reports empty unlogged tables also if the last one was dropped in that term. The compute does not answer
then, so only the start-up archive is available, and the manual promises an error if the stop *may* lose rows.

**Cost.** `tenant swap` fails in this case, and so does `tenant set` if the query runs for 50 s more; the change stays stored. The sessions wait once for 5 s.
A request that the handover interrupted gets its outcome only when that backend has ended, or is disconnected at the wait limit.

**Test.** `tests/integration/swaps/test_uninterruptible_backend.py`. Both tests failed without their fixes. `node drain`, which takes two minutes, was checked once with a stopped backend and kept the rows.

# One uninterruptible query made a planned swap empty the unlogged tables

**Found by** an independent tester (a model), in the area `latest fixes and core`.

**Symptom.** While one session compared two large arrays, `tenant swap` exited with 0, and every unlogged table was empty.

**Cause.** The clean stop gives up when a process does not end within 5 s. A swap that could not be postponed then went on as after a crash.

**Fix.** If that compute has unlogged rows, the successor gives up and the primary resumes. Only a move off a degraded machine still goes on.
Ignoring the process was rejected: before its next check for interrupts, it could change a page that is being copied.

**Failed attempts.** At first the command tried the next candidate at once. The proxy then had no compute for 10 s, and forced the swap.
The same happens in the restart of `tenant set`. Delaying that restart's next request by 30 s did not prevent it, for a reason that was not found.

**What remains.** `tenant set` still loses the rows, and by the code so does a forced `node drain`: `tests/known_issues/set-empties-unlogged-tables-after-slow-backend-exit`.

**Cost.** `tenant swap` fails in this case. In the remaining cases the sessions wait for about 10 s instead of 5 s.

**Test.** `tests/integration/swaps/test_uninterruptible_backend.py`. It failed without the fix.

# A test of a failed seal raced with the other controller

**Found by** a failure of `test_deletion_fails_if_the_log_cannot_be_sealed` in CI.

**Symptom.** `tenant delete` succeeded, although the test had stopped two keepers while the command's controller was frozen.

**Cause.** The test's set-up. During an outage of object storage, a keeper's clean stop takes 1 s, in which it tries to record the shutdown there.
After 2 s the other controller, if it was the leader, took over the operation and sealed the log on the quorum that still ran.

**Fix.** The other controller is frozen until both keepers have stopped. The assertions are the same.

**Cost.** The test takes a few seconds longer.

**Test.** With that controller as the leader and 1 s before each stop, the former set-up failed in three of four runs, and the new one in none of four.

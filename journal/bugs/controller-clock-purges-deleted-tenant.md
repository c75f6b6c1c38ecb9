# A controller's wrong clock purged a deleted tenant

**Found by** an independent tester (a model), in the core.

**Symptom.** With the clock 30 days behind at a deletion, or 30 days ahead after it, the history was purged within seconds, despite a retention of 7 days.

**Cause.** One controller's clock dated the deletion and decided its expiry. The same clock decided automatic deletions, delayed purges, shorter retentions, backup holds and the
expiry of tokens, and ordered deleted tenants of one name. The CLI's clock dated `--expires`. After a clock was set back, its controller canceled every operation.

**Fix.** Each node reports its time in the controller's probes. The cluster's time is the controller's, unless most nodes are over 0.1 s ahead of it or behind; then it is their median.
It dates and orders deletions, audit entries and tokens. A period that protects history starts at the latest of that time, the controller's and the object store's, and ends when
all three say so. The CLI sends a duration.

**What remains.** A cluster on one machine has one clock. `tenant import --expires` uses the clock of its command.

**Cost.** A clock that is ahead at a deletion, or behind at the expiry, keeps history for that much longer. A purge reads the deletions once more.

**Test.** `test_controllers_clock_neither_ends_nor_reorders_history` in `tests/integration/tenants/test_clock_offsets.py`. It failed without the fix.

**Regression.** The fix first dated a tenant's creation by its preferred agent's clock. If that was a day ahead, `--at TIME` was refused for a day after its correction, which an
independent tester (a model) found. The creation now has the cluster's time: `test_agents_clock_at_the_creation_hides_no_restore_point` in the same file.

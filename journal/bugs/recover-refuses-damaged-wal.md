# `tenant recover` refused WAL that was damaged on every running keeper

**Found by** a reading of the manual by a model.

**Symptom.** No primary could start, and the command answered that the tenant needs no recovery, until the operator stopped the
keepers.

**Cause.** The command required that the quorum is lost.

**Fix.** With a quorum, it reads the committed WAL that neither object storage nor the page servers have, and continues before the
first position that every keeper lacks. Every keeper has to answer. It repeats that check before it replaces the timeline, and
seals the old log as in any recovery. The search follows the unreleased commit d5b524a.

**Cost.** On a healthy tenant, the command reads the WAL that is not uploaded before it refuses.

**Test.** `test_tenant_with_damaged_wal_is_recovered_while_its_keepers_run` in
`tests/integration/operations/test_forced_recovery.py`. It failed without the fix.

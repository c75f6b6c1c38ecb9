# A signal to the checkpointer stopped ingest for good

**Found by** an independent tester (a model).

**Symptom.** After one SIGUSR2 to a primary's checkpointer, the tenant never started again.

**Cause.** The checkpointer committed a shutdown checkpoint with other WAL after its redo position. Every page server took that record for malformed.

**Fix.** A primary's checkpointer exits instead of logging a shutdown checkpoint (patch 34). Page servers ignore such a record of an earlier release, so those tenants start again.

**Cost.** None.

**Test.** `tests/integration/swaps/test_checkpointer_signal.py`. It failed without the fix. The handling of an existing record has no test.

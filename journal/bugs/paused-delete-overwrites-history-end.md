# A paused deletion erased the end of a history

**Found by** an independent tester (a model).

**Symptom.** After a controller was frozen during `tenant delete`, `undelete` failed with "no quorum of keepers".

**Cause.** Deletion records were written unconditionally, so the resumed controller replaced the stored end after the logs were
deleted. It could also retain a purged history again.

**Fix.** A deletion is created only if it is absent and the tenant's record is unchanged, in one transaction. Every later step is
a compare-and-swap that changes only its own fields.

**Cost.** A few more reads of etcd for each deletion; not measured.

**Test.** `test_paused_deletion_reverses_no_later_step` in `tests/integration/tenants/test_concurrent_commands.py`. It failed
without the fix.

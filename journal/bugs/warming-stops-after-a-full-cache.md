# Warming did not continue after a full cache had room again

**Found by** the [run at size](../run-at-size.md).

**Symptom.** After a restore, a tenant of 100 GB was scanned at 11 MB/s from object storage, while its page servers' caches were up to 60% empty.

**Cause.** Warming skips a layer that does not fit, and was repeated only for a new manifest. The replaced timeline and a branch had filled the caches, and the restored tenant did not write.

**Fix.** An attached shard also repeats its warming every `seal_interval`.

**Test.** `test_warming_continues_once_a_deleted_tenant_has_freed_the_cache`.

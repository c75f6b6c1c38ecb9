# Open: a purge before the first backup of a recovered site blocks that backup

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After `backup restore` and the purge of one restored tenant, `backup create` refuses the bucket as another cluster's, and names that tenant.
Restoring the tenant again, and purging it after `backup create`, gets past this.

**Cause.** A cluster takes a bucket over only if its records have every commit of the copy. A purge removes the record, and its tombstone has no position.

**Rejected.** Accepting the tombstone alone would let an old rehearsal that has purged a tenant drop that tenant's later commits from the only backup.
A fix must keep the restored end beyond the purge, which changes the tombstone's format.

**Test.** `tests/known_issues/purge-after-site-recovery-blocks-backup`, as an expected failure.

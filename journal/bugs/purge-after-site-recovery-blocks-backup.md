# A purge before the first backup of a recovered site blocked that backup

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After `backup restore` and the purge of one restored tenant, `backup create` refuses the bucket as another cluster's, and names that tenant.
Restoring the tenant again, and purging it after `backup create`, gets past this.

**Cause.** A cluster takes a bucket over only if its records have every commit of the copy. A purge removes the record, and its tombstone has no position.

**Rejected.** Accepting the tombstone alone would let an old rehearsal that has purged a tenant drop that tenant's later commits from the only backup.

**Fix.** Once it has restored a tenant, `backup restore` stores that end in an etcd key that outlasts the purge. The cluster takes the bucket over if the copy of the purged timeline does not reach beyond it.
`catalog restore` does not restore the key, so after a loss of etcd the command refuses as before.

**Cost.** One permanent etcd key per restored tenant, and one more read when a run begins.

**Test.** `test_recovered_site_takes_over_the_copy_of_a_tenant_that_it_has_purged` in `tests/integration/operations/test_replaced_copies.py` fails without the fix.
`test_old_rehearsal_does_not_take_over_a_copy_with_later_commits` shows that a purge does not hide later commits.

# A continuous backup erased the stream end of a kept copy

**Found by** an independent tester (a model), on the backup.

**Symptom.** A reverted site started a continuous backup, which kept the copy of a tenant that the site lacked. After the loss of that copy's last batches,
`backup verify` and `backup restore` succeeded without a row that `backup status` had reported.

**Cause.** Each run overwrote `stream-ends` with its own positions only.

**Fix.** The stored end of a timeline does not decrease until the run has completed a copy of that timeline.

**Cost.** While the index has such a timeline, each write of `stream-ends` follows a read.

**Test.** `test_new_continuous_backup_keeps_the_stream_end_of_a_tenant_that_the_cluster_lacks` in `tests/integration/operations/test_replaced_copies.py`.

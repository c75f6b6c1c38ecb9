# A branch at a time failed below the cutoff of a second shard

**Found by** an independent tester (a model).

**Symptom.** During a long transaction, a sharded tenant with a short retention refused a branch at the current time.

**Cause.** `find_lsn_at_time` raised the end of the last transaction only to shard 0's cutoff.

**Fix.** It uses the highest cutoff of all shards, provided that no transaction ended between the time and that cutoff.

**Cost.** One more read of each manifest for a branch at a time of a sharded tenant.

**Test.** `test_branch_at_a_time_starts_above_the_cutoff_of_every_shard` in `tests/integration/tenants/test_retention.py`. It
failed without the fix.

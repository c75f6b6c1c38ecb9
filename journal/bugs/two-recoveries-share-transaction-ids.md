# Two site recoveries from one copy could assign the same transaction ids

**Found by** reading, as the remainder of [an earlier fix](site-recovery-reuses-ids-of-lost-restore.md).

**Symptom.** Once in 1,024 times, `pg_xact_status` at the second site answered for an id of the first one with the outcome of another transaction.

**Cause.** Each recovery chose its range at random.

**Fix.** A recovery claims its range with a conditional write to the second bucket, 64 ranges away from the tenant's other claims while that is possible,
since each later restore uses the next range.

**Failed attempt.** The first version never deleted a claim, so the backup kept an object of a purged tenant. A run now deletes the claims of tenants that neither the index nor a pin has.

**Rejected.** A counter: after `backup roll-back`, or in a duplicate of the bucket, it would repeat a range with certainty.

**Remainder.** Those two cases, and recoveries of a tenant beyond the 1,024th, have the former probability.

**Cost.** One listing and one small object per recovered timeline, and one listing per collection of garbage.

**Test.** `test_recovery_takes_the_last_range_that_no_other_recovery_has_claimed` in `tests/integration/operations/test_recovered_transaction_ids.py`, which fails without the fix,
`test_claim_stays_until_the_backup_drops_its_tenant` in that file, and `RecoveriesOfOneTenantClaimDistantRanges` in `src/backup/backup_test.cc`.

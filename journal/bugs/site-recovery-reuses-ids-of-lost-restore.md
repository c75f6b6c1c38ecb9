# A site recovery assigned the transaction ids of a lost restore again

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** `pg_xact_status` called a transaction `committed` that had rolled back at the lost site, after a `tenant restore` that the backup lacked.

**Cause.** The number of former timelines selected the epoch, and the recovered tenant had the same number as the lost timeline.

**Fix.** The first term skips two cycles of 1,024 ranges, which covers about 1,000 lost restores, and then to a random range. The record keeps that offset, so
later restores to earlier points skip as far. A time or a random number alone could select a lost restore's range.

Two recoveries from one copy [claim different ranges](two-recoveries-share-transaction-ids.md), and the second one can get the lower
one. More ranges would make ids exceed the 2^53 that JSON numbers keep exactly.

**Cost.** A recovery uses two to three of the 32 cycles below 2^53. A page server of 0.2.0 still skips as before.

**Test.** `test_ids_of_lost_restores_stay_unused_by_the_recovery_and_later_restores` in
`tests/integration/operations/test_recovered_transaction_ids.py`. It fails on 0.2.0.

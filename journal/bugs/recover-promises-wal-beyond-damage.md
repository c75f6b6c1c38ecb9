# `tenant recover` promised WAL beyond a keeper's damage

**Found by** an independent tester (a model) of the log.

**Symptom.** The preview promised 904 rows. The recovery then failed, and a repetition kept 302.

**Cause.** The search read one megabyte from each keeper, and then took its commit position. That position shows neither damage that the
keeper has not read yet nor a range that it has skipped. Any failed read also made a keeper "unusable", so a timeout promised too little.

**Fix.** The search reads all committed WAL that only keepers have, from any of them, and ends at the first position that neither they nor
object storage have intact. A read that fails for another reason fails the command.

**Cost.** A preview and a recovery each read the WAL that is not uploaded; not measured.

**Test.** `test_preview_promises_no_wal_beyond_damage_that_the_keeper_has_not_found` in
`tests/integration/operations/test_recovery_of_cold_logs.py` failed without the fix.

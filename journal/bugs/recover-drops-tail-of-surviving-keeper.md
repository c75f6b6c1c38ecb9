# A recovery discarded the surviving keeper's longer WAL

**Found by** two independent testers (models).

**Symptom.** After a crash of the keepers under load, `tenant recover` usually ended at the page servers' position, and lost
acknowledged commits that the surviving keeper had.

**Cause.** Its WAL was used only if its own commit position was the highest, which proves that it has not diverged. A keeper
stores that position only every 250 ms.

**Fix.** The WAL is also used if the committed log's latest checkpoint lies below that position, and within the keeper's last
term. Every term begins with a checkpoint, so both logs are then of one writer. Otherwise the plan says that the keeper's later
WAL is not used; that also happens if a checkpoint began just before the crash.

**Cost.** One start-up archive for each such plan.

**Test.** `test_recovery_keeps_the_wal_beyond_a_keepers_stored_commit_position` in
`tests/integration/operations/test_forced_recovery.py`. It failed without the fix.
`test_recovery_omits_the_wal_of_a_replaced_term` covers a keeper that has diverged.

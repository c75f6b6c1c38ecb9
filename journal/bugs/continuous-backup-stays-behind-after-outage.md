# A continuous backup copied nothing for 6 hours after an outage

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** After an outage of the second bucket, the lag of a tenant with a short retention kept growing without an error.

**Cause.** Its stream needed WAL that had expired. New WAL was measured by that stream, so the tenant counted as idle.

**Fix.** A stream that has stalled for `backup_interval` makes a copy due, which moves its position.

**Cost.** None while the streams work.

**Test.** `test_backup_catches_up_after_the_wal_at_its_position_has_expired` in `tests/integration/operations/test_backup_continuity.py`. It
fails on 0.2.0.

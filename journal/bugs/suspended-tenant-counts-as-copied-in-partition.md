# A suspended tenant's `COMPLETE_UNTIL` advanced in a partition

**Found by** an independent tester (a model), as a lead on backup and restore.

**Symptom.** For about 3 s after a page server had lost its keepers, its stream still claimed to have every commit up to the present. A tenant that resumed
meanwhile had commits before `COMPLETE_UNTIL` that the copy lacked.

**Cause.** A stream takes a suspended tenant's position from the keepers' watch streams, whose states stay valid for six unanswered pings.

**Fix.** Such a position gets the time of the oldest ping that those keepers have last answered. After a second, the stream asks a quorum instead.

**Cost.** A suspended tenant shows up to half a second more lag.

**Test.** `test_suspended_tenant_is_complete_only_until_its_keepers_last_answered` in `tests/integration/operations/test_backup_continuity.py`. It fails without the fix.

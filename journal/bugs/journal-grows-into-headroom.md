# The journal grew into disk_headroom

**Found by** an independent tester (a model).

**Symptom.** With no free space beyond the headroom, each writing tenant added 200 MB to the journal.

**Cause.** Spare segments were created whatever the headroom, and then counted as available.

**Fix.** Beyond its first five segments, the journal creates none inside the headroom.

**Cost.** None.

**Test.** `SpaceTest.JournalDoesNotGrowIntoHeadroom` in `keeper_test`. It failed without the fix.

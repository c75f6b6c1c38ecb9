# A keeper change counted skipped WAL as a copy

**Found by** an independent tester (a model).

**Symptom.** During an object storage outage a drain finished while only one of the new keepers had the last acknowledged commits.
The loss of that keeper's disk then lost them.

**Cause.** A member that is far behind skips committed WAL and copies it afterwards, but its `flush_lsn` covers the skipped range.
`MembershipStep` compared only `flush_lsn` with the sync point, so such a member completed the new majority, and the leaving
keeper discarded its log.

**Fix.** A keeper's replies carry `gap_lsn`, the first position above `uploaded_lsn` that it lacks. The joint configuration ends only
when a majority of the new members has no gap below the sync point. Damaged WAL that waits for repair is a gap too.
The other uses of `flush_lsn` were read: only committed WAL is skipped, so elections and commits do not depend on it, trimming
follows `uploaded_lsn`, and a keeper with a gap reports `recovering`.

**Cost.** A change waits until the gap is copied, at the background rate. A keeper of an earlier release reports no gap, so the
protection starts once the keepers are upgraded.

**Test.** `MembershipTest.JointConfigurationWaitsUntilSkippedWalIsCopied` in `keeper_test`. It failed without the fix.

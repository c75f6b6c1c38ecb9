# A keeper's snapshot of any age passes after 65 starts

**Found by** a model's review of the recovery rules.

**Symptom.** A keeper is restored from a block-level copy, and restarts 65 times while it reaches no witness. It then votes with a lagging peer,
and the tenant serves 0 of 20 acknowledged rows.

**Cause.** The journal keeps the last markers of 64 incarnations. A marker older than all of them counted as present.

**Fix.** Such a marker proves nothing, and no marker that a disk merely contains makes it current any longer. See [the design](../keeper-exclusions.md).

**Test.** `RecoveryTest.NoNumberOfRestartsHidesOlderCopy`.

# A page server's wrong clock destroyed restore points

**Found by** an independent tester (a model), in the core.

**Symptom.** An owner's clock was off by 30 days during one upload. Restore points that were seconds old expired, with a retention of 7 days.

**Cause.** The time of an upload and the decision to expire it both came from the owner's wall clock alone.

**Fix.** The S3 client follows the store's `Date` header with the monotonic clock. An upload gets the later of the two times, and expiry uses the earlier one. Baton's HTTP servers now send that header.

**What remains.** A store without the header, such as the blob service of 0.2.0, or one on the same machine, is no second source.

**Cost.** A clock that is ahead at an upload, or behind at the expiry, keeps history for that much longer. The time per request was not measured.

**Test.** `test_restore_point_survives_a_clock_offset` fails on 0.2.0 for both directions.

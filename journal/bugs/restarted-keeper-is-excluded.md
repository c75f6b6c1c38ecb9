# A keeper was excluded after it had restarted

**Found by** `simulate`: 9 of 20,000 schedules missed the 10 s.

**Symptom.** A keeper lost power and was back within a second. Its peers then excluded it, although it was running. If a second keeper and object
storage failed before the release, the tenant had no quorum.

**Cause.** A poll to the former process waits 2 s for its timeout, and no other is sent meanwhile. The peer counted as silent after 1.2 s.

**Fix.** A request from a later incarnation than the one that was polled postpones the exclusion. A first version did so for any request, which
would never have excluded a keeper whose disk hangs: it sends polls, but answers none.

**What it hid.** The first of those seeds came before any that exposed three planted bugs, which therefore counted as found. `plant_bugs.py` now
runs the failing seed without the bug too. The three name unit tests; the one for a revoked certificate did not exist.

**What remains.** A keeper that really was silent stays excluded if the bucket and the third keeper fail before the release: 1 of 40,000 schedules (seed 11632).

**Test.** `RestartedKeeperIsNotExcludedForPollsThatItsPredecessorLost` and `KeeperThatSendsPollsButCannotSyncIsExcluded` in `src/keeper/recovery/exclusion_test.cc`.

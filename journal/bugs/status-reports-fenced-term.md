# `baton status` reported a term that had been fenced

**Found by** the 30-minute check on one machine, which twice saw term 93 after term 94.

**Symptom.** Keepers A and B have a new term, and C lags. While B and the primary's agent do not answer, `status` shows C's term.

**Cause.** `status` took the latest term that a quorum of the answering keepers had, which is only a lower bound.

**Fix.** The term is `null` while the silent keepers and those with a later term form a quorum, unless a ready primary has that later term.

**Failed attempts.** A first test killed and restarted C, and did not show the bug. It needs a partition that keeps C behind.

**Cost.** With one keeper down, `term` is `null` for the moment of a swap in which only one of the others has the new history.

**Test.** `test_lagging_keeper_does_not_lower_the_reported_term` in `tests/integration/swaps/test_reported_term.py`, which failed without the fix.

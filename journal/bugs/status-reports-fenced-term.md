# `baton status` reported a fenced or abandoned term, or a fenced primary

**Found by** the 30-minute check on one machine, which twice saw term 93 after term 94. An independent tester (a model) found the other two cases.

**Symptom.** Keepers A and B have a new term, and C lags. While B and the agents do not answer, `status` shows C's term and primary.
After two stalled elections, it shows a term that reached only one keeper.

**Cause.** `status` took the median of the terms in which the keepers' logs end, and any keeper's description of that term's writer.

**Fix.** A term is reported only if the logs of a quorum end in it, or if its primary is ready. A primary is omitted once a keeper knows a later writer.

**Failed attempts.** A first test killed and restarted C, and did not show the bug. It needs a partition that keeps C behind. A first fix only
cleared a term that silent keepers could have fenced.

**Cost.** With one keeper down, `term` is `null` for the moment of a swap in which only one of the others has the new history.

**Test.** The three tests of `tests/integration/swaps/test_reported_term.py`, which failed without the fix.

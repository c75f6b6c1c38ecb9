# A frozen or isolated donor blocked a swap for two minutes

**Found by** independent testers (models).

**Symptom.** The primary's last append had reached only one keeper, which then froze or could not reach its peers. No primary started for 120 s, although
the other two keepers had every acknowledged commit.

**Cause.** The new term began at the end of that keeper's log. The start was abandoned only if no attached keeper had this tail, and heartbeats counted as progress.

**Fix.** A term is abandoned once a responsive quorum lacks the tail and no keeper has advanced for 2 s. Such a tail was never committed. The next election
recognizes it, because the donor's log ends in an empty, uncommitted term. It waits up to 1 s for a quorum without that donor and counts only those votes.
Any quorum decides an election, so the model is unchanged.

**Cost.** With a third keeper down, an election after such a failed start takes 1 s longer.

**Test.** `AbandonsTheTermOnceTheCopyFromAnAttachedDonorStalls` and `OmitsADonorWhoseTailAnEarlierTermFailedToCommit` in `consensus_test`. Both failed without the fix.

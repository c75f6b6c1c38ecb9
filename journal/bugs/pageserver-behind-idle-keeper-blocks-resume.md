# A page server behind a keeper with an idle log blocked a resume

**Found by** an independent tester (a model) of the recent fixes.

**Symptom.** The partitions of [the lagging keeper](pageserver-behind-lagging-keeper-delays-swap.md), but with a suspended tenant. Its resume took 6 to 10 s,
and did not finish within 61 s during an object storage outage or with `upload_age=3600s`.

**Cause.** An idle log has no silence timer. The keeper that the agents could not reach learned of the new term only from a peer's upload.

**Fix.** After an empty reply, a page server that cannot reach a majority of the keepers repeats the read without a wait. For such a read at the end of an idle log, the keeper polls its peers.
Once it has adopted the new term, its writer becomes silent and the earlier fix applies. Polling after every expired read would have made each tenant poll for 30 to 60 s after its suspension.

**Cost.** While a page server lacks a majority of the keepers, each attached shard sends up to four more requests a second, and for an idle log each causes a poll.
Keepers of 0.2.0 answer these requests without a poll.

**Test.** `test_resume_with_a_page_server_that_reaches_only_the_idle_keeper` in `tests/integration/swaps/test_pageserver_behind_lagging_keeper.py`. It failed without the fix.

# A page server that was down during an object storage outage delays a swap

**Found by** a model's review of the throttle. The bug is open, and no design keeps P4 here.

**Symptom.** Object storage and the follower are down while 8 million rows are inserted. The owner and the compute are then lost, and the follower returns. With the follower limited to 2% of its
CPU time, which stands in for a longer outage, the tenant has no primary after 10 s.

**Cause.** No reachable node has the pages of that WAL, so the follower replays all of it from the keepers.

**Why no fix exists.** While the owner and a keeper majority are reachable, P4 requires writes to be accepted, however long the follower and object storage are down. So the WAL that only the owner has turned into pages grows at any
positive write rate, up to the log quota. Any of it can change a page that the next write needs, so the follower must at least read all of it first. A bound on that time is a bound on this WAL, which refuses writes in the earlier period. A third
page server only moves the same argument to two that are down.

**Test.** `test_swap_uses_a_page_server_that_was_down_during_an_object_storage_outage` in `tests/known_issues/test_open_pageserver_bugs.py` is expected to fail.

# A sudden stall of the page servers left a backlog of over 10 s

**Found by** a model's review of the documented limits.

**Symptom.** A bulk load wrote 192 MiB in the 2 s after both page servers froze. If they continue at 5 MiB/s, a swap waits 38 s for that WAL.

**Cause.** Writers were limited in seconds at the last measured ingest rate, and otherwise only from 256 MB on.

**Fix.** Bulk writers wait 24 MiB ahead of the fastest server, and the others at 40 MiB. So that this window does not limit a healthy server, the feedback is faster: page servers
report every 5 ms of a load, keepers tell the writer of every 2 MiB of ingest, and a proposer with a bulk writer announces commits at once.

**Cost.** A load is limited to 24 MiB per feedback delay; its rate was not measured. A server that drops below about 4 MiB/s at once can still exceed 10 s.

**Test.** `test_sudden_stall_of_page_servers_leaves_a_bounded_backlog` in `tests/integration/swaps/test_pageserver_lag.py`. It failed without the fix.

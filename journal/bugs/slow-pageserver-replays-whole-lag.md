# A swap waited for a slow page server's whole lag during an object storage outage

**Found by** an independent tester (a model).

**Symptom.** After the loss of the fast page server and the primary, the slow server replayed 480 MB, and the first write came after 16 to 18 s.

**Cause.** Writers were throttled only for the fastest server. A slower one relies on skipping to uploaded layers, and none are uploaded during an outage.

**Fix.** Page servers report the end of the uploaded layers. Keepers derive what the slowest advancing server would have to replay, and above 64 MiB the compute limits writers to
that server's rate, falling to half of it.

**Failed attempts.** The limit alone kept a slow owner less than 5 s behind, so the controller never exchanged it, and the tenant stayed throttled. An owner that stays 32 MiB behind for 5 s is now exchanged too.
It also throttled a tenant of four shards with healthy object storage, as an independent tester (a model) showed, because a shard sealed only after 128 MiB of WAL. It now seals after 32 MiB,
which makes up to four times as many, smaller layers.

**Cost.** One slow page server now slows writers while uploads lag. A server that was down or frozen during the outage still has to replay all that it missed: no reachable node has those pages,
and only stopping writes whenever one server and object storage are down would bound it.

**Test.** `test_lag_of_a_slow_page_server_stops_growing_during_an_object_storage_outage` in `tests/integration/swaps/test_pageserver_lag.py`. It failed without the fix.
`test_uploads_of_every_shard_stay_below_the_replay_limit_that_throttles_writers` covers the seal distance, and fails on release 57b6eab.

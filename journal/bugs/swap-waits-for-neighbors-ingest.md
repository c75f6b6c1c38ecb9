# A swap waited for the backlog of other tenants

**Found by** an independent tester (a model).

**Symptom.** Behind page servers with 4% of a core, a swap took 2 s with one writing tenant, 16 to 21 s with ten, and over 60 s with twenty.

**Cause.** Each tenant may be 24 MB ahead, and ingest divided its time equally. The agent also took a late status reply for a partition, and had its term taken over.

**Fix.** Agents announce a swap to the page servers. Other shards that have lagged for a second then pause, for at most 10 s and half of the time. A server that answers
an echo counts as reachable. Swaps also get start permits before resumes.

| Option | Verdict |
| --- | --- |
| Divide the window by the number of writers | Costs throughput on healthy servers, and the backlog from before a sudden slowdown remains |
| Prefer the shard while its archive request waits | The first backend's serial catalog reads still queue behind ingest, and only shard 0 gets that request |
| Pause every other shard | Would stall healthy tenants at each swap of a neighbor |

With ten writing tenants, the first write now came after 2.3 s, in one run on a busy machine.

**Wrong guess.** The first version paused only between the slices of a chunk. Shards whose reads of 4 MiB kept timing out never got there, and their retries took the server's time. A read that times out now counts as lag, and the next one asks for 256 KiB.

**Test.** `test_swap_does_not_wait_for_the_backlog_of_other_tenants` counts ingested bytes. `IngestPauseTest` checks the bounds.

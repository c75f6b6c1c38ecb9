# A keeper with a copy of the bucket made all keepers discard WAL

**Found by** an independent tester (a model) of the log.

**Symptom.** One keeper's settings named a copy of the cluster's bucket. It uploaded there, its peers trimmed behind it, and after the
loss of the page servers' disks the commits were gone.

**Cause.** The keeper accepted any bucket that had an object of a shard, which a copy has too.

**Fix.** Before its first upload, a keeper writes a random object and asks the other keepers and the page servers to read it. It uploads
only if a page server and another keeper find it, and either no node lacks it or a majority of the registered ones has it. Only that majority ends the checks. It starts that check when it starts, because the
page servers may be down when it first has to upload.

**Failed attempts.** The first fix counted keepers and page servers alike, and dropped the check for shards. An independent tester (a model) showed that three
keepers with the same wrong settings outvoted two page servers, and that one upgraded keeper beside nodes of 0.2.0 accepted even an empty bucket.
The second fix counted only the nodes that answered, and kept its first success. Another such tester started one machine first, whose page server then confirmed
its keeper's copy for good.

**Rejected.**
- Checking each upload that a peer reports. That triples the requests, and recovery must skip uploaded WAL also while the bucket is down. A
  keeper that skips would then pass the false position on.
- Waiting for another node's new object. A bucket that is replicated continuously has those, but returns no write.

**Cost.** One PUT for each start of a keeper, and one GET for each other keeper and page server. A keeper that has reached no page
server since its start uploads nothing, and one that has reached no other keeper uploads only what a command requests, which a recovery needs. Nodes of 0.2.0 count as agreeing, so a copy is detected only once the page servers are upgraded.

**Test.** `test_keeper_uploads_nothing_to_another_bucket[copy]` in `tests/integration/log/test_keeper_bucket.py` failed without the fix,
and so did `test_keepers_that_all_have_a_copy_of_the_bucket_upload_nothing` and `test_machine_that_starts_first_does_not_confirm_its_own_copy_of_the_bucket`.

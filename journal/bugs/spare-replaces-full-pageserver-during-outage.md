# A spare without pages replaced a full page server during an object storage outage

**Found by** a model's review of the [fix for full disks](full-pageserver-disk-is-reported-healthy.md).

**Symptom.** Both page servers of a shard had full disks, and object storage was down. The controller gave the shard to a spare that could not attach it, and took it from a server that still had pages.

**Cause.** A full page server counts as down, and a failover checked nothing about the spare.

**Fix.** A page server that counts as down but answers keeps its shards while neither it nor the spare reaches object storage.

**Failed attempt.** A first version asked the spare to attach the shard. Its test read pages during the outage that the full servers had evicted.

**Cost.** One probe of object storage before a page server that is down is replaced. During an outage, the replacement of a dead one is up to 7 s later.

**Test.** `test_spare_replaces_a_full_pageserver_only_after_an_object_storage_outage` in `tests/integration/storage/test_pageserver_with_full_disk.py`. It failed without the fix.

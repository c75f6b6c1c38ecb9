# A split under a bulk load blocked reads for over a minute

**Found by** the first [run at size](../run-at-size.md), at 6 GB.

**Symptom.** Every session failed with "no page server answered within baton.pageserver_timeout". The new shards started 2.1 GB behind the log,
and replayed that from object storage at 12 MB/s.

**Cause.** The tenant wrote 55 to 100 MB/s, and its owner could upload about 50 MB/s. A split waited for the upload of what had been ingested
when it began. During that upload the writers built up the next backlog, which nothing bounds but the disk.

**Fix.** The split repeats the upload until no owner has more than 128 MiB left. To get there, the owner reports the end of its uploaded layers as the position of
a future child, so the throttle for a lagging page server limits writers to between half and all of the upload rate. That throttle ignores a server without progress for 3 s,
so an object storage outage releases it, and uploads use batches of 48 MiB meanwhile.

**Rejected.** Throttling behind every upload backlog would let a slow object store slow commits without a split. Children that take over their parent's local runs need no throttle,
but each would upload those runs again.

**Cost.** Writers are slower while a split drains the backlog. If uploads manage less than about 20 MB/s and writers are faster, the split waits until they slow down.

**Test.** `tests/integration/storage/test_split_with_upload_backlog.py`. Without the fix, the new shards started 1.8 GB behind; with it, 94 MiB.

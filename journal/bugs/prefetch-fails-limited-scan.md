# A prefetch failed a scan that did not need its pages

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** While one shard's page servers were down, an index scan with `LIMIT` failed with `58030`, although all of its rows were in the other shard.

**Cause.** A scan that seems to run in several backends loads its prefetched heap pages into shared buffers. That was an ordinary read, with its error.
An index-only scan likewise read pages of the visibility map for entries that it might never reach.

**Fix.** The scan waits at most 1 s for such a batch, and loads only the pages that have arrived. The prefetch consults only buffered pages of the visibility map.

**Cost.** Behind a page server that needs over 1 s, concurrent scans can request the same page. Not measured.

**Test.** `tests/integration/storage/test_prefetch_of_unavailable_pages.py`, which failed without the fix. The visibility map has no test of its own.

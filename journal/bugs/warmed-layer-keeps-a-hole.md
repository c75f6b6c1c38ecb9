# A cached layer with a hole counted as complete

**Found by** an independent tester (a model).

**Symptom.** Page servers that had warmed their caches failed reads with `58030` in an object storage outage, and could not repair an older copy of the bucket.

**Cause.** A file counted as complete once its blocks added up to the layer's size. The prefetch of catalog pages wrote parts of blocks, so a gap under 4 kB went unnoticed.

**Fix.** Every download writes whole blocks. A complete file must also have no hole, because the block count includes extent trees and preallocation.

**Cost.** One `lseek` per write, and one `open` per cached file at start-up. Not measured. A file that an earlier release left with such a gap is completed only when that page is read, or after its eviction.

**Test.** `LayerStoreTest.DownloadCompletesAFileWhoseBlocksAddUpToItsSize` in `pageserver_test`.

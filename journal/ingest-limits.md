# Ingest must accept all WAL that a compute can write

## Problem

`CREATE DATABASE` extends each copy to its full size in one record, and a hash index grows by up to a quarter at once. Ingest
emitted a version of zeros for each new block, which hides the pages of an earlier relation with the same number. At 112 bytes
of memtable per block, it refused more than 2^23 blocks, and so stopped for good at a 64 GiB table.

| Option | Verdict |
| --- | --- |
| Raise the limit | 23 TB would need 315 GB of memory for one record |
| The compute logs the extension in small steps | Billions of versions still delay ingest, and with it swaps, by minutes (estimated). A tenant that is already stuck stays so |
| Zero only the blocks that an earlier relation had | The snapshot must remember dropped relations, and the worst case remains |
| Append the extensions to the size's value | No additional lookup, but a 0.1.0 page server reads such a size as a drop during an upgrade |
| One version under a separate key, which readers and base runs apply | Chosen. Constant work per record, for one more cached lookup per request |

A base run first omitted the new key, since it also omits the pages that the key hides. But shards on one page server share
the value cache, so one shard's "no such key" would have reached another that had no such base run yet.

## Other limits

| Limit | Finding |
| --- | --- |
| Block 2^32 - 2 | It can be logged before the extension fails. Ingest stopped, and now skips the reference |
| Custom resource managers | Their first record would stop ingest, but the validation of `shared_preload_libraries` already refuses them |
| A version of 1 GiB | Records are smaller. A snapshot has up to three copies of all two-phase state and aborted the page server. Computes now limit that state, and a larger snapshot is an error of that shard only |
| A checksum over 2 GiB | Aborted; now computed in parts |
| Record types, block references, visibility map references | Compared with the writers in 17.12; no gap |
| 64 shards | 360 GB each at 23 TB. An unsplit tenant's manifest would have about 270 MB (extrapolated): slow, but below every format limit |
| 32-bit offsets in a layer | At most 64 MiB plus one version |

# Fuzzing behind checksums

**Problem.** Every format has a checksum, so a plain fuzzer tests only the checksum. The targets in `tests/fuzz`
therefore compute it themselves. Only `wal_stream` does not, because `wal_record` covers what lies behind it.

The first run, 60 s per target, found nothing in frames, start-up packets, session messages, the journal or WAL, and
one defect in each page server format:

| Target | Defect | Fix |
| --- | --- | --- |
| `layer_block` | An entry's size led outside the block | `BlockCursor` checks bounds |
| `layer_index` | Unchecked block offsets gave read sizes beyond the file | Checked once, when the index is decoded |
| `manifest` | A manifest without a base run aborted the process | `read_manifest` returns `DataLoss` |

All three trusted the checksum to prove the structure. It proves only that the bytes are the writer's, so one bug in a
writer would have stopped a page server for every tenant, again after each restart. Validating each block after
decompression would walk its entries twice per read; the cursor instead compares once or twice per entry (not measured).

`wal_record` is slow, 330 inputs/s on a loaded machine, because each input restores an ingester from a snapshot.

A second run, 180 s per target and 17 million inputs in total, found nothing.

## The parsers of the pooled request path

Link batches, request records, SCRAM, the start-up packet, the journal and WAL records ran for 180 s each, 14 million inputs in total, without a finding.
`session_message` found a null pointer after 1.76 million inputs, which the 5,000 mutations of the test suite had missed. A replica session holds a result
when its driver puts a Flush before the Sync, and the loss of the replica at that moment crashed the proxy. The target had driven only replica sessions and
losses. It now also drives a primary's term check, handovers, cancels and logged replies; 1.37 million further inputs found nothing.

Session state entries are parsed inside PostgreSQL, which is not instrumented, and have no target.

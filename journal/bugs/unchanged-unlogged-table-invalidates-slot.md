# Suspensions logged an unchanged unlogged table until a slot was lost

**Symptom.** A tenant read one row of a 50 MB unlogged table between suspensions. Each suspension logged 50 MB, and its slot exceeded `max_slot_wal_keep_size`.

**Cause.** A clean stop logged every relation that the term had downloaded.

**Fix.** The compute keeps a digest of each page that it downloads or logs, and a stop logs only the pages that differ. The creation of a tenant's first slot logs up to 256 MiB of its database's
pages beforehand, because the first stop would otherwise charge that slot for rows that are older than it.

| Option | Verdict |
| --- | --- |
| A flag per relation | One changed row still logs the whole table |
| A bitmap that the storage manager sets | A missed write path loses data, whereas a missing digest only costs WAL |
| Compare with the page servers' copy | Clients would wait for a second download, and a stop would need a page server |
| Advance idle slots past the stop's WAL | Moves a position that belongs to the consumer |

**Cost.** One SHA-256 hash per downloaded page and per page at a stop, and 16 bytes of local disk per page. A relation that has shrunk is logged whole.
`tenant swap` with an unlogged table of 100,000 rows of 1 kB, in three alternating runs on a machine with a load average over 100:

| Changed | Before | After |
| --- | --- | --- |
| Every page | 1.66, 1.51, 1.34 s | 2.16, 1.97, 1.62 s |
| One row | 1.48, 1.48, 1.35 s | 0.55, 0.68, 0.57 s |

The later build also has TLS on loopback, whose share of the first line was not measured.

**Test.** `tests/integration/swaps/test_unlogged_tables.py` compares an unlogged table with a permanent one under random changes and swaps, and measures a slot's retention.

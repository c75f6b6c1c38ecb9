# A sudden slowdown of the page servers delayed a swap by 17 to 24 s

## Found by

An independent tester (a model), testing swaps.

## Symptom

Both page servers were limited to 1 MB/s during a bulk load, and the primary crashed 4 s later. The first write took 17 to 24 s.

## Cause

A start waits until a page server has ingested the whole log. The [windows](sudden-pageserver-stall-leaves-backlog.md) let writers be 24 and 40 MiB ahead.

## Fix

Bulk writers wait 6 MiB ahead. The others wait at 8 MiB, or at what the server has ingested in the last 0.4 s, which falls as soon as it slows down.
The case now takes about 4 s.

No window covers every rate: page servers that drop below about 0.7 MiB/s at once can still exceed 10 s, and so can 1 MiB/s beside small
transactions that write over 30 MB/s. Only a start that replays the remaining WAL itself would remove that limit.

An independent tester (a model) of this fix showed that the window also stalled bulk writers after 6 MiB while no page server was live. It is 24 MiB
then, as before.

## Cost

A load is limited to 6 MiB per feedback delay. With a load average of 90 on 32 cores, in three alternating runs, 400 MB of wide rows took 4.1 to 4.9 s
instead of 1.7 to 3.7 s, and 2 million narrow rows 3.4 to 5.7 s instead of 3.7 to 5.7 s. On an idle machine,
loads take [17 to 27% longer](../cost-of-fixes.md#what-the-narrower-ingest-windows-cost). Small writers notice
a shorter stall of both page servers: about 0.15 s at 40 MB/s, and 1 s at 8 MB/s.

## Test

`test_sudden_stall_of_page_servers_leaves_a_bounded_backlog` in `tests/integration/swaps/test_pageserver_lag.py`, whose limit is now 8 MiB. It failed
without the fix. `RecentBytesFallDuringAStall` covers the window of small writers, and `test_bulk_writer_continues_without_a_live_page_server` the outage.

The remaining case is open: `test_swap_after_all_page_servers_have_dropped_to_200_kilobytes_per_second` in `tests/known_issues/test_open_pageserver_bugs.py` is expected to fail.

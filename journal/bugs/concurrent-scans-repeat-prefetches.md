# Concurrent readers of a hot row delayed a cold primary beyond 10 s

## Found by

The history checker, in long runs: finding 15 of [its journal](../history-checker.md), whose cause was not established.

## Symptom

After a swap, a tenant answered no read or write of its six hot rows for 11.9 s, although its term was ready in 0.4 s.
Its agents had 20 ms of delay. That run recorded no page counts; the figures below are from a reproduction with dead versions on 640 pages.

## Cause

An index scan prefetches heap pages into its own memory. PostgreSQL also counts a page as read when a backend only waited
for another's read, so every backend that followed the same entries prefetched all pages. With 20 ms of delay through a
relay process, one reader of 640 pages took 0.5 to 0.8 s. 32 readers requested 16,800 pages and took 11.5 and 16 s.

## Fix

Only the backend that performed a read prefetches. If others have read earlier pages of the same leaf, it also reads its
prefetched pages into shared buffers at once, without further readahead. 32 readers then took 0.7 s, and 128 took 1.0 s.

## Failed attempts

The first guess was that backends took each other's reads and then waited for one round trip per page. There were only 40 round trips.
Loading into shared buffers alone left 15,000 prefetches, and letting one backend per leaf do so left 9,400.

## Cost

A scan of a partly cached leaf can wait for pages that its `LIMIT` would not reach, at most twice as many as it has passed.
Not measured. Concurrent sequential scans still read ahead separately.

## Test

`test_concurrent_index_scans_share_prefetched_pages` counts about 1,900 prefetches for 1,000 pages. It failed without the fix, with 10,573 to 29,322.

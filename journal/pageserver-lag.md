# Page server lag

**Problem.** A new term waits until a page server has ingested the whole log. Throttling began at a lag of 256 MB, which is one
second for a healthy server and a minute for one that ingests 5 MiB/s. With both servers running 2% of the time, the first write
came 23 s after a crash.

## Throttling

| Option | Verdict |
| --- | --- |
| A lower limit in bytes | Any value throttles a healthy server or is minutes for a slow one |
| The age of the oldest byte that is not ingested | Reacts too late: a load writes 90 MB in the first 0.3 s, which is 18 s at 5 MiB/s |
| The page server reports its capacity | It cannot measure that while idle, and the network may be the limit |
| The compute measures the reported progress, and starts each load slowly | Chosen |

The estimate starts at 8 MiB/s, and the permitted rate is up to four times the estimate, so it rises within a few reports.
Page servers report every 20 ms during a load, instead of every 100 ms. Bulk writers settle at a delay of 0.75 s, below the
1.125 s at which small writers begin to wait.

| Measurement | Before | After |
| --- | --- | --- |
| First write after a load behind servers that run 2% of the time, one run | 22.7 s | 1.4 s |
| Inserting 5 MB, 50 MB and 350 MB into an idle tenant; two alternating pairs on a busy machine | 0.11 to 0.19, 0.71 to 0.85, 3.3 to 3.9 s | 0.13 to 0.15, 0.70 to 0.92, 3.3 to 3.4 s |

`ingest_rate_test.cc` simulates the loop: at 5, 20 and 100 MiB/s the lag never exceeds 2 s and the server never idles, and a load
of 300 MiB/s loses under 0.5 s to its slow start.

A server that becomes slow in the middle of a fast load would keep the backlog that was safe a moment earlier, 0.75 s of its old rate.
[A window in bytes](bugs/sudden-pageserver-stall-leaves-backlog.md) bounds that.

## Losing the faster server

Throttling for the second server would let one slow machine stop a tenant. Instead, the slow server skips the WAL that uploaded
layers cover. Two things prevented that:

- Only the owner uploads. If the slow server was the owner, there was nothing to skip to, however fast its follower was. The
  controller now exchanges them once the owner is 5 s and 16 MiB behind, at most once a minute. It compares the two positions,
  because a server that reads archived WAL does not know its own lag.
- A follower polled the manifest every 5 s and then downloaded its layers for up to 10 s before adopting it. A read that is more
  than a memtable ahead now makes it adopt at once. The test's 250 MB of WAL are too few to show this gain.

What remains to replay is the WAL after the last upload, normally one or two memtables of 32 MiB, whatever the slow server's lag
was. [Writers are throttled](bugs/slow-pageserver-replays-whole-lag.md) when it is more.

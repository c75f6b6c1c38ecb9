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
Page servers report every 5 ms (20 ms in the next table) during a load, instead of every 100 ms. Bulk writers settle at a delay of 0.75 s, below the
1.125 s at which small writers begin to wait.

| Measurement | Before | After |
| --- | --- | --- |
| First write after a load behind servers that run 2% of the time, one run | 22.7 s | 1.4 s |
| Inserting 5 MB, 50 MB and 350 MB into an idle tenant; two alternating pairs on a busy machine | 0.11 to 0.19, 0.71 to 0.85, 3.3 to 3.9 s | 0.13 to 0.15, 0.70 to 0.92, 3.3 to 3.4 s |

`ingest_rate_test.cc` simulates the loop: at 5, 20 and 100 MiB/s the lag never exceeds 2 s and the server never idles, and a load
of 300 MiB/s loses under 0.5 s to its slow start.

## A server that suddenly slows

Such a server keeps the backlog that was safe a moment earlier, 0.75 s of its old rate. I had written that no feedback can prevent that. A window in bytes
can, as in TCP: what made a low limit throttle a healthy server was the delay of the feedback, about 100 ms. Keepers now tell the writer of every
2 MiB of ingest, and a proposer with a bulk writer announces commits at once. Bulk writers stop 24 MiB ahead of the fastest server, and others at 40 MiB,
which is 8 s at 5 MiB/s. A server that falls below about 4 MiB/s at once can therefore still exceed 10 s.
Two clients loaded 1.4 GB on 8 cores in 4.66, 4.62 and 4.25 s without the window, and alternately in 4.97, 4.44 and 4.47 s with it. Faster loads were not measured.

With four frozen memtables, ingest also waited for a whole seal, which is seconds on a slow disk. A request for a start-up archive now lifts that limit by 128 MiB.

`failover.first_write` on a quiet virtual machine of 8 cores, at 3 ms, with servers that run for 2 ms in every 100 ms:

| Case | Before, s | After (`71cc52c`), s |
| --- | --- | --- |
| Slow during the whole load | Not run | 2.66, 2.67, 2.56 |
| Slowed in the middle of the load | 7.97, 6.86, 7.89 | 3.69, 3.27, 3.27 |

The first row exceeds the 1.4 s on loopback, presumably because a round trip of 3 ms outlasts the server's 2 ms, so that each serial request costs 100 ms.

## Losing the faster server

Throttling for the second server would let one slow machine stop a tenant. Instead, the slow server skips the WAL that uploaded
layers cover. Two things prevented that:

- Only the owner uploads. If the slow server was the owner, there was nothing to skip to, however fast its follower was. The
  controller now exchanges them once the owner is 5 s and 16 MiB behind, at most once a minute. It compares the two positions,
  because a server that reads archived WAL does not know its own lag.
- A follower polled the manifest every 5 s and then downloaded its layers for up to 10 s before adopting it. A read that is more
  than a memtable ahead now makes it adopt at once. The test's 250 MB of WAL are too few to show this gain.

The case `lagging` kills the fast server and the primary at the end of a load, during which the other server ran 2% of the time:

| Loaded | First write, s | With a prefetch of the skipped layers' catalog pages (`d1685db`) |
| --- | --- | --- |
| 1 GB | 5.7, 6.2, 6.8 | 5.8, 6.0, 5.7, 6.6, 6.6, 5.6 |
| 10 GB | 7.8, **48.4**, 8.1 | 8.3, 9.1, 6.4, 5.4, 7.9, 7.4, 6.2, 5.8, 6.7, 6.3, 6.1, 5.5 |
| 72 GB, which is 30 minutes at 40 MB/s | | 9.0 |

The logs of the 48 s run were not kept, so its cause is unknown, and so is whether the prefetch removed it. In the others, 2 to 7 s are the wait for
the archive, in which the slow server replays the WAL after the last upload. That is normally one or two memtables of 32 MiB, whatever its lag was.

**Nothing bounds that WAL in three cases:** object storage is down, the fast server's uploads lag, or the slow server is the owner and the controller has not yet
exchanged them. Throttling by the uploaded position would close the gap, but then a slow bucket and one slow server would stop a tenant that can otherwise write.

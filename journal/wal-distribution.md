# Sending each shard only its share of the WAL

## Problem

The owner and the follower of every shard read and decoded the whole log. With 64 shards the keepers sent 128 times the WAL from their commit
threads: the tenant reached 17 to 22 of 40 MB/s, and a neighbor's commits rose from 2.4 to 15 ms. Every shard also sealed after 32 MiB of the tenant's WAL, however little of it was its own.

## Options

Only the chosen design was built, so the other verdicts are reasoning, not measurements.

| Who decodes | Verdict |
| --- | --- |
| Keepers, on another thread | They would parse bytes that a tenant can forge, need relation sizes, and serve 512 readers |
| Each page server once | Simple, but keepers send the log once per server. It is the fallback |
| A new role | One more process to place and to lose |
| **The two page servers of shard 0** | Chosen. The catalog already names and repairs them |

| What a shard receives | Verdict |
| --- | --- |
| Versions, and a snapshot of the ingest state at each seal | A seal would need the distributor, also in a forced recovery, and a shard could not fall back between seals |
| Versions and a difference of the whole state | Costs the state's size per batch: up to 32 MB with rewrite mappings |
| **Versions and counters for listed record types, and every other record whole** | Chosen. Every shard keeps the exact state, so no stored format changes |

## Measurements

Single runs of 15 s of bulk inserts, with all nodes on four cores of a busy machine and six page servers. Byte counts are reliable, rates are not.

| | Before | 64 shards | 256 shards |
| --- | --- | --- | --- |
| Read from keepers, in multiples of the WAL | 2 per shard, by construction | 2.0 | 3.0; starved shards fell out of the buffer |
| Received by all shards together | The same | 2.7 | 5.1 |
| Seals for 557 MB of WAL | 1,024 on the owners, by arithmetic | 64 | |

The two runs wrote 34 and 19 of the offered 40 MB/s. On three page servers, 64 shards wrote 37 MB/s, and a single shard then 32, so the machine's load decided those rates.

## Failures and wrong guesses

- Every shard stores every change of a relation's size: 40 bytes per new page. At 256 shards a bulk load sends more of those than of pages.
  Thinning them needs readers that take sizes only from shard 0.
- The first version hid the longer seal distance from the writers' throttle. A slow follower could then have 512 MiB to replay after the loss of its
  owner, instead of 64 MiB. An existing test failed, and the owner now seals early while its follower lags.
- With that distance, each shard of a branch would have decoded up to 512 MiB. A branch now decodes its tail twice: for shard 0, and for the rest.
- Shards that read every 10 ms made 50,000 requests a second at 256 shards, by arithmetic. A shard without page reads now waits for 4 MiB of WAL, up to 100 ms.

## Costs

A page read that waits for WAL takes one more round trip on a server that is no distributor. A frozen distributor stops one copy of each shard for 750 ms.
Feeds buffer up to 96 MiB each, and shrink above 512 MiB per node. A cold attach replays up to 512 MiB instead of 32.

## Shard 0

Decoding runs on other threads than shard 0's ingest, and does not wait for it. Beyond its stripes, shard 0 stores one version per commit and the map forks,
which are 0.03% of the data. It also serves all reads of those and of relation sizes; that load is not measured.

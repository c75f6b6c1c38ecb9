# Memory ranges

**Problem.** Somebody had to size each compute for its peak. PostgreSQL cannot resize shared buffers, and never returns their memory.

| Option | Assessment |
| --- | --- |
| A planned swap to another size | Not built. A pinned session prevents it, and growth comes seconds after the need |
| A limit on the clock sweep, set by a policy in the agent | Not built. It needs a patch and an estimate of the working set, and a reduction evicts hot pages by their index |
| Expiry of unused pages | Chosen. The pool has the upper size, and a worker frees each buffer that was unused for a window. Growth is PostgreSQL's own free list, so it is immediate. It needs no patch |

**Costs.** Holes of 8 KB exclude transparent huge pages, which is why a range is no default. The buffer descriptors and their hash table
have the upper size. Growth asks nobody, so a machine relies on the agent's handling of a memory shortage.

**Queueing.** A fixed window expires every page whose reuse interval is longer, whatever the reads then cost. The window therefore stops
while statements wait for reads during over 1% of the time. That figure was not tuned, and its gain was not measured by itself. An expiry
also used to bypass the file cache, whose admission needs a recent read; each expired page now counts as one.

**The worker's cost**, for an idle compute with 4 GB of buffers and a window of 5 s, in one run each:

| Version | CPU ms/s |
| --- | --- |
| Each pass counts the pages and calls `mincore` on the whole pool | 26 |
| `mincore` once per window, which was the guessed cause; a pass reads every descriptor instead | 28 |
| The count runs every 2 s, and a pass skips the chunks without a page | 2.8 |

## The target is missed

It was half the memory-hours of sizes for the peak, with a p99 within 1.5 times. Each row is one run of `./baton bench fleet.memory_range
--total-mb 2560 --repeats 1`, with the clients and all nodes on three cores of a machine whose load average was 130 to 200.
No client got an error, and every result was right.

| Tenants, day, peak rate | Size | Resident MB | Accounted MB | p50 ms | p99 s |
| --- | --- | --- | --- | --- | --- |
| 100, 200 s, 1,000/s; the first worker above | Fixed | 6,376 | 6,746 | 8.7 | 18 |
| | Range | 6,667 (105%) | 5,590 (83%) | 132 | 86 |
| 20, 160 s, 800/s; the last worker | Fixed | 3,682 | 3,502 | 9.7 | 7 |
| | Range | 2,502 (68%) | 2,037 (58%) | 9.1 | 18 |

The p99 values are backlogs of an overloaded machine in both modes, so they neither confirm nor refute the latency target. The run with
100 tenants was not repeated with the last worker. Two limits remain:

- The benchmark's mean working set is 55% of its peak, and its fixed sizes have no margin. Half is thus impossible without misses.
- A compute takes about 38 MB beside its pages, and a range adds a process and the descriptors of its upper size. With working sets of
  26 MB on average, that outweighs the saving. A suspension is what saves memory for such tenants.

Nothing was tried for two other parts. Only a busy tenant has a spare that reserves its size on another candidate. An agent's sole primary
does not move in a memory shortage, even to a larger machine.

## Idle sessions

A proxy reopened every idle session after a handover, which would resume a suspended tenant at once. A suspension now marks its handover.
Waiting only for the session's own request would hide it from `pg_terminate_backend` after another client has resumed the tenant, so the
proxy also watches the keepers for the next primary.

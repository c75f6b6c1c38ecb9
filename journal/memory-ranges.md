# Memory ranges

**Problem.** Somebody had to size each compute for its peak. PostgreSQL cannot resize shared buffers, and never returns their memory.

| Option | Assessment |
| --- | --- |
| A planned swap to another size | Not built. A pinned session prevents it, and growth comes seconds after the need |
| A limit on the clock sweep, set by a policy in the agent | Not built. It needs a patch and an estimate of the working set, and a reduction evicts hot pages by their index |
| Expiry of unused pages | Chosen. The pool has the upper size, and a worker frees each buffer that was unused for a window. Growth is PostgreSQL's own free list, so it is immediate. It needs no patch |

**Costs.** Holes of 8 KB exclude transparent huge pages, which is why a range is no default. The buffer descriptors and their hash table
have the upper size. Growth asks nobody, so a machine relies on the agent's handling of a memory shortage.

**Measured** once on a busy machine, by `test_memory_range.py`: the agent reported 46 MB at the start, 186 MB after a table of 100 MB was
loaded, and 96 MB during its expiry. The test first took its peak at the first report above 110 MB, and once timed out waiting for a drop
of 30 MB. That report was probably from the middle of the load; the threshold is now relative to the initial report.

**Not measured.** The target of half the memory-hours with a p99 within 1.5 times. `./baton bench fleet.memory_range` is its benchmark.
A range does not reduce the memory of a compute's processes, which dominates in a small tenant.

## Idle sessions

A proxy reopened every idle session after a handover, which would resume a suspended tenant at once. A suspension now marks its handover.
Waiting only for the session's own request would hide it from `pg_terminate_backend` after another client has resumed the tenant, so the
proxy also watches the keepers for the next primary.

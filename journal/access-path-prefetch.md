# Prefetching on every access path

**Problem.** Half of the access paths paid one round trip per page, and took 7 to 18 times as long as cold plain PostgreSQL at a distance of 1 ms.

These are counts from `tests/support/access_paths.py`, with empty buffers and no file cache. A demand read is a request that a process awaited from its start;
the waits for batches are not counted, so the table is no speed claim. `./baton bench storage.access_paths` times the same statements.

| Path | Pages read | Demand reads before | After | Pages prefetched |
| --- | --- | --- | --- | --- |
| Index-only scan of an aged B-tree, in either direction | 1,596 | 1,591 | 11 | 1,585 |
| Bitmap scan of it | 2,887 | 1,591 | 11 | 2,876 |
| `= ANY` | 1,713 | 1,712 | 6 | 1,707 |
| Nested loop | 1,718 | 1,716 | 13 | 1,703 |
| GiST scan; bitmap scan | 2,213 | 2,211; 921 | 211; 2 | 2,002; 2,211 |
| Scattered TOAST values | 2,051 | 2,025 | 53 | 1,994 |
| Foreign key checks | 1,714 | 1,714 | 5 | 1,709 |
| `INSERT`; `COPY` | 1,355 | 1,018; 1,015 | 20; 9 | 1,840 |
| `VACUUM` of every 40th page | 644 | 612 | 13 | 631 |

## The next keys of a nested loop

| Option | Verdict |
| --- | --- |
| Inspect the outer scan's current page | Changes no evaluation, but needs code for each kind of scan and misses computed keys. Only TOAST does this |
| Always compute outer rows ahead | Under `LIMIT` or a cursor it raises errors of rows that nobody asked for, and can scan a whole table for them |
| Only with leakproof expressions | Excludes arithmetic, and still has the needless scan |
| **Only if the node runs to its end, with built-in immutable functions** | Chosen. A rescan then never finds a batch, so PostgreSQL needs no hook there |

A node starts to batch after four misses, so a statement on cached data pays one comparison per row.

## The rows of a GiST scan

The scan's 211 demand reads were the first missing heap page of each leaf, and made it take 3.4 times as long as plain PostgreSQL. It now also prefetches the heap pages of the
next queued leaves, which leaves 16. Evaluating the conditions ahead would run user's code, so it takes all entries for matches, and only while half of the current leaf's are.
[page-path-targets.md](page-path-targets.md) has the times.

**A wrong guess.** `VACUUM`'s second pass still made 131 demand reads. A prefetch skips a page whose WAL is unflushed, and the first pass had just evicted those. It now flushes between the passes.

**Not covered.** Nested loops under `LIMIT` or in parallel workers, correlated subqueries, `INSERT` into a partitioned table, nearest-neighbour scans, GIN and SP-GiST.

**Later change.** Rows are now computed ahead [only with leakproof expressions](bugs/rows-computed-ahead.md).

# Replies depend on the commits that they observed

Every reply waited for the flush of the latest commit, with its locks held, so a transfer paid six flushes and ran at 0.6 times the
peer's rate ([first results](soak-run.md)). That rule had replaced an exact one, which listed the ways to observe a commit and
[was incomplete five times](bugs/index-only-scan-reads-unflushed-commit.md).

## Options

| Design | Result |
| --- | --- |
| A commit stamps every page that its transaction changed | A prototype reached 1.03 times the peer on transfers with 16 clients. Every `INSERT` still waits, because the last page of a table always has a fresh stamp. It needs a list of pages per transaction, and a rule for its overflow |
| **A commit stamps its transaction ids, and `MarkBufferDirty` passes observations on** | Chosen. A neighbor's commit on the same page delays nobody. The earlier exact rule named four cleanups; this one names none |
| Stamps per buffer | Not built: eviction would need a rule. A hash table by page needs none |
| Taking the stamp when a buffer is unpinned | Not built. A request with outside effects must wait before it uses a page, and only the visibility map gives results without a lock |
| Stamps in `MarkBufferDirtyHint` | Not built. A reader can see a hint before that call, so hints are suppressed instead |
| Untracked requests stamp with the latest commit | Not built. A request with outside effects would wait for its own stamp at every row |
| The latest commit after a lock wait | Not needed: a waiter learns only that the holder has ended, which a crash also causes |
| Deferring all waits to `COMMIT` | Rejected: it shows commits that can be lost |

The same stamps now serve requests with outside effects, which replaced the global cleanup position and its four hooks.

## Results

`comparison.compare --seconds 3 --warmup 1 --parcels 10000 --peer-wal-mb 2048` ran on a quiet 32-core machine, on ab0fb4be with a temporary
switch for each stage. These are transactions/s, as the median and range of three rounds in a fixed order. All runs were correct.

| Stage | Transfers, 16 clients | Transfers, 128 | ORM, 128 | sysbench, 128 |
| --- | --- | --- | --- | --- |
| The latest commit | 2,290 (2,170–2,320) | 10,800 (10,660–11,190) | 6,280 (6,250–6,420) | 3,040 (2,860–3,100) |
| Transaction control waits for no flush | 2,540 (2,330–2,640) | | 6,470 (5,670–6,630) | |
| Stamps | 4,440 (4,230–4,510) | 13,540 (13,000–13,690) | 7,090 (6,660–7,300) | 3,070 (2,980–3,100) |
| [Reused unnamed statements](unnamed-statements.md) | 4,570 (4,120–4,880) | | 7,850 (7,050–8,180) | |
| The peer | 4,760 (4,600–4,920) | 20,170 (19,130–20,230) | 11,770 (11,550–11,770) | 4,160 (4,000–4,240) |

The target of 1.2 times the peer is missed. The guess that flushes also limit 128 clients was wrong: all three cases stop at 60,000 to 80,000
statements/s with about 13 cores idle. No profile was taken. The relay threads, the gateway's thread and the term check are the suspects.

## The test

`tests/integration/log/test_lost_commits.py` found each of these planted bugs within its two default seeds:

| Planted bug | The first wrong reply |
| --- | --- |
| Hint bits are set as in plain PostgreSQL | An index scan counted a lost insertion |
| Index entries are marked dead for a stamped page | The second index scan missed a row |
| Index pages get no stamp | An index scan after `VACUUM` missed a row |
| The leader ignores its parallel workers | A parallel scan missed a row |
| The visibility map gets no stamp | An index-only scan counted a lost insertion |
| No page gets a stamp | A sequential scan after pruning |
| Subtransactions get no stamp | A deletion in a savepoint |

The first version missed the hint bits. PostgreSQL sets them only once the page's LSN is past the commit, and every generated change
of the page had also stamped it. A lock on a neighboring row now advances the LSN alone. No test reaches the order of the stamp and
the bit in `visibilitymap_set`, or makes a worker rather than the leader vacuum an index.

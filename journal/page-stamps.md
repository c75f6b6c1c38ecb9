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

# Independent testing before 0.2.0

A model that wrote none of the product's code tested each mechanism after it landed. All runs shared one 32-core machine with other work, at a
load average of 50 to 260, so their times prove little. [The history checker's runs](promise-check.md) are separate.

## The scripts of earlier bugs

Outside testers had left 249 scripts, each of which shows one bug of an earlier version. Five need the rolling upgrade, which was removed. The
other 244 ran on e4998720, six at a time, and 235 passed. None lost data or gave a wrong answer.

| Subject | Scripts | Passed | The others |
| --- | --- | --- | --- |
| Lost data and wrong answers in 4c35059 | 17 | 17 | |
| Requests | 1 | 0 | A notice made a write fail with `40001`. Fixed since |
| Large tenants | 5 | 4 | 64 shards wrote 17 of 40 MB/s. At a lower load they wrote 40 |
| Outages and fleet failures | 20 | 16 | See below |
| Management | 1 | 0 | The script searched logs and events. It passes with `baton audit` |
| Applications | 8 | 7 | An import needed a superuser. Fixed since |
| Bugs that were fixed before 4c35059 | 192 | 191 | psycopg 3.1 raises `IndexError` for the `40001` at a pipeline's Sync, which the script took for a hang. No success is reported |

Of the four about outages, one lacked the alert rules in its installation and passes with them. One contains a model of the old catalog reader, so it does not
test the current one. Two are open:

- The ninth rewrite of a large catalog behind an inactive slot is refused. It now has an expected failure.
- After a zone loss with 300 saturated tenants on 6 or 7 shared cores, the last tenant wrote after 10.8 s and, in a second run, 15.7 s. The limit is 10 s.

## Finds

| Find | Method |
| --- | --- |
| Another session's `session_replication_role` converted a prepared statement's literals again | 6,000 random requests of four sessions, compared with PostgreSQL and then minimized. The first guess, a failed duplicate Parse, was wrong |
| [A restore assigned transaction ids again](bugs/restore-assigns-transaction-ids-again.md) | Looking for the siblings of the same bug in `tenant recover` |
| A cutover lost the last changes if the import's publication had a row filter or omitted updates | 16 variants of a source and its changes between an import and its cutover |
| **Open:** with `--map-role`, a `regrole` value of a mapped role fails every cutover | The same |
| A restore repeated the `pg_cron` run that it was meant to undo | Reading the fix of skipped runs |
| `cutover --back` lost the tenant's large objects | Reading: the forward direction refuses them |
| A procedure could not truncate a table at the storage quota | Trying 28 statements at the quota |

## Attacks that found nothing

| Mechanism | Attack |
| --- | --- |
| Page stamps | 68 pairs of a lost commit and a reader that waits for its lock, keeps a cursor, or reads through a function. Four further seeds of `test_lost_commits.py` |
| Logged replies | 2,960 sessions with random pipelines lost their replies in a crash or a link reset. Replies, rows and settings were compared with PostgreSQL. 13 differed, of which 11 were read: each only in an extra ParameterStatus |
| Repetition after a notice | 1,960 such sessions with notices, also with data, through one or two failures |
| Prefetch | 371 joins with and without cached pages, on an earlier commit; 75 cold GiST scans beside inserts and vacuums |
| Suspension with idle sessions | Twelve changes of a suspended tenant, such as its recreation; 156 requests around the moment of suspension. The first two attempts paused too briefly and caused none |
| Memory ranges, storage quotas | Writes to six kinds of index while buffers expire, and 1,500 failed extensions, each followed by a comparison of the rows |
| Automatic splits, shard moves | Restores, undeletions, branches and wiped page servers during them; a split through an outage, a slow bucket and a crash |
| Rebuilt manifests | Removing every snapshot after each of 24 splits, branches, restores and deletions |
| Moves between sites | A recreated name, a restored tenant and a suspended one, after a trial restoration |
| Term histories | 300 swaps during an outage of object storage and one keeper, then the loss of another keeper's disk |

## Sanitizers

Commit 4f671395 was built with ASan, UBSan and libFuzzer's instrumentation, and nothing was reported. 23 of the 25 unit test programs passed, including the simulation of
operations. Two exceeded their 600 s at a load average of 200: the page server's then passed in four parts, and `simulate --count=40` passed in place of `simulation_test`.
Each of the 15 fuzz targets ran for 60 s from an empty corpus. A [sample of the tests on clusters](sanitized-cluster-tests.md) ran later under ASan and TSan.

## Fault tests that changed

| Test | Verdict |
| --- | --- |
| `test_empty_follower_caches_the_hot_pages…` | As strict. The follower's disk is empty either way |
| `test_stop_waits_for_a_slow_clean_stop` | Stricter: default timeouts, and a second case |
| `test_stop_reports_the_loss_of_unlogged_rows` | Same assertions, with `stop_keeper_timeout` at 1 s instead of its default |
| The tests of the waiver, of the lock waiter's `40P01`, and of logged ParameterStatus messages | At least as strict as those that they replace |
| `history_compaction_test.cc` | **Less strict.** The bound on a term history now holds only while uploads succeed |
| `test_uploads_of_every_shard…` | **Less strict.** It bounds the replay only while the followers are frozen. The case that it dropped is the README's known issue of a 512 MiB replay |

## The last three mechanisms

A second model tested these on 0ffae7d9.

| Mechanism | Attack | Result |
| --- | --- | --- |
| The waiver of a clean stop | 80 swaps beside a frozen agent, with keeper restarts, prepared transactions, `CREATE DATABASE` and `SET UNLOGGED` | No table was emptied. One swap was refused although the row survived |
| Skipping trimmed WAL | Load, a divergent tail, empty page servers | No commit was lost. A restart of the skipping keeper during the partition blocked writes for over 40 s, probably because it awaits its peers |
| The aborted lock waiter | Transactions, pipelines, savepoints and exception handlers | It never had an effect. **Open:** one that retries at a savepoint keeps its backend; PL/pgSQL's `deadlock_detected` misses the error; with `log_min_messages=fatal` it is `57014` |

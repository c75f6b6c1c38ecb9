# The history checker

## Problem

The promises had only their authors' tests. The checker was written from the design, the interface and `docs/`, without
reading `src/` or the PostgreSQL patches.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Deciding linearizability | Versioned registers and a log of unique tokens. The final content gives each key's order, so a check is a comparison with a running maximum | A search over orders: exponential in the writes with unknown outcomes, of which each swap makes about ten |
| Partitions | A network namespace per node, routed through one with nftables. Packets vanish silently, one way or both, and off-loopback TLS gets used | User-space relays: they acknowledge bytes, which would have hidden finding 2 |
| Client | libpq directly | psycopg's `execute()` drops the SQLSTATE of a fatal error, so `57P01` could not be checked |
| Restoring a disk | Overwriting files in place | A new directory has new inode numbers, which may give the restore away |

`test_checker.py` plants each kind of violation in a synthetic history. `roll_back_cluster` restores every disk of a real
cluster from a copy 3 s old; the checker then reported 15,824 violations of 10 rules, and CI requires five of those rules.

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | In the first run, after all page servers were wiped, a new primary lacked a committed view. It had read a stale catalog page from a server that was still ingesting, because the compute's start LSN was not set. One run in four | Fixed |
| 2 | With an agent cut off from the proxies but not the keepers, requests hung for up to 27 s and tenants were unavailable for 13 to 20 s. A proxy asked for a swap only when a new connection failed | Fixed: the gap is about 6 s. Scenario `partitions` |
| 3 | Computes have `tcp_keepalives_idle=7200`, so a backend whose proxy's machine is lost should keep its locks for two hours. Inferred from the setting; the workload's `idle_in_transaction_session_timeout` hides it | Open |
| 4 | A B-tree's hints about dead entries are lost on eviction. Once a hot row's dead versions exceed the cache, each read visits all of them until the next vacuum. With 2MB of buffers and 3,000 dead versions, each repetition of a point read fetched 605 pages. This probably is why one tenant's median read rose from 0.01 s to 2 to 4 s in run 3 below | Open |
| 5 | A replica that was frozen for 20 s fails its outstanding reads with `58030`, although page servers are reachable | Open; the rules allow it |

## Results on one machine

The machine had 32 cores and a load average of 60 to 160 from other work. Every run ends by wiping all agents, page
servers and proxies and one keeper.

| Random faults | Faults | Requests | Longest write gap | Result |
| --- | --- | --- | --- | --- |
| Seed 11, 300 s, before fix 2 | 60 | 279,000 | 16.0 s | Finding 2 |
| Seed 12, 300 s, before fix 2 | 56 | 289,000 | 2.1 s | Passed |
| Seed 21, 420 s, before fix 2 | 74 | 354,000 | 15.1 s | Finding 2 |
| Seed 11, 300 s | 42 | 274,000 | 6.4 s | Passed |
| Seed 21, 420 s | 76 | 338,000 | 6.2 s | Passed |
| Seed 31, 420 s | 57 | 342,000 | 6.2 s | Passed |

The list of faults grew between runs, so a repeated seed drew other faults. The eight CI scenarios take 75 to 105 s each on
that machine, and 210 s together with four workers.

## Results on separate machines

Eight virtual machines of 2 cores, with round trips of 2 ms: three with a keeper and an etcd member, two with a proxy and
an agent, two with a page server (one also with the blob service, one with the controller and an agent), and one with the
clients. A power loss dropped unsynced writes and closed no connection.

| Run | Faults | Requests | Commits | Longest write gap | Result |
| --- | --- | --- | --- | --- | --- |
| 1, before fix 2 | 16 in 400 s: partitions (also one-way and without a quorum), pauses of up to 20 s, clock jumps of an hour, power loss of one keeper, all keepers, all page servers, all proxies, and twice the whole cluster, after which one keeper stayed down | 154,000 | 38,000 | 12.4 s | Failed: finding 2, and mistakes 1 and 2 below |
| 2 | The same | 189,000 | 44,600 | 5.2 s | Passed |
| 3, with TLS to computes and etcd | 12 in 335 s: packet loss and reordering, a slow disk, three power losses of all keepers (one during recovery), clock jumps of a day, power loss of the cluster with one keeper's machine destroyed, its rebuild on an empty machine, then power loss of another keeper | 177,000 | 42,700 | 4.6 s | One report, mistake 3; the same record passes the corrected rule |

That is 19 minutes of scripted faults.

## The checker's own mistakes

1. Tokens repeated when a tenant was recorded twice, which gave `23505` and false `P5.wrong_outcome` reports. Tokens now
   contain the run's start time.
2. Clients had no TCP keepalive, so after a proxy's power loss they waited 60 s for a reply. The stuck probes also caused
   false gaps. No server can end that wait; it is now a stated limit, and the clients set keepalives.
3. `P4.hang` timed the last of eight pipelined statements from the start of the pipeline: 12.7 s, although no reply took
   over 4 s (finding 4). A pipelined request is now timed from the previous reply. The limit is unchanged.
4. Listing process trees with psutil took 17 s under load, so a proxy that was to be killed stayed frozen for 12 s, which was
   reported as a hang. Trees now come from `/proc/PID/task/*/children`.
5. An unsigned S3 request never showed an injected error, so object storage faults seemed to have no effect. The probe is
   now signed.
6. Transactions whose `PREPARE` was interrupted stayed prepared until the end, and blocked vacuum. Clients now commit them.

## Second reader's review of changed tests

| Change | Verdict |
| --- | --- |
| Unique tokens (mistake 1) | As strict. The same commit accepts `42704` for a `PREPARE` that was never acknowledged; a lost acknowledged one still fails |
| Client keepalives (mistake 2) | As strict. A live or frozen proxy's kernel answers the probes, so they end only waits on a machine that lost the connection |
| Pipelined requests timed from the previous reply (mistake 3) | Right, since the server starts each statement only then. It left a gap: a pipeline that reached the client's 60 s timeout within 12 s of a reply passed. That is now a hang |
| Suspended tenants' descriptors, second round only (`test_fleet.py`) | Less strict: the round ended up to 21 sockets and 3 files below its start, which would hide one descriptor per tenant. It now compares both rounds with the empty cluster |
| Two lost keepers in the simulation | Less strict, and it hid a bug; see [simulation.md](simulation.md) |

## An outside user's check

A second reader tried the documented commands, flags, exit statuses, SQL functions and SQLSTATEs with psql, psycopg and
pgbench: intact, copied and deleted directories of every role; killed and stopped postmasters, agents and whole clusters;
quotas; branches; 1 and 5 keepers; private, long and spaced paths; an ordinary user; and 2 cores, where swaps under load
took 1.3 to 2.6 s. `deployment.md` and the rolling restart were not tried.

| Mismatch | State |
| --- | --- |
| An older copy of etcd's directory silently removed the tenants created since | Fixed: caches compare the last tenant change. Comparing etcd's revision would not do, since witness markers and registrations soon raise it |
| Without etcd's data, `tenant flush` and `delete` said that the tenant does not exist | Fixed |
| `down` left stopped redo processes | Fixed |
| `node drain --unregister` failed directly after `node stop` | Fixed |
| `status` took 3.1 s with etcd and other nodes frozen, at a load average of 125 | Its timeouts now total 2.1 s instead of 2.4 s |
| etcd logged a warning per request | Fixed |
| After an older copy of the blob service's directory, `tenant flush` did not return within 120 s | A stated limit |
| etcd exits on a full disk; `branch --at` accepts a future time; `--set` accepts a fixed parameter's own value | Documented |
| With `--keepers 5` a tenant still has three, so it tolerates one failure; psycopg 3.1.7 shows no SQLSTATE for `57P01` or `08007` | Already documented |

## The repeated check

**One machine, on loopback with Unix sockets, without partitions.** Seed 41 (420 s, 68 faults, 372,000 requests) and
seed 42 (330 s, 57 faults, 314,000 requests) passed; the longest write gap was 2.5 s. Both preceded the keeper's witness fix.

**Separate machines.** Nine of 2 cores and one for the clients, 2 ms apart. Twelve tenants were recorded, four with
replicas and two sharded, beside 16 to 24 idle ones. A seeded schedule drew a round every 20 s, combining kills, freezes,
wiped, restored and full disks, partitions, packet loss, power loss (twice of every server), clock jumps of up to a day,
and outages of object storage and the control plane. The same schedule ran twice, 10 minutes each. **Neither run passed,
and only the second could be checked, so the intended 30 minutes were not reached.**

Run 1 restored keeper disks with `cp` and no sync. Later power losses emptied their `node.identity`, and the keepers then
refused to start. The run went on to wipe the third, so there was no final content. A node now treats an empty identity
file as absent; run 2 did not have that fix, and synced each restored disk.

Run 2 had 144 faults, 590,000 requests, 162,000 commits, 118 terms and 400 requests to fenced computes. No rule of P1, P2,
P3 or P5 was violated. The longest write gap was 7.0 s, and the slowest `status` took 2.4 s. There were 38 reports:

| Count | Rule | Cause | State |
| --- | --- | --- | --- |
| 35 | `errors.undocumented` | `53100` on an agent with a full disk; the 18 that were read are `PREPARE TRANSACTION` writing `pg_twophase/`. No such transaction took effect | Open, and a stated limit. The agent does not hand its primaries over |
| 2 | `P4.not_repaired` | etcd exits when its disk is full; the keeper on that disk continued | A stated limit |
| 1 | `P4.hang` | A full scan with 2MB of buffers succeeded after 19 s, while other writes of the tenant continued. The previous scan took 5 s. It began during 10% packet loss, probably on its compute's machine | Open; the cause is not established |

Two faults of the run itself remain. The checker's cancel requests have no timeout, so three that met a proxy's power loss
kept the recorder from exiting after its clients had finished; the final content was read separately. And the last wipe
came just after the clients had stopped, though before that read. `tenant swap` also failed three times, with a clear
error, because it chose a partitioned agent and tried no other.

## The third check

A third reader listed the promises again from the design, the interface and `docs/`, without reading the implementation.

| Promise that no rule covered | Added |
| --- | --- |
| Commits of any kind are durable, not only row updates | Aborted and committed subtransactions, multixacts, TOAST, and a table that is truncated, recreated, vacuumed and rewritten, also in open and prepared transactions |
| A tag survives `ROLLBACK TO`; a resolved token is refused | Tags inside an aborted subtransaction; `P5.reused_token` |
| A position also carries from a replica | Every session publishes positions and waits for those of others |
| Nothing is answered without a quorum | `P4.no_quorum` covers every statement, not only reads and writes |
| Reads continue at the log quota | `53100` is accepted only for writes |
| `tenant swap` starts a new term | Its return counts as a report of a later term |
| One keeper, one page server, object storage and the control plane cause no swap | `P4.needless_swap` |
| Replicas are replaced | `P4.not_repaired` counts them |
| A branch is its source as of a point, and independent of it | `branch.*` |
| `status` answers within 3 s | `status.slow` |

These remain outside the checker: the refusal of connections that bypass a proxy, `COPY FROM`, `LISTEN`, the survival of
replica connections through a swap, that a flush suffices without the keepers, `branch --at TIME`, disaster recovery, and
isolation between tenants.

| | Finding | State |
| --- | --- | --- |
| 6 | With `--retention=10s`, new replicas waited forever for WAL at their start checkpoint, which had been deleted. The new replica count found it in its first run | Fixed |
| 7 | Finding 4 again: a prepared transaction kept a hot row's versions beyond 4MB of buffers, and the median point read rose from 0.03 s to 3 s for six minutes, across five swaps | Gone since the file cache admits pages from the first random read |
| 8 | After a vacuum, `count(*)` over 20 MB changed to an index-only scan, which fetched the same pages repeatedly and one at a time: 18 to 27 s instead of 1.3 s. The first guess was a cold page server; `EXPLAIN` showed the plan. This probably was the 19 s scan above | The same fix; no scan has since taken over 4 s in 15 minutes |
| 9 | On a full agent disk, a starting primary raised `53100` for a shared memory file, and a backend crashed after that error | The session ends with `57P01`. The crash remains, and causes the handover that is due anyway |
| 10 | `tenant create` fails with `RequestTimeTooSkewed` while a page server's clock is over 15 minutes off | Open; S3 refuses such a node as if it were down |
| 11 | With all three of a tenant's keepers cut off for 13 s, point reads on its replica waited that long, probably for a page at a position that no page server had ingested | A stated limit |
| 12 | A planned swap put a primary on a machine with 10% packet loss and 20 ms of delay. Its first write took 10.3 s, because a cold compute reads its catalog in about 400 serial round trips | Open, and a stated limit. The catalog's pages could come with the start-up archive |
| 13 | A replica's read took 14.8 s. The first guess was a timer of the compute on the wall clock. In fact, with an older prepared transaction open, replicas kept the locks of DDL that a swap had interrupted, and a clock step disarmed the reader's `lock_timeout`. `PREPARE`, `TRUNCATE` and a swap reproduced the lock | Fixed |
| 14 | After a power loss of all servers, writes resumed after 12 to 13 s. The keepers were up after 4 s, but the blob service took 9.3 s to listen, against 0.2 to 3.2 s in earlier starts, and the restarted page servers served no start-up archive until then | The blob service now starts without reading its objects; no run on separate machines has that change. The page servers' dependence is open |
| 15 | After its machine's power loss, a tenant's first reads of the six hot rows took 12.0 to 12.3 s, although the term was ready in 0.3 s. On a branch of that moment, the same read fetches 705 pages one at a time, most of them for dead versions, in 2.3 s. Slower round trips while several cold computes started would explain the rest; that is not established | [One cause](bugs/concurrent-scans-repeat-prefetches.md) is fixed |
| 16 | One tenant got 112 `58030` errors in 11 s. The blob service's clock was an hour off, so it refused every request; one page server's disk was full; and both had lost power 17 s before. Probably neither had the pages, which is a stated limit, but the errors came at once instead of after `baton.pageserver_timeout` | Open |

Changes to the checker itself:

- The table's reader got `40P01` on a replica: it held a lock that replay needed, and waited for one that replay held.
  That is PostgreSQL's own recovery conflict, so it is accepted like `40001`, for that statement on replicas only. A second
  reader agreed.
- A replica's statement may take the page server timeout while there is no keeper quorum (finding 11). That is less strict,
  by the stated limit; a second reader agreed. The rules were not changed for findings 12 to 16.
- Reading the final registers in one statement took most of its 60 s timeout at a round trip of 5 ms. Ranges of keys are
  now read in parallel, with the same comparison.
- libpq 15 has no timeout for a cancel request, so it runs in a daemon thread. `--think-ms 0` divided by zero.

[The manual](../tests/faults/README.md) describes the runs on separate machines. None violated a rule of P1, P2, P3 or P5.

| Run | Minutes | Faults | Requests | Longest write gap | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | 10 | About 165 | Not recorded | 5.6 s | Failed: etcd's exit and `53100` on full disks, and two injections that needed etcd. Finding 7 |
| 2 | 11 | 168 | 1,168,000 | 6.1 s | Failed: finding 8 and the `40P01`. Findings 9 and 10 |
| 3 | 15 | 222 | 2,643,000 | 8.8 s | Passed |
| 4 | 9 | 142 | 818,000 | 6.5 s | Failed: finding 11 |
| 5 | 25 | 373 | 2,622,000 | 12.8 s | Failed: findings 12 to 14 |
| 6, with run 5's seeds | 30 | 454 | 2,724,000 | 7.8 s | Failed: findings 15 and 16 |

## Sessions that outlive their compute

New clients carry a setting, prepared statements, `currval()` and pinned state, and never repeat a request. Observers watch
commits through absent rows, lock waits, constraint violations and notifications, because locks are now released before a
commit is durable. Two faults kill a primary behind a frozen proxy, and its successor as that proxy resumes.

As a control, the extended checker first ran against the previous request path. It reported `session.disconnected` ten
times and no other rule. On the new path the scenario `sessions` passed at its first run. Its 11 errors `08007` all came
from the workload's own calls of `pg_terminate_backend()`, and none from a fault.

The scenario `races` then reported one `session.disconnected`, 0.3 s after a partition had ended. The partition had delayed the
previous reply by 3.2 s, and the compute's log showed the workload's own `idle_in_transaction_session_timeout` of 2 s. The rule
was wrong: it looked for a fault only after the previous reply, and now does so from the previous request's start.

## Commits apart from their statements

Four further clients spend their time in a deferred constraint check, with and without a temporary table, before the Sync of an idle
pipeline, and between the values of a cached sequence. All ten scenarios passed at their first run with them.

Two generated tests were checked against the product:

| Test | Check | Result |
| --- | --- | --- |
| `test_protocol_sequences.py`, 4 cases with a crash or swap | The fix of [idle pipelines](bugs/idle-pipeline-drops-rollback-error.md) reverted in a scratch build | All 4 failed. They passed with the fix |
| The same | The proxy no longer turns a lost transaction's first error into `40001` | All passed, because `25P02` was allowed anywhere. A session's first error may no longer be that one, and 3 cases then failed |
| `test_page_request_failures.py` with `BATON_PAGE_REQUEST_STEP=1` | Each page request of seven statements is withheld once | 156 errors, none of which left a change or a lock |

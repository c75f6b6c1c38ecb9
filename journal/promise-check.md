# Checking the promises from outside

The request path, recovery and the start of a compute were all rebuilt after [the last check](history-checker.md). This
list was made again from the README, `docs/` and the design, by a model that had not seen `src/` or `postgres/`.

## The promises

| Promise | Rule |
| --- | --- |
| An acknowledged commit survives a keeper minority plus every compute and page server, also with `synchronous_commit=off`, after a cancel, as `PREPARE`, or without other WAL | `P1.lost_commit`, `P1.content` |
| A keeper with an empty, older or damaged disk loses nothing | The same, under those faults |
| A term has one compute | `P2.two_computes` |
| After a reply, `status` or `tenant swap` has shown a term, no earlier one answers, and its later writes never appear | `P2.stale_term`, `P2.fenced_write` |
| Reads on the primary are linearizable, also through errors, `COPY`, pipelines and open transactions | `P3.stale_read` |
| No reply shows a commit that can be lost, even by an absent row, an error or a notification | `P3.uncommitted_read`, `P3.uncommitted_observation` |
| Reads return whole transactions and intact rows, and a snapshot is stable | `P3.partial_transaction`, `P3.corrupt_row`, `P3.snapshot_changed` |
| A replica session never goes backward, nor does a new replica connection or a carried position | `P3.session_backward`, `P3.reconnect_backward` |
| Writes resume within 10 s, without the control plane, at any size, age, delay or page server lag | `P4.unavailable` |
| Without a majority nothing succeeds, and clients get an error within the wait limit | `P4.no_quorum`, `P4.hang` |
| A primary leaves a machine that is degraded or reaches no page server, but stays if the cause is common to all | `P4.unavailable`, `P4.needless_swap`; locally, `run.no_effect` |
| New connections are held during a swap, and resume a suspended tenant | `P4.refused_connection` |
| No node exits by itself, and every node returns | `P4.not_repaired` |
| Every error but `08007` and a lost connection means no effect; a repeated request is applied once | `P5.failed_write_applied`, `P5.applied_twice`, `P5.transaction_in_two_terms` |
| `pg_xact_status` and `baton.get_outcome` are true and final; ids and tokens are not reused | `P5.wrong_outcome`, `P5.reused_xid`, `P5.reused_token` |
| A sequence value never recurs | `sequence.reused_value` |
| A pooled session behaves as a dedicated one, and survives swaps unless it holds state that cannot move | `session.*` |
| Only documented errors occur; reads continue at the log quota | `errors.undocumented` |
| A branch has exactly the commits before its point | `branch.*` |
| A logical slot loses no change, keeps commit order, and sends nothing that can be lost | `slot.*` |
| `status` answers within 3 s | `status.slow` |

No rule covers the security page, import, a tenant's own subscriptions, in-place restore, backups, disaster recovery, the time to reach another proxy,
unlogged tables, roles and random seeds of
pooled sessions, or the bound on a keeper's disk. They have integration tests only.

## Where the rules were looser than the documents

| Before | Now |
| --- | --- |
| Any new fault restarted P4's 10 s, so overlapping faults could hide an outage of any length | Only a fault that can stop a compute, or the end of an outage, restarts it |
| A refused connection was accepted at any time and for any reason | `P4.refused_connection` |
| A fault of one proxy excused disconnects at all proxies | On separate machines it excuses only its own |
| `57014` was always accepted, so a cancel could reach another session of the same backend | `session.foreign_cancel` |
| `25P02` and `25P03` were accepted outside transaction blocks | They are not |
| A frozen or partitioned agent excused `58030` on any primary | It does so only on replicas |
| An observer could still see a deleted row, or an id in progress, after the commit's acknowledgement | `P3.stale_read` |
| A session's process id could change | `session.wrong_state` |

Three allowances were left wider than the documents, and were [removed later](#running-or-waiting). With four keepers, any two that are down count as an outage of every
tenant, although a tenant may have only one of them. A read outside a transaction block may get `40001`, because the client
cannot see whether a part of the result had arrived. `P4.hang` allows 2 s beyond the wait limit, but applies to running
statements too.

`P4.refused_connection` first reported a `57P03` that came after 9.997 s by the client's clock. It now allows 10 ms.

## Thousands of writes a second

Thirty minutes at that rate are seven million requests of one tenant, too many for one Python process. Linearizability
holds per register, so the load goes to 16 schemas that share no register, and each is checked in a process of its own.
Terms, postmasters and transaction ids are then compared across them. A checker in C++ would have duplicated every rule,
and an unrecorded background load would have left most commits unchecked; neither was built.

The scripts of the earlier runs were not kept, because they depended on the machines' provider. Now the machines inject
process and disk faults themselves, and detect all others from the datagrams that they exchange. The two sources are
independent, so faults overlap in ways that no schedule lists. The first run misdated one machine's faults by 30 s: an
earlier run had been killed during a clock shift. The recorder then refused clocks that differed by 0.1 s, which drift
exceeded within the hour. It now corrects each event by its machine's measured offset.

## The upgrade from 0.1.0

Three machines' worth of nodes shared one installation each, whose files were replaced in place as the package does.

| Order | Result |
| --- | --- |
| Draining each proxy first, as the manual said | The drain did not return: a 0.1.0 proxy waits for its clients to leave |
| By role: keepers, page servers, controllers, agents, proxies | Nothing lost, but 6,961 errors and 38 s without writes. Old computes loaded the new `plpgsql.so` |
| By machine: install, then restart the agent first | Passed, with a longest write gap of 1.1 s. It has the same window, only shorter |
| By machine: stop the agent and page server, install, restart | Passed with 13,289 commits, a crash and a swap after each machine, and a longest gap of 0.7 s |

The manual now gives the last order.

## Runs on separate machines

Eleven virtual machines of 3 to 8 cores, a few milliseconds apart, with default settings and TLS.

| Commit | Minutes | Commits | Longest write gap | Violations |
| --- | --- | --- | --- | --- |
| 9b1d0c5 | 3 | 725,000 | 4.0 s | A planned swap ended 37 sessions whose backends were waiting for pages. One autocommit statement got `40001` |
| 92dfa19 | 5 | 942,000 | 3.9 s | A full agent disk ended 21 sessions with `08007` instead of `57P01` |
| be364d0 | 30 | 6,790,000 | 9.7 s | 210 requests took over 12 s, and three load partitions had no read for 10.0 to 10.1 s |

No run violated a rule of P1, P2, P3 or P5. The third had 450 faults, counted per node, and 161 commands. Its busy tenant
committed 3,576 writes a second. Reading the final content took 66 s, and checking 9.5 million requests 73 s on 8 cores.
Its violations had three causes, each of which needed two faults within seconds:

- Every loss or handover of a compute gave a waiting request a new wait limit. `replace_primaries_of_unreachable_agents`
  is a local round with that sequence.
- A proxy requested at most one swap of a tenant in about 30 s, so a second partition from the primary lasted until it
  healed. Locally that gave 16 s without writes, and 5.8 s after the fix; `partition_successor_from_proxies` has the sequence.
- A new connection to a replica behind slow page servers got its `57P03` after 13.8 s.

## The run after those fixes

Commit 2299c01 ran for 30 minutes with the same seeds, and with a logical slot. It had 481 faults, counted per node, and 168
commands; the faults left no keeper majority, page server, agent or proxy for 222 s. Clients sent 9.4 million requests and made
6,758,974 commits in 346 terms. The busy tenant committed 3,559 writes a second. The longest write gap was 6.3 s.
**It violated no rule about data, sessions or the 10 s of recovery, but did not pass.** No rule was changed afterwards.

| Reports | Rule | Event |
| --- | --- | --- |
| 4 | `errors.undocumented` | Replica sessions got `53300`, "no backend became free", far below `max_connections`. In three cases the replica had just started and was cut off from the page servers; the fourth was not analyzed |
| 5 | `P4.hang` | Four scans of a whole table and one batch of the slot succeeded after 12 to 35 s. The guarantees exempt running statements, but the rule cannot tell them from waiting ones |
| 1 | `P4.refused_connection` | A replica connection got `57P03` 24 ms before the wait limit |

The upgrade from 0.1.0 to that commit passed, with 36,886 commits and a longest write gap of 0.5 s.

## Running or waiting

The slow scans were running, not stalled. The audit's `count(*)` is an index-only scan: on the tenant with 2MB of buffers it
made 13,014 random page reads after 13 minutes, which took 0.96 s, and each fault that slows a round trip multiplies that.
Samples of `pg_stat_activity` showed later audits of 7 and 15 s in `DataFileRead`, and slot batches of 4 to 7 s on a CPU.
The histories of the five reports had not been kept, so this evidence is from repetitions of that run.

| Before | Now |
| --- | --- |
| Every request could take 12 s, running or not | The time that no compute reports as execution is at most 10.5 s. Everything but a scan keeps the 12 s as well, so that a stalled compute is still reported |
| Any two of four keepers excused every tenant | Only the tenant's own keepers count, as `baton status` reported them just before and after |
| Any read, and anything on a replica, could get `40001` | It needs a transaction block, a partial result (seen in libpq's single-row mode) or a recovery conflict |
| Locally, a primary without page servers was an outage | It must be replaced, since the other candidates reach them |

The execution time in the reply is not enough. A primary is replaced every 26 s, so a long scan is often repeated, and its reply
describes only the last attempt; clock shifts corrupt it too. Hence the samples. Counting the seconds in which a scan produces rows would
prove progress, but has the same gap and changes the plan, so it was not built.

Three rules rejected documented behavior, and were relaxed with planted cases: `53100` for a temporary table on a full
agent disk; `40001` after three primaries were lost during one request; and a failed statement is assumed to have run for the
0.5 s before its first sample.

| Commit | Minutes | Busy tenant's commits/s | Reports |
| --- | --- | --- | --- |
| 57b6eab | 10 | 2,384 | 6 of defect 1 |
| 62a6e57 | 30 | 1,981 | 36: defects 1 to 4, and the `53100` above. It had 606 faults and 3.9 million commits |
| 3131d1f | 13, stopped | about 3,000 | Defect 4. Only the time limits and errors were checked |
| c49f117 | 12 | 3,693 | 1 of defect 4 |

1. A replica session that moved to a lagging replica got `57P03` after 10.5 to 12.4 s, because only the compute timed
   the wait. Fixed in d8dee59 and b2b8c21.
2. `tenant swap` on a primary that had just lost its page servers waited 9.5 s for the clean stop and suppressed the takeover:
   no read for 14.9 s. Fixed in 3131d1f. The local round `swap_primary_without_pageservers` has the sequence, but gave only 6.1 s before the fix.
3. A cold primary's own page traffic raised its machine's latency to 43 ms, so it was moved as degraded 3 s after its start,
   before any read of the hot rows had finished: no read for 11.3 s. Fixed in 3131d1f.
4. The time for which a request was held during a swap did not count if a partition followed: `08007` after 11.3 and 11.7 s.
   Fixed in fea1e70.

With agents of 6 cores, one of which lost 14% of its time to its host, the busy tenant stayed far below 3,000 writes a second. Later
runs have 8 cores, and offer 6,000 writes a second instead of 4,800. They also have five more tenants, because keepers defer
acknowledgements only when eight or more write.

The faults from outside are drawn about every 8 s and last 3 to 13 s: a power loss of one or all ten servers; a pause; a
partition of one zone, of an agent from the keepers (one way), from the page servers or from the other proxies; 100 ms of delay;
20 ms with 10% loss; and a disk limit of 30 operations and 5 MiB a second.

## The run after the four fixes

Commit 90f047c ran for 30 minutes with the same seeds. It had 640 faults and commands, counted per node, of which 57 were power
losses and 31 partitions; they removed a precondition of P4 for 153 s per tenant. Clients made 5,605,582 commits.
**It did not pass, with one report.** No rule was changed afterwards.

A read of the hot rows succeeded after 12.6 s, and `P4.hang` allows a short statement 12 s in all. Its proxy was partitioned from
the primary for 5 s. It then ran for about 3 s on a cold primary, which was killed, and for 3.3 s on the next one, mostly in `BufferIo`.
So it was within the wait limit, but it shows two weaknesses:

- The first read of hot rows on a cold, busy primary takes seconds. One backend reads pages in turn while the others wait for
  it, probably through dead row versions. This was also a part of defect 3.
- When the proxies' machines are partitioned from each other, each side requests a swap to itself. The primary moved twice in 7 s.

The busy tenant reached 3.6 GB on 128MB of buffers, but **averaged 2,747 commits a second, below the target of 3,000.** It made
about 3,400 in the first nine minutes. The longest write gap was 9.2 s, on the tenant with 2MB of buffers; no other exceeded 6.6 s.
That gap followed a backend's crash while etcd and the controllers were down. The next primary was running within 3.5 s, and the rest is not explained.

The upgrade from 0.1.0 to that commit passed, with 25,746 commits and a longest write gap of 0.74 s.

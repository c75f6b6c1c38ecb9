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

No rule covers the security page, import, subscriptions, in-place restore, disaster recovery, unlogged tables, roles and random seeds of
pooled sessions, or the bound on a keeper's disk. They have integration tests only.

Before 0.2.0, another model listed the promises again from the brief and the manual. It wrote none of the product's code, but read it. It added:

| Promise | Rule or fault |
| --- | --- |
| Transactions of several statements have PostgreSQL's isolation, also across swaps | `isolation.*`, which existed |
| A keeper that reboots, also with an older disk or with the whole cluster, loses nothing | P1 under `reboot_*` and `restore_rebooted_*` |
| One slow keeper or page server disk is reported, and stops and replaces no primary | P4 under `slow_*_disk` |
| A tenant splits by itself without an error or a loss | All rules, with `max_shard_size` at 64 MB |
| A new memory size or range is in effect when its command returns, and released buffers change no result | `resize.wrong_size`, P3 |
| Idle sessions keep their state through a suspension | `session.*` |
| An idempotency key has one operation, which survives its controller and reports its true effect | `api.*` |
| A branch, and a tenant that a second site restores, is a prefix of the commits, complete up to the printed time | `branch.gap`, `backup.*` |

`test_checker.py` plants a violation of each new rule in a synthetic history; no bug was planted in the product for them. Storage quotas, usage, the
audit log, token scopes and `pg_cron` have integration tests only. [Attacks outside the checker](independent-testing.md) cover some of the gaps.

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

Three allowances remain wider than the documents. With four keepers, any two that are down count as an outage of every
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

## Runs on one machine

`./baton check-faults --seconds 1800 --seed 7` ran on 4a3a71d, while other work kept the 32 cores at a load average of 200 to 390. It had 183
faults, 1.25 million requests and 253,422 commits in 406 terms. **It violated no rule about data or sessions, but did not pass.**

| Reports | Rule | Event |
| --- | --- | --- |
| 3 | `P4.needless_swap` | Three primaries were silent for 1.2 s when a delay of 20 ms began. The process that delays the packets probably started late |
| 2 | `P4.unavailable` | One of them then answered no read or write for 11.9 s, [probably because its readers repeated each other's prefetches](bugs/concurrent-scans-repeat-prefetches.md) |
| 3 | `status.slow` | One `baton status` took 3.6 s, at the highest load |
| 1 | `run.no_effect` | `freeze_replicas` found no replica to freeze |

The fleet's check ran on 92a3166 in network namespaces, with `python3 -m faults.fleet local --seed 7 --seconds 1800`, at a load average
of 40 to 100. It had 600 faults and 7.1 million commits, and its longest write gap was 9.3 s. One machine cannot inject clock shifts, slow disks or
the loss of unsynced writes. **It violated no rule about data or sessions, but did not pass.**

| Reports | Event |
| --- | --- |
| 2 | `baton status` [showed a fenced term](bugs/status-reports-fenced-term.md) |
| 5 | Requests took 12 to 20 s. They were not analyzed |
| 1 | No read succeeded for 10.0 s. That was not analyzed |

The same command ran on 5dfd005, at a load average of about 30. It had 616 faults and 8.1 million commits.
**It violated no rule about data or sessions, but did not pass.**

| Reports | Rule | Event |
| --- | --- | --- |
| 4 | `P4.unavailable` | Two tenants had no read or write for the same 11.9 s, in which an outage of the page servers and object storage met a silent machine. The cause is unknown |
| 3 | `P4.hang` | Without a quorum of keepers, three reads got their `08007` after 12.1 to 12.2 s instead of 12 s |

Two runs of 10 minutes with seed 7 followed, each on 4 cores that compilers shared, at a load average of 130 to 230. `check-faults` passed, with 84 faults and a longest write gap of 6.3 s.
`faults.fleet local --write-rate 200`, which is meant for 32 idle cores, had 214 faults. **It violated no rule about data or sessions, but did not pass.**

| Reports | Rule | Event |
| --- | --- | --- |
| 22 | `P4.unavailable` | Seven, of up to 15.8 s, followed the final wipe: the wiped keeper needed 9 s to listen, and two others did not answer for seconds, so three starts timed out. The rest belong to the busy tenant; those that were read, of up to 11.8 s, coincide with a planned swap whose stop took 9.4 s |
| 7 | `P4.hang` | Connections and requests took 12.1 to 17.5 s |
| 56 | `status.slow`, `run.too_few_operations` | Eight slow commands, counted for each tenant, and too few requests in the busy tenant's partitions |

Keepers missed the controller's timeout of 2 s throughout that run, so a lack of CPU time probably explains these. That is not proven, and nothing was changed because of them.
The causes of the 11.9 s and the 12.2 s above remain unknown. One candidate is in `ClientConnection::limit_stall_time`: it exempts 2 s or more on a healthy link, which the rule counts.

## The final check of 0.2.0

`./baton check-faults --seconds 1800 --seed 7` ran once on 381c2d27, with unchanged limits. A CI run and other work shared the 32 cores, at a load average of 13 to 211 (median 65).
**It passed, with no violation.** It had 243 faults of 57 kinds in 159 rounds and a final wipe, 5.2 million requests, 686,289 commits of registers and 185,608 of lists, in 429 terms.

| Promise | What the record has |
| --- | --- |
| P1 | Every acknowledged commit, after 5 losses of all but a keeper majority, 3 reboots of the cluster, 15 older, 6 damaged and 5 empty keeper disks |
| P2 | One postmaster per term, and no reply or write of an earlier term after a later one was shown |
| P3 | No stale, uncommitted or partial read, no forbidden dependency cycle, and no step backward in 184,587 replica reads |
| P4 | A longest write gap of 6.1 s, no success in 3 losses of the quorum, and no request beyond its limit |
| P5 | No wrong outcome, repeated write or reused id. 641 requests got `08007` |
| Others | 6 branches, 11 recoveries at the second site, 4 resizes and 1 interrupted API operation were right, and shards split automatically |

The run does not supersede the failed ones above. Its tenants are small and together commit about 480 times a second, a tenth of the fleet's check, which was not repeated.
It has no logical slot, clock shift or loss of unsynced writes. The later commits change the cutover's checks, the etcd client, the limit of `tenant split` and the repetition of warming.

## The final check of 0.2.1

An independent tester (a model) ran two clusters side by side on e5da7769, once and for 1,020 s each, with a recorder and a checker that are not part of the repository. A CI run and other work shared the 32 cores, at a load average of 22 to 107 (median 77).
**Both runs failed: they showed four known issues and one new error, but no lost commit and no wrong answer.** Each had two replicas, two proxies, two logical slots and a subscriber, 31 kinds of fault, and a final wipe of one keeper and all agents, page servers and proxies.
It was not repeated after the later fixes of [stalled disks](bugs/stalled-keeper-disks-empty-unlogged-tables.md), the wait limit, sessions and cutovers.

| Run | Set-up | Faults | Requests | Commits | Terms |
| --- | --- | --- | --- | --- | --- |
| A, seed 4101 | 4 shards, 3 page servers, 3 keepers, 3 agents, 1.7 s between faults | 193 | 827,350 | 123,403 | 139 |
| B, seed 4102 | 2 page servers, 4 keepers, 4 agents, spares from 16 kB/s of WAL, 10 s between faults | 70 | 850,958 | 148,272 | 42 |

| Violated rule | A | B | Classification |
| --- | --- | --- | --- |
| `recovery_exceeds_limit` | 2 | 2 | Known: during an object storage outage, a keeper that returns after a second one has died forms no quorum. All 3 such faults stopped writes (in B also reads) until the outage ended, 15.1 to 15.3 s after the keeper's return |
| `pipelined_read_not_answered` | 14 | 12 | Known: a pipeline gets `08007` if the reply to a read was lost and a later write committed. These are the requests of 7 pipelines |
| `large_row_disconnects` | 4 | 0 | Known: a crash in the middle of a row of over 2 MiB disconnects the session. The row had 6 MB, and one of the primaries was frozen instead of killed |
| `cancel_refused_by_stopping_proxy` | 1 | 2 | Known: a stopping proxy refuses cancel requests |
| `undocumented_error` | 31 | 9 | **New:** after each of the 3 faults of the first row, `pg_logical_slot_get_changes` failed with `55006` (the slot is active) for up to 0.3 s |

Before each series of `55006`, the slot's only reader had got `08007` for lack of a quorum, and had reconnected. Probably the backend of its earlier request kept the slot until just after the quorum returned.
The reader's retries then succeeded, and it missed no change. The error [is open](bugs/slot-stays-active-after-its-reader-was-disconnected.md).

The other 53 rules held, and each of the 58 reported a violation that was planted in a copy of each record. Apart from the first row, writes resumed within 4.4 s of a fault or of the end of an outage.
No rule covers this result: all 5 runs of `tenant swap` under 50% packet loss between the primary and two keepers emptied the unlogged tables, and exited with an error that says so.
Two primaries were replaced as degraded and one as silent, [as documented](../docs/swaps.md#unplanned-swaps). The other two probably counted as silent during their stop, which the logs do not confirm. The 12 swaps without a fault succeeded.

The checker covers P1 to P5, sequences, session state, notifications, cancel requests, slots and a subscription, but does not search for dependency cycles. Its search for crashes had only the last 11 minutes of A's compute log.
It does not cover branches, restores, backups, site recovery, imports, upgrades, shard splits, suspension, quotas, the HTTP API, security, monitoring, extensions, capacity or latency.
The runs had no clock shift, loss of unsynced writes, or full, damaged or older disk, and only one etcd member and one controller. They therefore say nothing about the known issues that lose a commit.
Their tenants are small and commit 120 to 145 times a second, so they do not supersede the failed runs above.

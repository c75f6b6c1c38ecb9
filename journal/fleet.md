# Zone loss and scale

## The outage after a zone loss is mostly cold reads

The first run, with 306 lost computes, had outages of up to 8.7 s. The guess was that agents queued too many starts. Their
logs showed otherwise: nearly every new primary was ready 2.9 s after the cut. The rest was the first connection and the
first statement, which read about 300 pages, mostly one per round trip; under load a round trip took 11 ms there.

A new compute now requests the aligned group around each miss, until it has prefetched 16 MB.

| Group | First connection and write, one tenant, 3 ms round trip | Pages prefetched |
| --- | --- | --- |
| None | 430 to 512 ms | |
| 8 pages | 331 to 393 ms | 754 |
| 16 pages | 349 to 407 ms | 1,276 |

With 8, the longest outages of the next runs were 6.4, 4.7 and 4.6 s; the runs were not alternated, and the last
also had the faster handshakes below. It multiplies a cold
compute's page traffic by 2.5, in requests that page servers shed first. A list of the catalog pages that every
connection needs would be more exact, and is untried.

In that first run one checked tenant completed no read for 12.5 s, although it wrote again after 7.1 s. Its reads took
up to 7 s each. The likely cause is that they visit the dead versions of hot rows one page at a time. It did
not recur in the three later runs, with 39 checked tenants, of which 10 were swapped.

Three candidates per tenant suffice to spread the load: ties in placement are broken by the timeline's hash, and a
second candidate takes a tenant that the first still has queued. Of 300 computes each of 20 agents got 8 to 20. About 1%
of the tenants need a second term, because two candidates split the votes of the two surviving keepers.

## `status` reported running nodes as down

With 399 nodes it listed 55 as up. The machines' OpenSSL configuration prefers P-384, which has no fast implementation
there: 4 ms per handshake, on one thread, against a timeout of 1 s. RPC now asks for X25519, and the command takes 0.44 s.

## Scaling

Commits per machine fall from 1,160 at 3 machines to 850 at 9 and 640 at 99, with the processors saturated, mostly by the
kernel and the network's tunnel. At 3 machines a third of the messages stay on the machine. At 99 none does, and a proxy
pings up to 12 keepers instead of 3, so fewer messages share a packet. A commit of a
lightly loaded tenant costs three appends, three commit notifications, three pings and the replies to all of them.
Both ideas that followed were built: [fewer messages](messages-per-commit.md) and [cells](placement.md). Together they
raised 99 machines from 63,000 commits/s to 79,000 with the same placement of clients, and to 112,000 with clients beside their
primaries. The two were not measured apart. What remains of the loss is the clients: in a small fleet many are local by chance.

With cells, three further zone losses took at most 4.0, 4.8 and 4.8 s, and the read gap above did not recur in 13 swapped
tenants under the checker. Its cause is still not proven.

## 3,000 tenants on one machine

`density.py` waited for a count of primaries that included tenant `main`. In a run of over five minutes `main` is suspended, so
the restarts were timed after the load, amid 300 simultaneous suspensions. With that fixed, one machine of 8 cores is simply
saturated by 300 computes and every other role, and misses the 3 s. In such a burst of suspensions it left keepers without CPU
time for 2 s, 91 terms ended by a timeout or as hung, and those tenants were started again before they were suspended.

## Creation

A creation took 220 to 270 ms over the network, and 400 ms with `--set` beside 200 running tenants. The guess was the controller's
round trips to etcd. Two other things were larger: two runs of `postgres` to validate the settings, over 100 ms, and the CLI's own
TLS connection to etcd, only to find a controller. Both results are now remembered, and the median is 81 to 108 ms. The first
creation on each page server still checks object storage and reads the template, and the cluster's first runs `initdb`.

## Term histories

A history has one entry per term, and each resume is a term: up to 288 a day for one tenant. The winner of an election
now compacts a history of more than 64 entries (`consensus/term_history.h`).

- Keeping the first entry and dropping the middle is wrong: a keeper that stopped in the first term would take its
  uncommitted tail for common WAL. The summary entry has term 0, which matches no term.
- A keeper that shares no term with a later compacted history keeps exactly its committed WAL.

The simulation compacts to one term. It passes 2,500 schedules of 20 s, and finds a planted violation of either rule.

## After 0.1.0: 96 machines

All servers had 2 cores and all four roles, without control groups. Three further machines of 4 cores ran etcd, the controllers and the
blob service. Steal was 8 to 16%. [Messages per commit](messages-per-commit.md) describes most of the changes.

### Scaling

Each server has 4 tenants with 8 closed-loop clients each, which run on an arbitrary server. The table has means of three alternating
rounds of 8 s; five sets of 3 servers ran at once, and their runs range from 1,030 to 1,600. The history checker ran, and passed, only with 96.

| The clients' proxy | Version | Commits/s per server: 3, 96 servers | Of linear | Packets per commit | CPU ms per commit |
| --- | --- | --- | --- | --- | --- |
| The first of their URL | Now | 1,239, 1,074 | **0.87** | 3.8, 4.8 | 1.25, 1.40 |
| | 0.1.0 | 1,137, 950 | 0.84 | 4.8, 6.1 | 1.35, 1.57 |
| That of their own machine | Now | 1,293, 858 | **0.66** | 3.4, 5.8 | 1.20, 1.73 |
| | 0.1.0 | 1,167, 834 | 0.71 | 4.6, 7.6 | 1.30, 1.78 |

The target of 0.85 is met narrowly with the first proxy, where the worst round gives 0.846 and the small sets' spread exceeds the margin. It is
**missed** with the own one. There the tunnel accounts for 0.38 of the further 0.53 ms. With 3 servers, a third of the requests and one of
the pinged keepers are local, and four tenants share each ping. With 96, nothing is local or shared.

| 30 servers, own proxy; runs in sequence | Commits/s | Packets per commit |
| --- | --- | --- |
| Before | 23,800 | 8.3 |
| Deferred acknowledgements and forwarding | 25,300 | 7.0 |
| Fewer periodic messages (`083e662`) | 26,400, 27,300 | 6.5 |
| Pings spaced by the queueing delay (`16163e5`) | 28,700, 28,400 | 5.4 |

The last change delays a read by up to the queueing delay, at most 10 ms, and only on a proxy with more than six keepers. That cost was not measured.

### Zone loss

Every tenant makes about 6 writes/s on one connection. The third zone is frozen until no keeper or page server of it is assigned. Each row is
one run, and **0.1.0 was not run on these machines**; its 4.8 s came from 30 machines of 8 cores.

| Servers, tenants, lost computes | Change | Proxy | Outage p50, maximum, s | Others' p99, ms: before, first 10 s, until repairs, during them | Repaired after |
| --- | --- | --- | --- | --- | --- |
| 30, 900, 307 | Deferred acknowledgements | Own | 11.9, 24.6 | A growing backlog throughout | 463 s |
| 30, 300, 103 | The same | Own | 2.9, 5.8 | 35, 2,000, 99, 1,300 | 92 s |
| 30, 272, 92 | Forwarding, fewer periodic messages | Own | 2.7, 5.1 | 23, 840, 49, 440 | 92 s |
| 30, 272, 93 | Spaced pings | Own | 2.5, 4.9 | 21, 700, 38, 150 | 81 s |
| **96, 900, 300** | Fewer catalog saves (`2a6db2e`) | First | **2.6, 4.4** | 25, 810, 32, **67** | 240 s |

**Both limits are missed:** 4.4 s against 3, and 2.7 times against 2. No connection was lost, and no other tenant was swapped, in the last four runs.
The history checker passed in those four; in the last, its two swapped tenants wrote nothing for 3.8 and 5.0 s.

The first fleet was too small: its median write took 300 ms before the fault. It lost no acknowledged write, but 121 writes failed, and the checker
reported a write gap of 10.1 s, which violates P4. Nothing gives a start priority over the running tenants of an overloaded machine.

- **Periodic messages.** In the second run a server with 60 commits/s sent 4,600 packets/s and used 1.3 cores. Its proxy pinged 30 keepers ten times a
  second, and each answer also caused a bare TCP acknowledgement. In the fourth run another server sent 2,600 and used 0.9.
- **The outage.** In the last run the silence timeout took 1.2 s. Half of the primaries were ready after 2.0 s, and 98% after 3.1 s. The rest is the session's first
  backend and its cold reads. In the fourth run, a server that started its primaries was 73% busy, beside 16% of steal; the tunnel took over a third of
  that time and PostgreSQL a fifth. Keepers share those two cores, which is why the others' p99 rises too.
- **A split vote** between the two surviving keepers cost one tenant an election timeout, so its primary was ready after 3.8 s.
- **Repairs** raised a server's CPU time from 1.04 to 1.4 cores, in every role. Each node could spend a tenth of its time on saving the catalog, and now saves
  every 2 s during a long series of changes. That change was not measured alone. With 390 nodes the control machines were overloaded, with load averages of 12 and 28, and
  only 5 logs a second were repaired. The probable cause is that etcd sends each change to every node.
- **HTTPS handshakes** with the blob service timed out while 900 tenants were created. The client now prefers X25519, as RPC does.

### Object requests

A tenant with one small commit a second made 11 requests in its first two minutes, and then 5 in six minutes, none of which read an object. Its follower
used to read the manifest every 5 s, although the owner uploads every 10 minutes.

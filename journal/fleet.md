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

# The comparison in three zones

## The question

On one machine a round trip costs microseconds, and Baton's keepers, page servers and proxies compete with its compute for the cores. That cannot show
what page stamps gain when a commit takes milliseconds, nor what a page read costs then. So: with a primary on a machine of its own, what are the sustained rate,
the saturated rate and the rates of transactions with several statements, against the peer's?

The smallest deployment that answers it is the reference one, with seven machines: a primary with 8 cores, three storage machines with 4, and three client machines with 8.

## The machines

They were virtual, on shared hosts that also ran [the run at size](run-at-size.md), and joined by a tunnel that uses their own cores. A round trip took 2 to 7 ms when idle
and up to 27 ms at times, and the primary lost up to 4 of its 8 cores to other guests. One client machine was always slower than the others.
That noise exceeds most differences between the systems. CPU time and packets per transaction are the steadier figures.

## The sustained rate: no result

`comparison.soak` ran at 9b5cde6d, with 10 GB of data, 1 GB of memory and trials of 30 s.

| Search, in order | Result |
| --- | --- |
| Baton | 5,502/s |
| Peer | 2,751/s |
| Peer | 6,543/s |
| Baton | None: even 187/s had 0.9% late transactions, while the primary had 61% steal and round trips took 14 to 27 ms |

I then stopped it. The first pair alone would have shown twice the peer's rate, which was chance. A transaction of eight statements needs most of the 100 ms for its round trips
on this network, so the search measured the network.

## Data in memory

`comparison.compare baton,retention=1min peer --peer-wal-mb 4096` ran at 6a558de0 with another machine as the primary: three alternating runs of 20 s, all correct.
The peer's third run had 4 cores of steal, and no other run had over 1.7. The last column compares each system's best run.

| Transactions/s: median (range) | Baton | Peer | Ratio of medians | Of best runs |
| --- | --- | --- | --- | --- |
| Parcels, 512 clients | 39,500 (30,702–48,257) | 24,099 (12,971–27,428) | 1.6 | 1.8 |
| Parcels, 1,400 clients | 69,241 (64,393–79,025) | 23,051 (13,855–24,912) | 3.0 | 3.2 |
| Transfers, 128 clients | 2,172 (2,035–3,496) | 3,444 (1,341–4,748) | 0.63 | 0.74 |
| ORM | 1,577 (1,434–1,758) | 1,031 (769–2,383) | 1.5 | 0.74 |
| sysbench | 648 (579–775) | 565 (387–1,229) | 1.1 | 0.63 |
| Order entry, 64 warehouses | 1,608 (1,446–1,713) | 1,323 (909–2,743) | 1.2 | 0.62 |
| Order entry, 4 warehouses | 226 (220–243) | 296 (156–435) | 0.76 | 0.56 |

| On the primary's machine, per transaction | Baton, µs | Peer, µs | Baton, packets | Peer, packets |
| --- | --- | --- | --- | --- |
| Parcels, 1,400 clients | 73 | 270 | 2.2 | 4.9 |
| Transfers | 1,162 | 1,126 | 19 | 27 |
| ORM | 1,910 | 2,818 | 30 | 48 |
| Order entry | 2,267 | 2,156 | 37 | 39 |

At an offered 13,500/s with 288 clients, Baton's slowest zone fell behind in all three runs, and the peer's in one.

## Against the targets

- Saturated parcels reach 2.9 times the peer's rate, each at its better client count. The target is 3.5.
- Transactions of several statements miss their 1.5 and 2 times. The medians above 1 come from the peer's noisy runs; without steal Baton has 0.6 to 0.75 times its rate.
- The primary was far from saturated in those cases, so they are bound by round trips. The likely cause is the term check: a reply that no commit of its own covers waits for
  the keepers, and the peer has no such wait. This was not profiled, and nothing was tried against it.

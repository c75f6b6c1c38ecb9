# Leaving a degraded machine

A primary with 100 ms of delay, 20% packet loss, 10 Mbit/s or 15 IOPS still sent heartbeats, so it stayed while its writes fell
to a third or less. No absolute threshold can decide this: the same latency is normal when the keepers are slow, and then a
swap only adds a cold cache.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Who decides? | The controller is not on the swap path. The primary's agent needs two round trips over the bad link, 1.4 s at 700 ms | The candidates, from one-way reports on a connection that is already open |
| What is measured? | Commit latency includes the keepers' disks, which a candidate cannot measure without writing | An echo to each keeper, and a direct write |
| Which statistic? | At 20% loss and a retransmission timeout of 20 ms, the mean rises by only about 5 ms (calculated), like the distance between zones | The second highest of a second's 25 probes |
| A busy machine? | An agent that waits for a CPU sees long round trips | The thread's run and wait times from `schedstat` are subtracted |
| A link that the tenant itself saturates? | Every idle candidate looks better, so the primary would circulate | The candidate first transfers twice the machine's traffic |

## Results

`tests/integration/swaps/test_degraded_machines.py`, one run each, with network namespaces on one machine whose 32 cores had a load
average above 100. The slow disk is a preloaded library that delays the agent's writes, not a throttled device.

| Fault on the primary's machine | Latency that decided | Successor ready after |
| --- | --- | --- |
| 100 ms, 700 ms of delay | 101 ms, 678 ms | 2.9 s, 3.7 s |
| 20%, 40% loss | 30 ms, 131 ms | 3.4 s, 3.1 s |
| 10 Mbit/s | 69 ms | 2.9 s |
| 15 writes per second | 66 ms | 2.5 s |
| 10 Mbit/s or 20% loss on every candidate, for 6 s each | | No swap |

Low bandwidth is noticed through the queue that it causes. A link that is not saturated, or one with fair queuing, looks healthy.

## Two outages that the promise check found

- **A cold primary looked degraded.** Its own page reads raised its latency to 43 ms, and a second swap 2.7 s after its start
  discarded the half-filled cache. Reads stopped for 11.3 s in all. The capacity test did not prevent it. A general grace period
  was rejected, because a primary that starts on a bad machine should leave as early as any other. The network latency is ignored
  only in the first 15 s, and only while the machine receives 4 MB/s or more.
- **A planned swap hid a failure.** A successor that waited for a clean stop ignored the later request of a primary that had lost its
  page servers, and that stop took 9.5 s. A more urgent request now replaces the drain's options within 250 ms.

## Slow starts

The start timeout counted from the election, so a start of 4.7 s was abandoned at 4 s and repeated elsewhere: 15 s in all. A
second attempt waits for the same page servers, so the timeout now counts only time in which a process is stopped or no keeper
quorum answers. A starting primary sends the same reports as a running one, which is how a faster candidate replaces it.

## A starved proposer

All processes of a compute share one scheduling group, so 1,400 backends that exit together can keep the proposer off the CPU for
longer than the silence timeout. Candidates could ask the writer's agent before they elect, but the timeout of that question would
delay every recovery from a lost machine. The agent instead repeats its vote request, which keepers count as a heartbeat, while the
proposer is runnable and gets no CPU time. The test starves the proposer directly; the 1,400 clients were not reproduced.

## The tail under 40% packet loss

In 28 runs of commit 90f047c, a successor was ready after 2.6 to 4.5 s. In one further run, beside the rest of the test suite, the test found none within its 5 s.
That run's logs were not kept, so its cause is unknown. The limit is unchanged.

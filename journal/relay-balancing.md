# Spreading a burst over the relay threads

**Problem.** With 512 clients, parcels ran at [64,000/s 4 s after pgbench's start, and at 130,000/s after 10 s](statement-latency.md).

## Causes

A burst of 256 clients with `SELECT 1`, on 4 cores of a busy machine, and the code showed three:

- **Most of that delay is probably not the balancer's.** pgbench took 2.6 to 3.3 s to connect here; that part was not measured on 32 cores.
- Utilization omits the time in `epoll`. One thread ran or was runnable for 86 to 99% of 6 s, and the balancer never saw more than its limit of 90%.
  Where it does, an average over several ticks and a period of 400 ms come first, and all overloaded threads chose the same target.
- After a stall of a few hundred ms, every thread looked idle, and all active sessions returned to the first one. This follows from the code, and was not reproduced.

## Options

| Option | Result |
| --- | --- |
| A lower utilization limit | Rejected: it was raised from 70% because [eight threads are slower than four](request-latency.md) |
| Split a thread that spends 60% of a tick on batches of at least 32 sessions | Two threads after 0.2 to 0.4 s, and three or four after 0.6 to 1.2 s. But 39,000 to 43,000/s in three runs, against 43,000 in one run with one thread: the batches grew because CPUs were scarce |
| **The same, only if the thread also had 80% of a CPU** | Chosen. It did not split on those scarce CPUs |
| **Merge threads only by their peak utilization of the last 5 to 10 s** | Chosen. A pause of 400 ms left the distribution unchanged |

In the model of `balance_policy_test.cc`, a load that needs four threads has them after 300 ms.

**The gain in throughput is not measured**, because no quiet machine was available, and the two thresholds are estimates. The costs are a wake-up of the main thread every
50 instead of 400 ms, and threads and links that stay in use for up to 10 s after a burst.

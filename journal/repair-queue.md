# Repairs that follow the change

**Problem.** At 10,000 tenants, repair after a zone loss made 10 moves a second with idle CPUs. Each round planned every pending move twice, started 8 in the whole
fleet, and slept four times as long as it had planned. Each creation of a tenant counted all others.

| Question | Choice | Rejected |
| --- | --- | --- |
| When to plan a group | When it is next in a queue. Its tenant is queued when its record changes or a job ends, and all are when a node's state changes | An index from nodes to tenants: a new node concerns tenants that it does not serve |
| What to limit | The moves of each node, as source or target, and 128 of each kind in the fleet | Targets only: two surviving keepers would feed a hundred spares at once |
| A group whose node is at its limit | Waits in that node's list, and is planned again when a job there ends | Keeping its plan, which is stale by then |
| The inventory | Counts changed tenants, and all again when the nodes or the traffic change | |
| Reloads of the catalog | Pages of 1,000 keys at one revision, after a jitter that grows with the catalog and with failures | A fixed backoff, which would delay small clusters |

**The planner alone,** with 10,000 tenants on 300 simulated machines that lose a zone: 30,009 moves took 132,653 plans and 8.0 s of CPU time, in one run on a busy machine.

**A local cluster** (`fleet.control_plane`; one run on 4 cores that compilers and tests shared):

| 10,000 suspended tenants | Result | Target |
| --- | --- | --- |
| Creations a second, first and last thousand | 30 and 32 | A ratio of 0.8 |
| Replacements of a lost page server; of a lost keeper | 60 and 22 a second | 500 |
| Failover of that page server's owners | 37 s | 5 s |

In that run each move also ended with a refresh, for which etcd counts all keys; a move now waits for the watch instead. The next run, also on 4 shared cores, made 515 failovers,
352 replacements of a follower and 44 of a keeper a second. etcd still used more than twice the controller's CPU time.

## Batches in etcd

`EtcdClient` now combines the reads, and the writes, of tenant records that threads issue while an earlier request is in flight. Each write is a nested transaction with its own condition, and
a lone request is sent as before. Rejected: one flat transaction from a queue in the controller, in which one conflict fails every move.

| 10,001 failovers; three alternating runs on 4 cores of a busy machine | Single requests | Batches |
| --- | --- | --- |
| Failovers a second | 377, 429, 576 | 720, 962, 863 |
| etcd's CPU time per failover, ms | 3.2, 3.7, 3.0 | 1.5, 1.5, 1.3 |

The other moves did not gain: 300 followers and 33 keepers a second, in one run. On three or four nodes, `max_concurrent_moves` admits 8 at once, so their latency sets the rate. A keeper change has four
writes in sequence, each with a round of the keepers' syncs. A higher limit for moves that copy nothing was not tried. [The targets](fleet-targets.md) have the remaining misses.

**Not done.** Every node still rewrites its whole copy of the catalog after a change, and the backup is one object.

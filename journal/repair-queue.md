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

The repair targets are **missed**. etcd used three times the CPU time of the controller. Every move is at least one read and one transaction through its JSON gateway, a keeper change
four of each, and every write goes to every node. In that run each move also ended with a refresh, for which etcd counts all keys; a move now waits for the watch instead.
The next step is to store many moves in one transaction.

**Not done.** Every node still rewrites its whole copy of the catalog after a change, and the backup is one object.

# Stored operations

**Problem.** About 65 fixed bugs were in tenant operations. Each existed as a request's coroutine and again as the repairer's cleanup, its step
was inferred from six fields, and any two operations could interleave at every write.

**Decision.** [One lock per name in etcd, one executor and a pure next action](../src/controller/operation/README.md).

| Question | Option | Verdict |
| --- | --- | --- |
| Where is the operation? | In the tenant's record | Every node would receive each step, and a deletion outlives the record |
| | Its own key, in one transaction with the records | Chosen. A deletion takes one write instead of three, and no command stores `DELETING` or `abandoned_record` |
| After a crash before the commit step | Continue the reserved timeline | Needs the branch point in etcd, with up to 24 MiB of WAL, and two controllers could create one timeline at two points |
| | Discard it and plan again | Chosen. Undoing and resuming are then the same code |
| Who is dead? | An etcd lease | One write per second and controller, and it misses a coroutine that has given up |
| | Ask the controller for that executor's id | Chosen. It also covers a quick restart. Partitioned controllers can take turns, so takeovers are limited to 8 |
| A stuck operation | Everything waits | A split in a bucket outage would block a purge and a recovery |
| | A request of a higher priority ends it after 5 s | Chosen |

**Cost.** One more transaction at the start of each operation, and for most kinds one at its end. Two `tenant set` no longer overlap.

**Simulation.** Its first failure was in the checker: any operation may discard the timeline that an interrupted one has left, whatever its project.
Keepers and shards are models there. The real keepers would add a second scheduler, and the page server's shard is not a sans-I/O machine.
Only etcd is restored from a copy.
400 schedules missed one planted variant, in which a purge keeps its lock but ignores a `Deletion`'s revision.

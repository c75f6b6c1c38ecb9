# Usage, storage quotas and statement costs

The rejected options were assessed, not built or measured.

**Usage.** Each agent process has cumulative counters, which are merged by their maximum. Sending differences would need a delivery that
happens exactly once across changes of the leader. Hourly records of 3,000 tenants would fill etcd, so they are objects. The retained size
is a listing of the tenant's prefixes: manifests omit the WAL, and list a shared layer for each branch.

**Quota.** A periodic check by the controller lets a bulk load exceed the quota by seconds of writing. The compute therefore checks each
extension against one page server measurement plus its own later extensions, and measures again only at the limit, after a drop or a second. The first
version counted one block per `smgrextend`, but `CREATE DATABASE` extends a whole relation by writing its last block.

**Statements.** Preloading `pg_stat_statements` for all tenants would add a fingerprint, a shared lock and a spinlock to each statement.
The agent's existing probe instead samples the running statements twice a second, which adds nothing to a request's path, but gives no
counts of calls. It reads the status array directly, because PostgreSQL's accessor waits for moving sessions, which a probe must not do.

Its cost has an upper bound from one run of 30 s on a busy machine, with 11,400 parcel transactions per second from 64 clients. The
probe's sessions used 1.8 ms of CPU time per second, and both agents 16.6 ms for all their work, of the cluster's 2,109 ms: under 0.9%.
Sampling alone was not isolated.

**Long totals.** A month's total read 768 objects for each page. A cache in the controller would leave the first request slow, and a
summary that is merged by its maximum counts twice when a late hour changes a tenant's project. Summaries of closed days are therefore
rebuilt from their hours. For 3,000 tenants and 31 days of copies of one real hour, in one run each on a busy machine:

| Command | Latency of the bucket | Hours | Summaries |
| --- | --- | --- | --- |
| `baton usage --since 31d` | None | 20.3 s | 1.7 s |
| | 20 ms | 87 s | 6.7 s |
| With `--by-project` | 20 ms | 19.8 s | 1.5 s |

**The change of the hour** has unit tests. It was also checked once at a real midnight, with one of two controllers killed 6 s later: the
two hours had 11.85 MB of new WAL where the LSNs of the inserts differed by 11.84 MB, and a suspended tenant's size was carried over.

`baton backup` does not copy usage objects.

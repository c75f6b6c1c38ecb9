# Usage, storage quotas and statement costs

The rejected options were assessed, not built or measured.

**Usage.** Each agent process has cumulative counters, which are merged by their maximum. Sending differences would need a delivery that
happens exactly once across changes of the leader. Hourly records of 3,000 tenants would fill etcd, so they are objects. The retained size
is a listing of the tenant's prefixes: manifests omit the WAL, and list a shared layer for each branch.

**Quota.** A periodic check by the controller lets a bulk load exceed the quota by seconds of writing. The compute therefore checks each
extension against one page server measurement plus its own later extensions, and measures again only at the limit after a drop. The first
version counted one block per `smgrextend`, but `CREATE DATABASE` extends a whole relation by writing its last block.

**Statements.** Preloading `pg_stat_statements` for all tenants would add a fingerprint, a shared lock and a spinlock to each statement.
The agent's existing probe instead samples the running statements twice a second, which adds nothing to a request's path, but gives no
counts of calls. It reads the status array directly, because PostgreSQL's accessor waits for moving sessions, which a probe must not do.
Its cost on the main job has not been measured.

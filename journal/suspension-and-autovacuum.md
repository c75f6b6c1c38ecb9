# Suspension, and autovacuum across short terms

## Stopping an idle compute without cutting off a client

The check for connections and the refusal of new ones must be atomic.

| Option | Outcome |
| --- | --- |
| Reload a `pg_hba.conf` that rejects everyone | Rejected: the racing client gets an authentication error |
| A flag in the extension's shared memory | Workable, but needs a protocol with every backend that is still authenticating |
| SIGSTOP the postmaster, then compare its children with `pg_stat_activity` | Chosen: the racing connection stays in the listen queue, is reset, and the proxy retries it |

Unlogged data is found in the data directory, because a catalog query would need a connection to each database.
A table's main fork grows with its first row. A sequence changes only in shared buffers, so any unlogged sequence
prevents suspension.

On an idle machine a resumption takes 176 ms with 4 GB of shared buffers. Earlier, from the client's connect to its first result on a loaded machine, it took 105 to 139 ms with 128 MB of
shared buffers and 195 to 480 ms with 4 GB (four runs each, before `wal_buffers` shrank).

## Counters that die with the compute

Autovacuum compares per-table counters with thresholds, and each term starts with none.

| Option | Outcome |
| --- | --- |
| `VACUUM (ANALYZE)` after each start | Rejected: it reads 30,000 pages per table into a cold cache just when latency matters, and a pass that swaps interrupt needs a stored cursor |
| Have the agent keep the counts and run `VACUUM` itself | Rejected: it would repeat autovacuum's thresholds and per-table options |
| Store the counters in the tenant and add them back | Chosen: autovacuum stays PostgreSQL's own |

A small module exports four counters per table, for all databases from one connection. The agent stores them when
they change, which costs one small transaction per 2 s on an active tenant.

Counters alone are not enough: a term can be shorter than `autovacuum_naptime`. Before it suspends a compute
that changed any table, the agent sets that to 1 s for 2.5 s and waits for the workers. Wraparound protection needs
nothing, because it depends on `relfrozenxid` and a launcher without statistics starts a worker at once; a test
that swaps every 2 s sees every database frozen.

A tenant whose every term ends in a swap within one `autovacuum_naptime` is vacuumed only against wraparound.

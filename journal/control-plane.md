# Control plane: liveness, repair and interrupted operations

## Problem
3,000 tenants on about 100 machines must be repaired after a node dies, with etcd on the same disks as the
logs in a local cluster, and any controller may crash at any step.

## Liveness
- **An etcd lease per node** was rejected without building it. An etcd outage would expire every lease, and a
  lease shows that a node reaches etcd, not that it answers requests.
- **Chosen: each controller probes each node** four times a second over RPC. Time in which the controller
  itself was stalled is not counted as downtime.
- The leader rewrites one key every second, and only if several controllers are registered. Safety does not
  depend on it, so there is no fencing.

## Interrupted operations
- **Creation is rolled back, not resumed.** Its client saw an error and will repeat the command; a tenant that
  appeared by itself would make that fail with "already exists".
- **Deletion leaves the catalog before the data is gone.** The first design kept the `DELETING` record until
  every keeper had answered, so one dead keeper or an object storage outage would have blocked the name.
- A test relay between controller and etcd kills the controller after each write of a deletion and of a keeper
  replacement, and after the first write of a creation and of a split.

## Keeper replacement
Learner, joint, final. Two choices differ from the obvious:
- The position that the new majority must reach comes from the **lowest** old majority that has adopted the
  joint configuration, and is kept across rounds. The greatest reply would move with the load, and one keeper
  left in a higher term would make the change fence a healthy writer.
- A change is **undone** if a learner dies, or if the joint configuration has no live quorum while the old
  members have one. Without that, a drain could turn two failures that the old members tolerate into an outage.

## Balancing
Load is the number of assignments per registered capacity. A move needs the source to be 10% above the
receiver's load after the move, so each move lowers the maximum and balancing ends. It does not see traffic or
size: two busy tenants can share a node. Removing an agent from the candidates swaps its primary, so balancing
skips that move.

## Figures
One run on a shared 32-core machine with a load average of 35 to 48; 6 keepers, 3 page servers, one etcd.

| Measure | Result |
| --- | --- |
| Creation inside the controller, first 20 tenants | 16 to 46 ms (the very first runs initdb: 1.3 s) |
| The same at 3,000 tenants | 22 to 69 ms |
| Replacing a dead keeper of 1,514 idle tenants, 8 at a time | 31 s, 49 a second; etcd used 1.3 cores |
| Idle controller with 3,000 tenants | 3% of a core, 49 MB |
| Catalog of 3,000 tenants | 912 kB |

`baton tenant create --no-start` took 239 ms at 3,000 tenants, because the CLI read every tenant's record to
find a controller. It now reads only the nodes.

`CatalogCache::refresh` transfers only modified records, but etcd still reads them all to filter them. A version
key written with every change would avoid that; it was left out because any writer that forgot it would make
`refresh` silently stale.

## Validating settings
`postgres -C NAME` checks names and values, but not cross-checks such as `max_connections` against the reserved
connections, nor the parameters of libraries. `-C shared_memory_size` covers both, but suppresses warnings, and
a library only warns about an invalid value. `--check` and single-user mode allocate the shared memory on the
wrong machine. So `postgres` runs twice: once with a missing library last in `shared_preload_libraries`, which
ends it after the warnings, and once with `-C shared_memory_size`. The control file that both need comes from
`postgres --boot` with no input, in about 35 ms, where initdb takes 1 s. A misspelled `baton.*` name passed
until the extension reserved its prefix.

# Disaster recovery

## Rebuilding the catalog

Keepers know logs but no names, passwords or options, so those need a backup.

| Option | Verdict |
| --- | --- |
| One object per tenant, written by each request | Exact, but every change then needs object storage, including the failover of a page server |
| etcd snapshots | They restore old witness markers and old keeper generations, which nothing corrects |
| One encrypted snapshot within a second, plus the nodes' caches, plus the keepers' logs | Chosen |

An outdated record is dangerous, not only inconvenient:

- A record in state `CREATING` would be cleaned up with its data. If a keeper has the log, it becomes `ACTIVE`.
- An old generation would be given a second successor. The keepers' greatest generation wins, so all must answer.
- An old owner epoch would be refused by the manifest forever. Epochs restart at `restore_count << 32`.
- A new etcd counts revisions from 1, so the copy of a node that was down would look newest at the next loss.
  Copies are ordered by `(restore_count, revision)`.

Reading the code for the case that etcd and another disk are lost together gave two guards. A controller with an empty
disk would have marked the empty etcd as a new catalog; it now looks for the backup first. And a keeper with an empty
disk read "no tenants" and concluded that it had all its logs, which lets it join a restored log as a founding member;
it now waits for the identity. The guess that this alone loses commits was not confirmed: the test for it passes
without the guard too, presumably because the peers' markers expose the empty disk. The guard stays for peers that lack one.

Restoring 3,000 tenants took 6.7 s on 32 cores at a load average of about 150.

## Recovering a tenant

| Option | Verdict |
| --- | --- |
| Force a configuration of the survivors on the same timeline | The lost majority, if it returns, is a quorum of the same log and uploads to the same keys |
| Branch at the survivor's commit position | Loses acknowledged commits that are on its disk, because keepers learn of a commit after the client |
| Upload the survivor's tail to the old archive, then branch | If the recovery is abandoned, the archive holds uncommitted WAL |
| Branch, with the tail in the request | Chosen. Nothing of the old timeline changes before the one write that replaces the record |

The tail is used only if the keeper's own commit position is the greatest known. Otherwise a later term may have
overwritten it, and the sources have no common term history to decide that.

Nothing can fence a majority that is unreachable, so the old writer is cut off from clients instead. Relying on the
term check was not enough: if the keepers return while the writer's agent is frozen, an open session has a quorum
again until the tombstones arrive, and without the following the test has such a write acknowledged.
Proxies therefore end the sessions of a record's `former_timelines`, and the command
waits for every proxy and agent to confirm and names those that do not.

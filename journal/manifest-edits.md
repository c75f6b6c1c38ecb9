# Manifest edits, automatic splits and warm moves

## Edits

Every upload rewrote the manifest, and every poll of a follower read it: 0.8 MB for a shard of 67 GB.

| Option | Verdict |
| --- | --- |
| One object per edit after a snapshot | Fencing would rest on `If-None-Match` of names that are later deleted, so a delayed write could succeed. A reader needs a listing |
| One object per run | A cold attach needs a request per run |
| **The manifest object is the edit, and refers to one immutable snapshot** | Chosen. The conditional write, the sequence and the nonce stay on one object |

An edit lists at most 128 layers, about 22 kB by arithmetic. It also [names the others](bugs/missing-snapshot-makes-shard-unreadable.md), which raised the
manifest uploads of the simulated 23 TB tenant from 261 to 544 kB/s, beside 350 MB/s of layers. The unit test holds it below a fifth of a manifest of 1,000 layers under random changes.
The deletion simulation runs with limits of 1 to 6 layers.

The costs are a second request for a cold reader, a listing per acquisition, and a new way for a bucket copy to be incomplete. A missing snapshot is rebuilt from its layers.

## Deletions

Each deletion reads the manifests of the whole family. At the old interval, 256 shards would have read 8,700 manifests a second. The interval now grows
with the shard count, which gives 34 a second and delays a deletion by up to 32 minutes. Skipping siblings was rejected, because the repair of a rollback lets a shard list a relative's layers.

Archived WAL was deleted once, right after an expiry. If that failed, or a split's old shards still retained it, it stayed until the next write. The manifest now records the pending deletion.

## Splits

The limit of 128 GB per shard gives the mean tenant one shard, and 23 TB 256 shards of 90 GB. The write rate does not trigger a split.

## Moves

A move waited only for ingest, so draining both page servers in turn discarded every cached copy. The target now downloads the layers before the catalog names it.
Assigning it as a third server first would survive a controller's restart, but computes would fail over to it while it is cold.
In one run on a busy machine, with 1 GB and object storage 100 ms away, reads went from 4,951 to 3,854 a second after both drains.

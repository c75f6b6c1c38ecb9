# Timelines have a lifecycle, and tenants an id

## Problem

A deletion freed a tenant's name and its placement in one step, after a check that skipped silent nodes and ignored errors.
Records were selected by name. Five bugs followed from that:

| Bug | Cause |
| --- | --- |
| [A purge destroyed an earlier tenant of the same name](bugs/purge-destroys-earlier-tenant-of-same-name.md) | Selection by name |
| [Commits that only a frozen memtable had were lost](bugs/absent-page-server-discards-only-copy.md) | A page server dropped a shard when its record left the cache |
| [Commits that existed only as pages were not retained](bugs/commands-trust-restored-keepers.md) | The history's end came from a keeper quorum alone |
| [A late upload survived a purge](bugs/late-put-survives-purge.md) | The only record of a purge was a file on one page server |
| [A deleted tenant did not survive an emptied bucket](bugs/emptied-bucket-loses-deleted-tenant.md) | Page servers removed its layers at the deletion |

## Decision

`docs/formats/catalog.md` has the states and the invariant. `assess_archive` is the pure decision for `ARCHIVED`.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a timeline's record is | In the tenant record until it ends, then in `deletions/`, then in `tombstones/`. `read_timeline_record` hides that | A watched key for every timeline: each node would cache and rewrite a week of deleted branches, and the switch of a restore would need two keys |
| Migration | Missing fields are derived when read. A tenant's id is its first timeline, which old records already list | Rewriting the records: backups and cache files would still need the derivation |
| How a page server learns a state | A hint from the controller, and polling that backs off from 1 s to 10 min | The hint alone is lost during an outage |
| Who uploads a sealed shard | Its owner, by the usual path, with the record in the request. A follower that is ahead becomes the owner in a new epoch | `restore_manifest` from any node: it rewrites the manifest's history, which suits a repair but not every deletion |
| Files of an `ARCHIVED` timeline | They stay in the cache, which may evict them | Removing them: legal, but they repair a later loss of the bucket for free |
| Sweep | Whenever a tombstone's age has grown by half, and at least weekly | A fixed interval costs requests in proportion to all purges ever. Deleting unknown prefixes treats absence as proof |
| A repeated `delete NAME --purge` | Earlier tenants of that name need `--id` from then on | Selecting "the only deleted tenant": a script's retry would destroy it |

## What the design did not replace

- `discarded_shard` stays, because moves and splits release shards of an `ACTIVE` timeline. It no longer takes a missing record for a purge,
  and it now keeps memtables and local runs too: a split beside a frozen follower lost them in the same way as a deletion. That costs one sealed memtable per released shard.
- `outdated_log` stays for flushes and branches of an `ACTIVE` timeline.
- A restore and a split still wait for a repair of the bucket, since they copy its manifests. A deletion no longer does.

## Failures

- The first version let a drain pass a page server that had reported an irreparable rollback, so that the drain would end. The
  model in `archive_assessment_test.cc` lost data with its third seed. Such a drain now ends only once the node is stopped.
- A deletion first made one whole attempt at the archival, which took about 20 s during an outage of object storage. It now waits for at most 3 s.
- Page servers first backed off gradually for `ARCHIVED` timelines too. Ten seconds after 600 deletions, etcd used 38% of a core of a busy
  machine. They now go to the longest interval at once.
- A tester (a model) showed that the permanent sweep had added a way to lose data. An older bucket had a purged source and lacked its branch, so
  the sweep took the missing member object for proof and deleted the branch's layers. `FamilyCheck` now compares the members with the catalog first.
  Records have no family, so it reads each derived timeline's manifest once per process, and one that is lost for good postpones all purges until it is purged.
- The same tester purged an earlier tenant by name after the later one had expired or was purged by id. Only the purge of an active tenant had set the mark.

## Cost

Nothing on the commit path. A silent keeper or page server keeps a deleted tenant's log on the other keepers until it answers or is
drained. A sweep is about three LIST requests and three reads of etcd; by calculation there are about 30 in a tombstone's first week.
Tombstones are part of every catalog backup, which will need its own object for them at some hundred thousand.

Milliseconds on a busy machine, one pass per version:

| Command | 4c35059, 1,000 rows | Now | 4c35059, 2 million rows | Now |
| --- | --- | --- | --- | --- |
| `delete` | 140, 198, 179 | 194, 197, 190 | 223 | 233 |
| `undelete` | 453, 472, 454 | 469, 463, 498 | 385 | 536 |
| `delete --purge` | 161, 126, 168 | 180, 193, 199 | 281 | 351 |

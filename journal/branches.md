# Branches and shared files

## Problem

A branch must take under a second at any size, start at any LSN or time, and survive the deletion of its
source. It needs two things from the source: pages, and the ingester's state (relation sizes, transaction
counters) at exactly the branch point.

## Pages

| Option | Verdict |
| --- | --- |
| `(ancestor, LSN)`, with reads that recurse into the ancestor | The ancestor must be attached, caught up and kept after its deletion; several of Neon's bugs are here |
| The child's manifest lists the inherited files | Chosen. Reads, compaction and attach know nothing of branches, and a shard split is the same operation. |

## Keeping shared files

The plan was a pin in each ancestor's manifest. That needs either the ancestor's owner, which may be down, or a
second writer of a fenced manifest; and grandchildren need pins in deleted timelines. Instead, whoever unlinks
a file checks the manifests of the family (`docs/formats/manifest.md`). This costs one GET per member for each
batch of deletions, and nothing on any other path.

One listing of the members is not enough: after it, a new member can copy a reference from one that then drops
its own before being read. The check lists again until it finds no new member.

A timeline's layers may outlive its manifest, so a repeated deletion that finds no manifest must not delete by
prefix.

## State at the branch point

Every sealed memtable ends with a snapshot. Listing snapshots in the manifest would take 378,000 entries for
seven days at 40 MB/s, so they are versions of an ordinary key, and so is the greatest commit time. A time
becomes a position by binary search with ordinary reads.

The branch inherits runs up to the last snapshot before its point, and replays the WAL from there into one run
of its own. That needs no flush and none of the source's page servers. It is why memtables have 32 MiB rather
than 64. While the source's uploads lag, a branch of the newest position takes time in proportion to the lag.

Measured with 374 MB of WAL on a loaded machine: 0.11 to 0.12 s, 0.45 s including the first compute, and 0.8 to
0.9 s at 100 ms of object latency.

## A time as the branch point

The first rule, like PostgreSQL's `recovery_target_time`, stopped just before the first later commit. That included later
records which need no commit: `DROP DATABASE` marks the database invalid and drops its pages first, and `setval` is never
rolled back. So the restore that users need most gave a database that could not be opened. The branch now ends directly after
the last commit, abort or prepare record up to the time. That record can be any number of seals earlier, as before a large
`DELETE`, so the snapshot stores its position. Finding the point and building the branch each read the WAL since one seal.

The CLI logged in to the source to parse the time, which failed after the accidents that call for a restore. It now parses
ISO 8601 with an offset itself. Other spellings go to the source, which knows `ALTER DATABASE ... SET timezone`, or to a
temporary single-user server if the source accepts no connection. A parser of our own would have refused documented spellings.

## Which database, and which passwords

A branch renamed the database with the template's OID, which is the wrong one once a user has replaced the tenant's database.
The source's name alone is not enough either, since a source that never ran still has its own source's name. So each provisioning
records the tenant's name in the data. A name collision could be refused, but only a started compute can see it; the other
database is renamed instead.

Only the two generated passwords were replaced, so a role created with SQL opened every branch. All are now removed.

## Expiry and replicas

Expiry stays below the oldest replica position that the keepers report, so page servers keep no leases to lose,
and below the last checkpoint, where a new replica would start. An integration test showed the flaw in the
second rule: a suspended tenant's last base run is always after its last checkpoint, so a dropped table was
never freed. The rule no longer applies to a suspended tenant without replicas. A tenant that stays running
and writes nothing still waits for its next checkpoint.

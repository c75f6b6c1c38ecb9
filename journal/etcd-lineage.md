# Proving that etcd is current

**Problem.** Three fixes compared an older copy of etcd with the catalog's backup, by revision and then by etcd's history. A
restored revision grows again, and the history is compacted, so each left a case in which the older catalog replaced the backup.
A controller also used etcd for deletions once 3 s had passed without an answer from object storage.

| Option | Result |
| --- | --- |
| One key with a list of (id, first revision), extended whenever the previous change was another writer's | Every change would compare and swap that key, which serializes the controller's 32 concurrent writes. A transaction also cannot know its own revision. Not built |
| A new id for each controller process, without a condition | A controller that survives the restore continues under its id, whose revision grows again. Rejected on paper |
| One key for each id, written only if it still has the writer's previous revision | Chosen. Concurrent writes do not conflict, because the condition is "at least" |
| Refuse changes while etcd is unproven | An outage of object storage would prevent failovers and a higher log quota. The lineage makes it unnecessary |

A write whose reply is lost has a revision that the writer does not know, so the writer takes a new id. Keys are never pruned:
a missing key would have to count either as present, which is the old bug, or as absent, which rejects a healthy etcd.

The verdict lasts only while the controller's watch on etcd does, since a restore ends every watch. Page servers need the same
proof before they expire history, because an older etcd can have a shorter retention. The first version overlooked that.

**Cost.** One more comparison in each transaction that changes a tenant, and about 16 bytes in every copy of the catalog for each
controller process that has changed one. One read of the backup whenever a controller reconnects to etcd. Not measured.

**Limits.** A change that is in no backup and on no running node cannot be missed by anyone. A log quota that was set on an older etcd before
its rejection [is kept](bugs/catalog-restore-discards-log-quota.md); [other options are refused](bugs/older-etcd-accepts-options-and-revoked-tokens.md).

## The first start

An empty member bootstrapped if a peer listed it as never started for 1 s, which an etcd that stalls while it replays its log also does.
Members now bootstrap only on an authenticated request that every one of them has answered as empty. A marker that `baton configure`
writes was rejected, because it outlives the disk. A mandatory command was rejected, because it breaks existing deployment scripts: the
controller that may create the catalog's identity has the same evidence, so it sends the request.

**Tests.** `src/catalog/lineage_test.cc` generates restores, surviving writers and lost replies. `test_diverged_etcd.py` and
`test_etcd_members.py` in `tests/integration/operations` run the programs.

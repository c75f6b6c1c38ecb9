# Restoring a tenant in place

**Problem.** A point-in-time restore was a branch with another name and URL, and a deletion was final.

| Option | Verdict |
| --- | --- |
| Branch the old end, and delete the old timeline | A branch has no restore points before its own start |
| Keep the old record in the catalog under a hidden name | Agents, proxies, repair and listings would each need an exception, and its log would still accept a writer |
| **Defer the deletion of the old timeline's objects** | Chosen. A restore is a forced recovery from an earlier point. The deleted log fences the old writer, and a branch needs only object storage, so undeletion is the same mechanism |

A first version ended the retained history at the commit position read just before the catalog write. That was wrong: commits that
were acknowledged until the compute ended were in neither history. The controller now fences the writer, and keeps the tail that an
election would adopt.

## Defects that a second reading found

| Defect | Fix |
| --- | --- |
| Deletion records were not in the catalog's backup, so losing etcd lost every retained history | The backup has them. It follows within a second, which would still lose the history's end once the log is gone, so the log is deleted only after the backup |
| Deletion records were written unconditionally. The repairer repeats a request's first step, and could erase the history's end after the log was deleted, or retain a purged history again | Compare-and-swap that never goes back |
| A controller that crashed during a restore left a timeline that no record named. Its `CREATING` manifest blocked the family's deletions forever | The record names it as `pending_successor` before it is created |

## Sealing the replaced log

The fence was the next term. Nodes that were cut off from etcd could win a later one and acknowledge commits after the history's end
was recorded, so `--undo` and `undelete` lacked them. Two attempts to reproduce this with only the proxy and the agents cut off passed:
a page server that knows the new catalog refuses to start the old timeline. With the page servers cut off too, both commands lost rows.

| Option | Verdict |
| --- | --- |
| Read the end again just before deleting the log | Only shortens the window |
| A `sealed` flag in the log's metadata | A format change that recovery and membership changes must carry, and that 0.1.0 keepers ignore |
| **Promise the term 2^64 - 1 to nobody** | Chosen. Keepers are unchanged, and recovery and membership changes already carry the promised term |

- A candidate's next term overflowed to 0. Keepers refuse that, so a 0.1.0 agent is safe, but it repeats its pre-vote without a delay. An
  election now ends when it would need the final term.
- The donor of the tail came from a second query that required no quorum. It now comes from the replies that prove the seal.
- A seal is irreversible, so it follows the catalog write, and a restore that fails earlier seals nothing. Only an older catalog can still
  name the timeline. `catalog restore` then retains it as a deleted tenant, and `tenant recover` accepts a sealed log.
- A restore ignored a failed fence. It now fails unless the log is sealed or every proxy and agent has dropped the timeline.

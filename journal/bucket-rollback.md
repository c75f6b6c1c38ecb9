# Object storage replaced by an older copy

## Problem

The owner's conditional write failed, and it acquired the old manifest again and again. Each acquisition raised the
sequence number, until it passed the local one. The owner then adopted the old manifest, dropped the only copy of the newer
layers, and waited for WAL that was gone. `tenant flush` retried for 30 minutes.

## Detection

The sequence number alone is not enough, because a page server with an empty disk raises it too. The uploaded position
never decreases either, so both are compared with the manifest that the node had *before* its read began; a read that
overlaps a write is then no false alarm. A missing manifest counts only after a fresh catalog read shows the shard, since
deletions and splits also remove manifests. A node without local state can only notice that no keeper and no object has the
WAL after a current manifest; it reports that as `DATA_LOSS` instead of `UNAVAILABLE`.

## Repair

| Choice | Why |
| --- | --- |
| Any page server repairs | The owner may be the one with an empty disk |
| Upload first, then one conditional write | Acquiring first would let two repairing nodes fence each other for ever |
| New object names | The old manifest's owner may be deleting the old names as orphans |
| The old runs become a history object | Branches up to the copy keep working. In the manifest itself, a read in the gap would return stale pages |
| Replay only after checking that the WAL exists | Attaching again deletes the local files |

Not built: combining the partial caches of two nodes, and uploading the lost WAL again. Keepers trim behind the page
servers, so replay helps only if one of those was down; a first test assumed otherwise.

# A full journal stayed full after the outage

**Found by** independent testers (models).

**Symptom.** After object storage had returned, a keeper uploaded its WAL but released no segment, also after a restart.

**Cause.** Peers' markers, skips, votes and attaches were written without a space check, until the reserved segment was full. Releasing a segment needs one more batch.

**Fix.** A full keeper syncs no marker and does not skip. Votes and new writers get the first half of the reserved segment, and compaction all but its last eighth.
Trim positions are written only when they free a segment.

**Cost.** A keeper that has spent that half refuses elections until it has space.

**Test.** `FullJournalResumesAfterMarkersAndElections` and `KeeperWithSmallerDiskRejoinsAfterOutage` in `keeper_test`. Both failed without the fix.

# Restored machines wrote a second history beside a newer bucket

**Found by** an independent tester (a model).

**Symptom.** After every machine had been restored from a backup while the bucket stayed current, the tenant was `ok`, but its new commits
vanished at the next swap, and later ones were applied to the other history's pages. `tenant recover` was refused. The same
happened if the bucket was restored too, and the page servers kept their disks.

**Cause.** Every witness of the keepers' disks was restored too, and nothing compared their log with object storage.

**Fix.** When a page server attaches shard 0, it lists the archived WAL. It serves no primary's start-up archive at a position below
that WAL's end or its runs', and after such a refusal the agent uses no other server's archive. Any server but the owner delays its first
archive by 500 ms, so that the owner refuses first. `tenant recover` accepts a quorum whose log ends before the stored data, and continues
from that data.

The bug stays open if object storage fails, or does not answer within 2 s, at that first start, or if only an owner that
does not answer, or only a follower, has the later commits. The nodes cannot tell this from a
restart of every machine during an outage, after which a primary must start.

**Cost.** One LIST request for each attachment. A start within 2 s of an attachment waits for it and for the manifest. The first start
that a follower serves takes up to 500 ms longer. Not measured.

**Test.** `test_machines_that_are_older_than_object_storage_refuse_writes_until_a_recovery` in `tests/integration/log/test_diverged_logs.py`.
It failed without the fix. [Cold logs](../cold-logs.md) have since replaced this fix and closed the open cases.

# A planned swap beside full keepers emptied unlogged tables

**Found by** a model, while it reproduced [the end of the journal's reserve](spent-journal-reserve-stops-reads.md).

**Symptom.** During an object storage outage that had filled the keepers, `tenant swap` without `--force` emptied an unlogged table of 60 MB. It also used up the reserve that other tenants' reads need.

**Cause.** A clean stop copies unlogged relations into the WAL, exempt from the quota. The keepers dropped the rest of the copy, and the successor replaced the stalled primary.

**Fix.** Before it drains a session, the agent asks the keepers for their space. If no quorum has room for the relations in use, without its reserve, it refuses the stop once an upload has failed or no keeper can write to the bucket within 5 s. With 2 s, a slow bucket made swaps fail.
While uploads work, they free space during the copy. A forced swap and an agent's stop still try.

**Failed attempt.** At first a backlog that throttled writers stood for an outage. An independent tester (a model) showed that this missed an outage without a backlog, and that
a neighbor at its own quota made swaps fail. `test_planned_swap_is_refused_in_an_outage_that_no_upload_has_noticed` failed on that version.

**Cost.** One request to each keeper before such a stop, which takes 1 s beside a frozen one. The check counts unchanged pages too, and drains and suspensions wait for the end of the outage.
Keepers of 0.2.0 report no space.

**Later fixes.** [A full bucket](swap-beside-full-bucket-empties-unlogged-table.md) and [concurrent stops](drain-in-outage-empties-unlogged-tables.md) passed the check.
With these fixes a keeper at first ran its write probes in turn, and an independent tester (a model) saw 7 of 16 concurrent swaps fail beside a bucket with 1 s of latency.
Concurrent requests now share a probe. `test_concurrent_checks_of_a_slow_bucket_share_their_writes` failed before.

**Open.** The keepers reserve nothing, so concurrent writes or other agents' stops can take the space, and the check misses uploads that stall only during the copy
(`test_planned_swap_keeps_unlogged_rows_if_uploads_stall_during_their_copy` in `tests/known_issues`). The copy would have to watch the keepers' space and end the stop
before they drop WAL. That was not tried.
An independent tester (a model) showed the same for suspensions, which report nothing: four tenants with 100 MB each became idle in an outage, beside keepers with `disk_quota=256MB`.
With two agents all four tables were emptied, and with one agent none.

**Test.** `test_planned_swap_is_refused_while_keepers_have_no_space_for_the_unlogged_tables` in `tests/integration/log/test_full_keepers.py` failed without the fix.

# A branch that an older bucket lacked was lost, although its source and WAL existed

**Found by** an independent tester (a model), in the page store.

**Symptom.** After the bucket returned to a copy from before a branch, that branch was unreadable if it had never started, or if its page servers had evicted a layer. The copy had the source's
layers, and the keepers had the branch's WAL.

**Cause.** Only a page server with all current layers could write a missing manifest. Splits were repeated, but branches and creations were not, and the catalog did not name the source's timeline.

**Fix.** `TenantRecord.origin` names the source timeline or the template. `recreate_missing_shards` repeats the operation, first for a missing source, and also from a source that was split or purged since.
The shard then replays its WAL. A flush that meets a loss lets the followers and the source repair theirs, and tries again.

**Failed attempt.** The new manifest first started at generation 0. After one restart, its owner deleted the missing manifest's layers as orphans, so the tenant was unreadable when a
copy tool delivered that manifest later. An independent tester (a model) of the page store's fixes found this. A repeated creation, branch or split now starts a new series of generations, and
orphans are searched only within a series. The earlier layers therefore stay until the purge.

That tester also saw two wrong reports. A flush of a timeline that cannot be created again retried for 30 minutes, because the error counted as
transient; it is now a loss. And if the first WAL was gone, the error advised a branch at the timeline's start, which has none of its commits; it now names the manifest.
`test_flush_fails_for_a_branch_that_cannot_be_created_again` and `test_flush_advises_no_branch_at_the_start_of_a_timeline` failed before.

**What remains.** Timelines of earlier releases have no origin: `source_name` can name another history by now, and a guess would give wrong pages. Neither has a timeline that starts with
WAL that its source never committed. A branch also needs the source's WAL from the last sealed position up to its start.

**Cost.** A creation reads one more manifest, and a branch reads its source's once more; not measured.

**Tests.** `test_branch_that_never_started_is_created_again` and `test_keepers_wal_restores_a_timeline_without_cached_layers` fail on 0.2.0.
`test_layers_of_a_missing_manifest_stay` failed on the first attempt.

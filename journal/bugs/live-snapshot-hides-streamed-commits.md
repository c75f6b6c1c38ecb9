# A snapshot of a running site hid the commits that were streamed after it

**Found by** a developer, as the remainder of the fix for [a late first backup](late-first-backup-replaces-diverged-copy.md).

**Symptom.** A site returned to a snapshot from its continuous backup's last 5 s, or from a time since which no controller had run. If that backup was stopped, or
could not reach the second bucket until the retention had ended, the next run replaced the only copy of the later commits.

**Cause.** The snapshot had the last run record, because streams do not wait for one. The streamed WAL had no term, so nothing contradicted the site's history.

**Fix.** Each chunk of a batch has the term of its last byte, which the keepers' history of an active timeline must not contradict. For ended timelines and compacted
histories, the second bucket's run record names the continuous job and the position of each copy. A page server keeps the job in memory only. If none has it when a run begins,
each copy beyond its recorded position gets a divergence marker. `backup stop` makes the same check, and stores the result in the cluster's bucket.

**Rejected.** Marking after each restart of a controller: in an outage of the second bucket, that would block backups of sites that were never reverted.

**Limits.** A page server that survives the return, is restored with its memory or runs release 0.2.0 counts as having the job. Only the terms then protect the copy.

**Cost.** A restart of all page servers together with the leading controller looks like a return to a snapshot. The copy of a tenant that wrote in the last seconds before it then needs a proof,
which the resumed backup normally finds at once. Without one, the copy is kept and the backup fails for that tenant: after `tenant recover`, or if the timeline ends and
its WAL expires first. A tenant that is purged first stays in the copy. A chunk grows by 11 bytes, and the run record by about 17 per timeline.

**Regressions.** Two of these costs break promises of the manual, and [are open](site-restart-leaves-backup-unproven.md).

**Test.** `test_snapshot_without_a_controller_does_not_hide_streamed_commits` in `tests/integration/operations/test_replaced_copies.py` fails without the fix.
`test_continuous_backup_that_no_snapshot_has_interrupted_needs_no_wal_to_compare` shows that a controller's restart, or a stop before the site's, causes no refusal.

# The `backup create` of a move succeeded before the deleted tenant was copied

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** With one keeper down, or beside a continuous backup, the command exited 0. The restoration then needed `--accept-data-loss`,
and lost acknowledged commits.

**Cause.** Nothing required a final copy, the wait ended on any earlier one, and a restoration discarded the tail of a sealed log.

**Fix.** A named deleted tenant needs a final copy, or the command names the awaited nodes. The wait covers the start of the run and the end
of each history. A copy that is not final keeps its tail.

**Cost.** A move without `--accept-data-loss` waits for all of the tenant's storage nodes, as before, but says so earlier.

**Test.** `test_move_with_a_keeper_down_names_that_keeper_and_loses_no_commit` and
`test_move_beside_a_continuous_backup_waits_for_the_final_copy` in `tests/integration/operations/test_moved_tenants.py`. They fail on 0.2.0.

# `backup roll-back` kept the changes of the following second

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** On a store that lists whole seconds, deletions 0.1 s after the given time remained, and the command exited with 0.

**Cause.** It compared a truncated time with an exact one.

**Fix.** A deletion that may be later is undone, and a creation that may be earlier is kept, which is safe for immutable objects. For the index either
choice can lose a tenant, so the command refuses and names the two nearest times that are certain.

**Cost.** None.

**Test.** `test_deletions_of_the_same_second_are_undone` and `test_index_of_the_same_second_is_refused_with_the_two_certain_times` in
`tests/integration/operations/test_backup_rollback.py`. They fail on 0.2.0.

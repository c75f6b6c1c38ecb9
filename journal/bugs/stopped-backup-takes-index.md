# A stopped continuous backup made the next `backup create` fail

**Found by** a repeated run of `test_snapshot_during_a_continuous_backup_does_not_know_its_later_commits`, in which it failed once.

**Symptom.** After `backup stop` during an outage of the second bucket, `backup create` failed with "another backup to this bucket has begun".

**Cause.** The stopped run was still repeating its first read of the index. It got the later run's version, and its conditional write then took the index over. This follows
from the code and the test below; the failed run's requests were not recorded.

**Fix.** A run that is stopped by the end of that read writes nothing. A write that began earlier is conditional on the version before the later run's.

**Cost.** None.

**Test.** `test_stopped_backup_does_not_take_the_index_after_a_delayed_read` in `tests/integration/operations/test_backup_job.py`. It failed without the fix.

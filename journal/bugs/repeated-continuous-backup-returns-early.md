# A repeated `backup create --continuous` returned before the copy was updated

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** The command succeeded while missing layers were still being replaced, or while the index had the passwords under the former passphrase.
After a loss of the site, `backup verify` and `backup restore` then failed.

**Cause.** The command waited only for the streams, which continue the previous run's copy at once. The index was written `backup_interval / 30` after the new copy.

**Fix.** The status reports the backup as starting until the index was updated after the run's first copy of each timeline. That write has no delay.

**Cost.** The repeated command takes as long as a check of all objects, and waits 60 s before it reports a timeline whose copy keeps failing.
A controller that begins to lead writes the index up to four times a second while its first copies finish.

**Test.** `test_repeated_command_returns_once_the_index_has_a_new_copy` in `tests/integration/operations/test_backup_job.py` fails without the fix.

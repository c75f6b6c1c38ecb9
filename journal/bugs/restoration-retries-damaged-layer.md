# A restoration retried a damaged layer forever

**Found by** reading the code.

**Symptom.** With one damaged or missing layer in the backup, the controller repeated the restoration every 2 s, and the shard's older layers
were never copied. Only deleting the job's object by hand ended it.

**Cause.** The copy returned at its first error, and every error counted as temporary.

**Fix.** All intact layers are copied first, and the damage is then reported as data loss, which fails `backup restore` at once. Only the
reload every five minutes, or another command, looks again. The job ends once the object is repaired or its tenant is purged.

**Test.** `test_restoration_copies_the_intact_layers_and_stops_at_a_damaged_one` in `tests/integration/operations/test_backup.py`.

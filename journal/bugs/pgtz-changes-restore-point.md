# `PGTZ` changed the restore point

**Found by** an independent tester (a model), in the area of management.

**Symptom.** With `PGTZ` or `PGOPTIONS`, a restore to a time without a zone returned to another point.

**Cause.** A libpq session read the time, with the settings of the command's environment.

**Fix.** The command removes those variables, `PGDATESTYLE` and `PGSERVICE` first.

**Cost.** None.

**Test.** `test_environment_does_not_change_a_point` in `tests/integration/operations/test_arguments.py`. It failed without the fix.

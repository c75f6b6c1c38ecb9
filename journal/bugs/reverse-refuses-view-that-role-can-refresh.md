# `cutover --reverse` required SELECT on a materialized view

**Found by** an independent tester (a model) of imports and cutovers.

**Symptom.** `--reverse` was refused if the role of `--from` had `MAINTAIN`, but not `SELECT`, on a materialized view. `--back` had the same check.

**Cause.** The check of `cutover-back-fails-on-other-owners-objects.md` required `SELECT` on all relations except sequences, but `--back` only refreshes a view.

**Fix.** It requires `SELECT` only on tables.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_missing_privileges_are_named_before_writes_stop` in `tests/integration/tenants/test_return_to_source.py`.

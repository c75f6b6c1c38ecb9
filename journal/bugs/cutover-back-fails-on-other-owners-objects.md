# `cutover --back` failed on the objects of other owners after it had closed the tenant

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** If the role of `--from` could not refresh a materialized view or set a sequence, `--reverse` succeeded. `--back` then ended the sessions of the
tenant, and failed with "permission denied".

**Cause.** The checks of the import cover only the reads of the forward direction.

**Fix.** `--reverse` and `--back` name the missing privileges on sequences, materialized views and compared tables before they stop writes.

**Failed attempts.** None.

**Cost.** Three more catalog queries. `--reverse` is refused for such a role.

**Test.** `test_missing_privileges_are_named_before_writes_stop` in `tests/integration/tenants/test_return_to_source.py`. It failed without the fix.

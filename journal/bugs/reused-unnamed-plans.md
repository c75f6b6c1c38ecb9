# Reused plans of unnamed statements changed locks, errors and notices

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** From its fifth execution, an unnamed statement locked every partition of its table, failed with `0A000` for a full join, divided by zero in a
condition that PostgreSQL never reaches, or sent a notice three times.

**Cause.** The cache built a generic plan to find out whether it could replace the custom ones, and folded the parameters separately. A generic plan differs
from a custom one in more ways than its checks listed.

**Fix.** Every Bind plans the statement. Only the analysis is reused.

**Failed attempts.** None. Further exclusions would still have missed the errors that only a custom plan raises.

**Cost.** Reusing both the analysis and the plan had gained 11% on the ORM case, with overlapping ranges. With this and the other fixes, it is [5 to 10% slower](../cost-of-fixes.md#what-the-first-fixes-after-020-cost-together), again with overlapping ranges.

**Test.** `test_every_execution_has_the_messages_and_locks_of_plain_postgresql` and `test_only_the_analysis_is_reused` in
`tests/integration/sessions/test_unnamed_statements.py`. Both failed without the fix. The second replaces a test that required the reuse.

# The list of expensive statements cut one at the string `'C:\'`

**Found by** an independent tester (a model), on health and the console.

**Symptom.** The rest of the statement was missing, so different statements were counted as one.

**Cause.** The end of such a string depends on the session's `standard_conforming_strings`, which the agent does not know. It dropped the rest
so that no part of a constant could be shown.

**Fix.** The agent reads the text with both values. If the text is complete and only one value fits it, that reading counts. Otherwise the
result is the common prefix of the two, which still has no part of a constant.

**Cost.** Each sampled statement is read twice. One that is longer than `track_activity_query_size` still ends at such a string.

**Test.** `test_statement_continues_after_a_string_that_ends_with_a_backslash` in `tests/integration/tenants/test_usage_accuracy.py`, seen to fail
without the fix, and `StatementTextTest`.

# `'now'` still changed in four kinds of statements

**Found by** independent testers (models), and by a model's code review of [the literal records](literals-change-on-another-backend.md).

**Symptom.** `'now'` got a new value where a dedicated backend keeps its plan.

| Case | Cause | Fix |
| --- | --- | --- |
| A trigger with a transition table | The fingerprint had the table's row count | It omits the count |
| A session whose temporary schema becomes empty | Releasing and acquiring the schema changed the search path, which counted as an invalidation | The fingerprint decides after any change of the path, and omits that schema's oid |
| A statement of 4 MiB or more | It had no record, because the text of its tree could exceed 1 GB | Its fingerprint has four bytes for each node instead of that text |
| An inlined SQL function | The planner converts its literals, after the analysis that the record covers | A generic plan has its own record. Its fingerprint adds the plan's relations and the versions of the inlined functions |

**Later fix.** A renamed enum label, and the custom plans after a swap, needed [records of values and of plan counters](../literal-values.md).

**Cost.** Each generic plan costs a hash lookup. One that has analyzed a function with such a literal is not shared between sessions. Not measured.

**Test.** `tests/integration/sessions/test_literal_records.py`. Every case failed without the fix.

# `'now'` still changed in four kinds of statements

**Found by** independent testers (models), and by a developer's review of [the literal records](literals-change-on-another-backend.md).

**Symptom.** `'now'` got a new value where a dedicated backend keeps its plan.

| Case | Cause | Fix |
| --- | --- | --- |
| A trigger with a transition table | The fingerprint had the table's row count | It omits the count |
| A session whose temporary schema becomes empty | Releasing and acquiring the schema changed the search path, which counted as an invalidation | The fingerprint decides after any change of the path, and omits that schema's oid |
| A statement of 4 MiB or more | It had no record, because the text of its tree could exceed 1 GB | Its fingerprint has four bytes for each node instead of that text |
| An inlined SQL function | The planner converts its literals, after the analysis that the record covers | A generic plan has its own record. Its fingerprint adds the plan's relations and the versions of the inlined functions |

**Still open.** After `ALTER TYPE ... RENAME VALUE`, another backend looks up a statement's enum literal by its old label, as PostgreSQL does
after any invalidation. A record of the time and the settings cannot restore that: it would need each literal's oid, and a hook that replaces
the type's input function. That was not tried. Also, a swap resets the counters that choose a generic plan, so a statement with parameters gets
five custom plans again, which convert inlined literals each time.

**Cost.** Each generic plan costs a hash lookup. One that has analyzed a function with such a literal is not shared between sessions. Not measured.

**Test.** `tests/integration/sessions/test_literal_records.py`. Every case failed without the fix. `tests/known_issues/test_open_session_bugs.py`
shows the enum.

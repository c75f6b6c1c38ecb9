# Literals such as `'now'` change their value on another backend (open for functions)

**Found by** a developer's review. An independent tester (a model), in the area `reply fixes`, found the fault of the
failed attempt.

**Symptom.** In a prepared statement or a function, `'now'` got a new value on each backend, and `'01/02/2003'` a new
meaning after `SET DateStyle`. A dedicated backend keeps both until its plan is invalidated.

**Cause.** A backend that lacks the plan analyzes the statement again, under the current time and settings.

**Fix.** A named statement's entry ends with the values of its date and time literals as ISO text, and a fingerprint of the
analyzed statement, its relations, its functions and the search path (`converted_literals.cc`, patch 80). Another backend
substitutes those values, and keeps the result only if the fingerprint is equal. Otherwise it converts the literals again, so the
result is always the original statement or one that an invalidation gives. The fingerprint omits changes that invalidate all
plans, such as `CREATE SCHEMA`: these renew the literals only while the session stays on its backend.

PL/pgSQL functions and unnamed statements have no such record, and neither have literals of other types, such as `money`.

**Failed attempt.** It stored the time and eight settings of a statement's first analysis, and used them for every later one. It
also overrode the analyses that PostgreSQL itself repeats, so after a change of the search path and the time zone a statement
stored 18:00 for 09:00, and `'now'` stayed fixed across new temporary tables. Its state did not count toward the session's limit.

**Cost.** The record has 8 bytes and about 30 for each literal, and counts toward the limit. Earlier releases ignore it. Each
analysis of such a statement computes the fingerprint, and runs twice if that has changed. Not measured.

**Test.** In `tests/integration/sessions/test_differential.py`, `test_literals_keep_their_meaning_on_other_backends_and_computes`,
`test_now_keeps_the_time_of_its_analysis` and `test_literal_is_converted_again_after_a_change_on_another_backend` failed without
the fix. `test_literals_are_converted_again_when_postgresql_does_so` failed with the attempt.
`test_literal_of_a_function_keeps_its_meaning_on_another_backend` is expected to fail.
`test_literal_keeps_its_value_after_a_swap` in `tests/known_issues/test_open_session_bugs.py`
shows what remains open.

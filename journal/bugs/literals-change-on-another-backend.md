# Literals such as `'now'` changed their value on another backend

**Found by** a model's code review. Independent testers (models) found the fault of the first attempt, and
the gaps of the second.

**Symptom.** In a prepared statement or a function, `'now'` got a new value on each backend, and `'01/02/2003'` a new
meaning after `SET DateStyle`. A dedicated backend keeps both until its plan is invalidated.

**Cause.** A backend that lacks the plan analyzes the statement again, under the current time and settings.

**Fix.** A session has a literal record for each named statement, its unnamed statement and each PL/pgSQL expression with a literal
that is not known to be independent of the settings (`converted_literals.cc`, `literal_records.cc`, patch 80). The record has the
time and eight settings of the analysis, and a fingerprint of its result, its relations, its functions and the search path. Another
backend repeats the analysis with that time and those settings, and keeps the result only if the fingerprint is equal. Otherwise it
converts the literals again. The result is thus always the original statement or the one that an invalidation gives, and PostgreSQL's
own code produces every value, whatever its type. A failed analysis, or another session's `DISCARD PLANS`, no longer counts as an
invalidation of the session's plan.

**Limits.** PostgreSQL promises no value across an invalidation, which any other session or autovacuum can cause. These act like one:

- An analysis by a request whose reply a crash lost leaves no record.
- An enum's label was looked up again, until [records had values](../literal-values.md).
- A function's body is parsed with the current `standard_conforming_strings`, and an extension's type with its current settings.

**Failed attempts.**

1. The time and the settings of a statement's first analysis were used for every later one, without a fingerprint. That also overrode
   the analyses that PostgreSQL itself repeats: after a change of the search path and the time zone a statement stored 18:00 for 09:00.
2. The record had the values of date and time literals as text. It covered only named statements, and no literal of another type, of
   a composite type or of several types.

Keeping the session on its backend was not tried: it cannot survive a swap, and such sessions would exhaust the pool.

**Cost.** A record has about 80 bytes and counts toward the session's limit. Earlier releases ignore it. Each analysis with such a
literal computes the fingerprint. PL/pgSQL expressions with one are not shared between sessions, and every string literal costs two
lookups in the system cache. Not measured.

**Test.** In `tests/integration/sessions/test_differential.py`, `test_literals_of_all_types_keep_their_values`,
`test_each_expression_of_a_function_keeps_its_literal_for_each_session`, `test_function_keeps_the_time_of_its_analysis` and
`test_literal_keeps_its_value_after_a_lock_timeout_on_another_backend` failed with the second attempt.
`test_literals_keep_their_meaning_on_other_backends_and_computes`, `test_now_keeps_the_time_of_its_analysis` and
`test_literal_is_converted_again_after_a_change_on_another_backend` failed without any fix, and
`test_literals_are_converted_again_when_postgresql_does_so` with the first attempt.

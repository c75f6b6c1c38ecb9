# Literals such as `'now'` change their value on another backend (open)

**Found by** a developer's review. An independent tester (a model), in the area `reply fixes`, found the fault of the
attempted fix.

**Symptom.** In a prepared statement or a function, `'now'` gets a new value on each backend, and `'01/02/2003'` a new
meaning after `SET DateStyle`. A dedicated backend keeps both until its plan is invalidated.

**Cause.** A backend that lacks the plan analyzes the statement again, under the current time and settings.

**Fix.** None. A failed attempt stored the time and eight settings of a statement's first analysis in the session, and used
them for every later one. It also overrode the analyses that PostgreSQL itself repeats, so after a change of the search path
and the time zone a statement stored 18:00 for 09:00, and `'now'` stayed fixed across new temporary tables. A backend without
the plan cannot tell whether the session's own plan would have been invalidated. The attempt was undone: the present result
is one that PostgreSQL gives after any invalidation, whereas the attempt's was not.

**Cost.** None.

**Test.** `test_literal_keeps_its_meaning_on_another_backend` in `tests/integration/sessions/test_differential.py` is
expected to fail. `test_literals_are_converted_again_when_postgresql_does_so` failed with the attempt.

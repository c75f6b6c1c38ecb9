# Literals such as `'now'` changed their value on another backend

**Found by** a developer's review.

**Symptom.** In a prepared statement or a function, `'now'` got a new value on each backend, and `'01/02/2003'` a new meaning
after `SET DateStyle`. A dedicated backend keeps both.

**Cause.** A backend that lacked the plan analyzed the statement again, under the current time and settings.

**Fix.** For a statement with such a literal, the session stores the time and eight settings of its first analysis, and every
later analysis uses them (patch 80, `literal_environment.cc`). Storing the converted values would fail when a composite type
changes, and pinning the session would not survive a swap.

**Cost.** About 60 bytes of state per such statement, in a new kind of entry. A compute of an earlier release disconnects a
session that arrives with one. Unlike in PostgreSQL, DDL and `ANALYZE` do not renew the meaning; `DISCARD PLANS` does.

**Test.** `test_literals_keep_their_meaning_on_other_backends_and_computes` and
`test_now_keeps_the_time_of_its_first_analysis` in `tests/integration/sessions/test_differential.py`. Both failed without the
fix.

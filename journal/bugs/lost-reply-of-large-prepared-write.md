# A write that prepared a large statement and lost its reply ended its session

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A request prepared a statement of 5 kB and committed a write, and a crash lost its reply. The client got the result, and then `57P01`.

**Cause.** A commit record had room for 4 kB of state changes.

**Fix.** Longer changes precede the request record, where a proxy of 0.2.0 ignores them.

**Failed attempts.** The first version caused two regressions, which an independent tester (a model) found before any release.

- It put the keys `>` and `%` among the long changes. A proxy of 0.2.0 saw only the reply, and reported success for a request whose statements behind
  `COMMIT` were rolled back. Such a record has no reply again, so every proxy answers `08007`.
- It omitted converted literals from long changes, so a function returned another date on the successor. Long changes now include them.

**Cost.** Such a request writes the statement's text to the WAL once per commit. Not measured. Above 16 MB of changes in one request, the session still ends.
It also does above 4 kB if the request continues after its commit.

**Test.** `test_session_keeps_a_large_statement_that_a_request_with_a_lost_reply_has_prepared` in `tests/integration/proxy/test_logged_pipeline_replies.py`,
which failed without the fix. `test_record_with_long_changes_has_no_reply_if_its_request_continues` and
`test_function_keeps_the_literal_that_a_request_with_a_lost_reply_has_converted` in that file failed with those regressions.

# A cancel or a timeout failed a statement that had committed

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** `COMMIT`, `COMMIT PREPARED`, DDL and `DROP DATABASE` returned `57014` although they had taken effect, so a retry applied a payment twice.

**Cause.** The wait for the keepers holds interrupts. The next check raised the error: in the log message with the statement's duration, or while the backend
read the Sync.

**Fix.** Patch 88 marks a statement as having taken effect at its last commit, at a two-phase record, and at the first irreversible step of `DROP DATABASE` and
`DROP TABLESPACE`. From then on its timeouts are discarded. A cancel request stays pending for the request's next statement, if it has one.

**Failed attempts.** The first fix left out `transaction_timeout`, as an independent tester (a model) of that fix showed.

**Cost.** `DROP DATABASE` and `DROP TABLESPACE` cannot be canceled after that step.

**Test.** `tests/integration/sessions/test_late_cancels.py`. Ten cases of `test_error_means_no_effect` failed without the fix, and so did both of
`test_transaction_timeout_spares_a_statement_that_has_taken_effect`.

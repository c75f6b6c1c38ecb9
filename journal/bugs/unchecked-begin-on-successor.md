# Statements ran outside their transaction after its `BEGIN` failed on the successor

## Found by

Two independent testers (models).

## Symptom

`COMMIT` succeeded for a transaction that a crash had rolled back, or a statement was committed without any `COMMIT`. A short
`statement_timeout` on a stalled successor caused both. `SET ROLE clerk; BEGIN` after a `REVOKE` caused the second without a
race.

## Cause

The proxy sent the client's requests right behind its own `BEGIN; SET LOCAL baton.lost_transaction = on`, and discarded that
query's result. It did the same behind a repeated `BEGIN`, whose reply it compared too late.

## Fix

No unanswered request is sent until the repeated replies have matched, or until the proxy's own query has ended with `40001`
and the status `E`. Any other result ends the session with `57P01`.

## Cost

One more round trip for a transaction that moves; not measured. A session whose timeout hits these statements is
disconnected.

## Test

`test_statement_does_not_autocommit_after_its_repeated_begin_fails` in
`tests/integration/proxy/test_interrupted_pipelines.py`, which failed without the fix. `CommitIsNotSentIf*` and
`StatementIsNotSentIfTheRepeatedBeginFails` in `src/proxy/session/recovery_test.cc` cover the timeouts.

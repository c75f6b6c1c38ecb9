# The failed `COMMIT` of a lost transaction ended a chain or the session

**Found by** an independent tester (a model). Its script was lost, so the cases were derived from the code.

**Symptom.** After a crash, `COMMIT AND CHAIN` of a `READ ONLY` transaction got `40001`, and a following `INSERT` committed in autocommit mode.
If the client had already had `40001`, that statement, or a `COMMIT` with further statements in its request, ended the session with `57P01`.

**Cause.** The failed `COMMIT` always ended the block, so its error skipped the start of the next transaction. Ending the session prevented
that only for a transaction that had had an error.

**Fix.** For a failed or read-only transaction, the `COMMIT` raises `40001` and the failed block stays open if the error may have skipped a
transaction start. The block keeps its mode for `AND CHAIN`. Its next `COMMIT` is a rollback, as after any error, so a client that never sends
`ROLLBACK` recovers too. The first error of a writable transaction still ends the block at `COMMIT`, like PostgreSQL's serialization failure.

`ROLLBACK AND CHAIN` also ended the session if the successor was lost before it had entered the failed transaction. The proxy now keeps the mode
until then, which `tests/integration/proxy/test_mode_across_swaps.py` shows.

**Cost.** Any skipped Execute message counts as a `BEGIN`, so such a client must end the block itself.

**Test.** `tests/integration/proxy/test_lost_commits.py`, which failed without the fix. Three tests that expected `57P01` now require the exact
errors and transaction states.

# One upload with a clock that was ahead stopped all expiry

**Found by** an independent tester (a model) of the core.

**Symptom.** A page server's clock was a year ahead during one upload. After its correction, no later history expired.

**Cause.** Expiry stopped at the first mark that was not due. Each later mark was also replaced by the next, because its distance from that one was negative.

**Fix.** Expiry skips a mark whose time is in the future, so it expires with the next one. A mark in the past still holds back all later ones, so that
a clock that was behind shortens no earlier history.

**Cost.** None.

**Tests.** `test_history_expires_after_an_upload_with_a_clock_that_was_ahead` failed without the fix. `OnlyAMarkInTheFutureExpiresWithALaterOne` has both directions.

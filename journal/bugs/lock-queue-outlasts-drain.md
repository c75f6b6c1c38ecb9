# A planned swap rolls back short transactions that queue for a row

## Found by

`test_session_continuity.py`, whose planned swaps failed once on a loaded machine. The fix comes from the unreleased commit d5b524a.

## Symptom

With many clients on a few hot rows, a planned swap took its whole 5 s, and transactions of 40 ms then got `40001`.

## Cause

The drain paused new transactions only while the oldest open one was younger than a limit of 0.1 to 1 s. Transactions in a queue for a
row are as old as the queue is long, so it never paused, although only a pause empties that queue. The last pause lasted a fixed 100 ms.

## Fix

A transaction's time no longer includes its lock waits, so the lock's holder decides whether a queue can empty. After the deadline, the last
pause lasts until no short transaction runs, for at most half of the timeout.

Rejected: a higher age limit, which fails for a longer queue; and pausing for as long as transactions keep finishing, because staggered
long transactions would look like a queue.

## Failed attempts

The first version restarted the time at every lock wait. An independent tester (a model) showed that parallel bulk loads, which
often wait to extend their table, then never counted as long: other sessions were held for 7.7 s. Only the first observed wait now restarts the time.

## Cost

A forced swap can take 7.5 s instead of 5.1 s, and holds new transactions back while a queue empties.

## Test

`test_short_transactions_queued_for_a_row_lock_see_no_error` in `tests/integration/swaps/test_planned_swaps.py`. On 57b6eab, 27
transactions fail in both of its cases. `drain_test.cc` covers the decisions and the run time.

# A swap during `pg_logical_slot_get_changes` lost its changes

## Found by

An independent tester (a model), from the manual's own list of limits.

## Symptom

A call that a crash or a forced swap interrupted failed with `08007`, and the next call did not return its changes.

## Cause

The function advances the slot before the client has its result. A checkpoint, a clean stop or the function itself then stored
that position.

## Fix

The slot advances in memory, but stores the position from before the latest call (patch 98). The next call, an explicit advance or
a client's confirmation replaces it. A clean stop stores the new position if the call's request and transaction have succeeded,
because the drain has then delivered its result.

At first, a second call in the same request, or in another session, confirmed a result that was not yet delivered. The slot now
counts the running requests and transactions that have read from it, and a call confirms only if there is none. A commit inside a
procedure or background worker also ends a read, because such a loop would otherwise retain WAL without limit.

## Cost

A slot that is read this way releases WAL and catalog rows one call later. After a crash it always repeats the latest result.

## Test

Both cases of `test_next_term_returns_the_changes_of_an_interrupted_call` in
`tests/integration/compute/test_interrupted_slot_reads.py` lost the change without the fix, and so did both of
`test_next_term_returns_the_changes_of_all_calls_of_an_interrupted_request` without the count.

## What remains

The manual's other entries on this subject break no promise. A branch, restore, undelete or forced recovery starts a new history,
whose slots could not tell their consumers what has changed. `max_slot_wal_keep_size` is a limit that the operator sets, and a
slot beyond it fails with an error.

# A cancel request failed a `BEGIN` that waited for a backend

## Found by

An independent tester (a model).

## Symptom

All backends were busy. A client sent `BEGIN`, a cancel request, and then an `INSERT` and `ROLLBACK` without reading. The row
was committed.

## Cause

The gateway spared a queued `BEGIN` only if further input had already arrived.

## Fix

It never answers a queued request that may start a transaction.

## Cost

A `BEGIN` that waits for a backend cannot be canceled. A named statement without parameters is canceled only once it has a
backend. Both waits end after the proxy's wait limit.

## Why that cost stays

An immediate reply would have to leave the session in some state. Outside a transaction is the bug above. A failed transaction needs a
backend for each further request, including the `ROLLBACK`, so the client would wait just as long. PostgreSQL promises no effect of a
cancel request, and the uncanceled `BEGIN` changes no data.

## Test

`test_cancel_spares_a_begin_that_waits_for_a_backend` in `tests/integration/proxy/test_cancel_requests.py`, which failed
without the fix.
`test_begin_that_waits_for_a_backend_can_be_canceled` in `tests/known_issues/test_open_bugs.py` shows the cost.

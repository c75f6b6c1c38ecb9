# A large request that waited for a backend could not be canceled

## Found by

An independent tester (a model).

## Symptom

With all backends in use, a canceled request of 100 kB ended after 10 s with `53300`.

## Cause

The gateway answered a canceled request only if all of it was in the session's input ring.

## Fix

It sends the error at once, and discards the rest of the request as that arrives.

## Cost

None.

## Test

`test_large_request_that_waits_for_a_backend_is_canceled` in `tests/integration/proxy/test_cancel_requests.py`, which failed
without the fix.

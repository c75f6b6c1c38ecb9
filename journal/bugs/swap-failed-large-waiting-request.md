# A planned swap failed large requests that had not started

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

A request or pipeline of over 1 MiB that only waited during a planned swap got `40001`, or `57P01` and a disconnect.

## Cause

A gateway accepts 2 MiB of a session's input, and a further 64 kB in its ring, before a backend reads any. The proxy retained only 1 MiB,
so it could not send that input again.

## Fix

The 1 MiB counts only input for which the gateway has returned credit, which it does when the input enters the ring.

## Cost

A session with large requests uses up to 2 MiB more for retained input. The effect on speed was not measured.

## Test

`tests/integration/proxy/test_waiting_requests.py`, which failed without the fix.

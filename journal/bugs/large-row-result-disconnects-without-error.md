# A crash in the middle of a large row closed the connection

## Found by

An independent tester (a model).

## Symptom

With rows of 100 kB, the client got a disconnect without an error instead of `40001`.

## Cause

Messages over 32 kB were forwarded in pieces, and no error can follow half a message.

## Fix

Messages up to 2 MiB are forwarded only when complete. The bug stays open for larger ones: a row can have 1 GB, and holding it
would let one tenant exhaust the memory of a shared proxy.

Once the start of a row has been forwarded, nothing else helps. Its length is fixed, its remaining bytes are lost with the compute, and
padding would give a client that processes rows as they arrive a wrong value. A disconnect is a result that the guarantees allow.

## Cost

Up to 2 MiB more for a session that receives such rows. Not measured.

## Test

`test_result_with_large_rows_fails_on_a_usable_connection` in `tests/integration/proxy/test_interrupted_sessions.py`, which failed
without the fix.

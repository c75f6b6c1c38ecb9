# A long fatal error claimed that a procedure had no effect

## Found by

An independent tester (a model).

## Symptom

`pg_terminate_backend` ended a procedure that had committed and was running a dynamic query above 32 kB. The client got
`57P01` instead of `08007`.

## Cause

The error's context quotes the query. The proxy streams a message above 32 kB without inspecting it, so it did not resolve
the request from the log.

## Fix

A pooled backend truncates each field of such a fatal error to 1,536 bytes, at a character boundary. The message then fits in
one chunk.

The proxy also resolved only a list of SQLSTATEs from the log. It now resolves every fatal error that ends an outstanding
request on a primary, and keeps the SQLSTATE if the request has no record.

## Cost

Such an error reaches the client about 200 ms later.
The client sees a shorter context. The server log has the whole text.

## Test

`test_fatal_error_with_long_context_reports_partial_commit` in `tests/integration/proxy/test_request_outcomes.py`, which
failed without the fix.

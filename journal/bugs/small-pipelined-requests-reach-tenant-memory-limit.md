# Pipelines of small requests reached the tenant's memory limit

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

200 sessions pipelined small `INSERT`s with one Sync each, and 107 of them ended with `08007`. 0.2.0 passed, so this was a regression of the
[limit per tenant](sessions-of-one-tenant-exhaust-proxy-memory.md).

## Cause

Flow control counts bytes, but the proxy also keeps 128 bytes per request. A window of 29-byte requests took 11 MB, of which 5 MB were charged.

## Fix

The proxy stops reading a session that has 16,384 unanswered requests while a quarter of its window is uncredited. The second condition prevents a
deadlock: the compute answers no skipped request before a later Sync, but it does return credit for it.

## Cost

A client that sends without reading blocks sooner. Requests of under about 14 bytes are still charged.

## Test

`test_pipelines_of_small_requests_are_delayed_instead_of_charged` in `tests/integration/proxy/test_session_memory_limit.py`. It failed without the fix.

# One session grew the shared proxy without a bound

## Found by

An independent tester (a model) of sessions.

## Symptom

A session of `app` grew the proxy by over 400 MB in three ways: by preparing one large statement repeatedly inside a transaction, by
sending Query messages that PostgreSQL skips after an error, and by pipelining `SET` with large settings while replies were held.

## Cause

Flow control counts only PostgreSQL's bytes. Nothing limited the pending state changes of a repeatable transaction, the entries of
the request queue or the state changes of held replies.

## Fix

A pending change replaces the earlier one of its key, and saved changes are freed once their repetition has matched.
`ClientSession::get_memory_bytes` sums the state in all its versions, the requests and both buffers. Above 200 MB the session ends
with an error that names the limit. That leaves room for three versions of the 64 MB that a compute reports. Backpressure would
deadlock, because only a later Sync ends skipped requests.

## Cost

A hash table insertion per state change; not measured. A session that exceeds the limit is disconnected. The sum of a tenant's
sessions has [its own limit](sessions-of-one-tenant-exhaust-proxy-memory.md).

## Test

`tests/integration/proxy/test_session_memory_limit.py`, with a cap on the proxy's memory. Its three tests of growth failed without the fix.

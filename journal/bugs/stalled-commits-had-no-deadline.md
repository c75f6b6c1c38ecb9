# Requests had no deadline while keepers answered but committed nothing

## Found by

An independent tester (a model) of sessions.

## Symptom

With one keeper dead and the other two unable to form a quorum, an open session's write got no reply and no error while one excluded the
other, and got its error after 16 s behind a hung disk.

## Cause

The proxy measured an outage only by its term checks, which any majority confirms without disk I/O.

## Fix

A link also measures for how long the commit position has stood still although a reply depends on later WAL, or a voter has reported some. The
second condition covers flushes that a backend awaits itself. From 2 s on, that time counts toward the wait limit of each outstanding request.
Idle sessions, and reads that get their replies, continue.

Requiring a permitted quorum of each probe was rejected: a proxy that cannot reach the third keeper would end sessions whose commits succeed.

## Cost

A read that runs through such a stall without output also ends at the wait limit, as during any loss of the quorum. The proxy cannot tell it from a
statement that awaits a flush.

## Test

`tests/integration/proxy/test_stalled_commits.py`. Both tests failed without the fix.

# A client that vanished before a reply kept its locks

## Found by

An independent tester (a model).

## Symptom

Its row lock was still held after 170 s.

## Cause

TCP sends no keepalive probe while output is unacknowledged, and retransmits for about 15 minutes.

## Fix

The proxy reads a client socket's `TCP_INFO` when 150 s of silence can have passed, and ends the session if retransmissions or two
window probes are unanswered. `TCP_USER_TIMEOUT` would also end a healthy client that does not read.

## Cost

One system call for each client in about 2 minutes. A client that vanishes after it has not read for minutes is detected within
240 s.

## Test

`src/proxy/transport_test.cc`, which tests the new check with a timeout of 5 s.

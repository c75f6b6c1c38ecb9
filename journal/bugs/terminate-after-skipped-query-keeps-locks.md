# A closed connection kept its locks

## Found by

An independent tester (a model).

## Symptom

A client sent a Parse that fails, a Query and Terminate, without a Sync. Its locks and its backend remained after the socket
had closed.

## Cause

Before it closes a session, the proxy waits for the replies to its complete requests. PostgreSQL skips that Query and never
answers it.

## Fix

The proxy closes the session if an extended-protocol message has failed and no Sync precedes Terminate.

## Cost

None.

## Test

`TerminateMessageAfterSkippedQueryClosesSession` in `src/proxy/session/client_session_test.cc`.

# The loss of a replica crashed the proxy

## Found by

Fuzzing of the session's messages, and an independent tester (a model).

## Symptom

A replica was lost between the CommandComplete and the ReadyForQuery of a request with Execute, Flush and Sync. The proxy
ended with SIGSEGV.

## Cause

The proxy holds such a result, and `handle_compute_loss` asked the term check about each held chunk. A replica session has no
term check.

## Fix

The loop skips replica sessions.

## Cost

None.

## Test

`ReplicaSessionRepeatsReadWhoseFlushedResultWasHeld` in `src/proxy/session/recovery_test.cc`.

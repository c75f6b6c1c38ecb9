# A lost replica's request was reported to have had no effect after a remote write

## Found by

An independent tester (a model).

## Symptom

A replica session wrote through `dblink`, and the replica was lost during that request. The client got `40001` or `57P01`,
although the remote row existed.

## Cause

A replica has no log in which to record an outside effect. It only refused such an effect in a repeated request, and the
proxy took every other lost request for one without effect.

## Fix

Before a request's first outside effect, the replica announces it to the proxy and waits for the acknowledgement. If that
request is then lost, the client gets `08007`. `OpenSession` says whether the proxy acknowledges, so both upgrade orders
work.

## Cost

One round trip to the proxy per such request; not measured.

## Test

`test_outside_effect_of_a_lost_replica_has_unknown_outcome` in `tests/integration/proxy/test_request_outcomes.py`, which
failed without the fix.

# A new primary is moved away because it fills its cache

## Found by

The 30-minute check of the promises, run by an independent tester (a model). The fix comes from the unreleased commit d5b524a.

## Symptom

A second swap 2.7 s after a primary's start discarded its half-filled cache. No read succeeded for 11.3 s.

## Cause

The primary's own page reads raised its machine's latency to 43 ms, which the other candidates took for a degraded network.

## Fix

In a primary's first 15 s, its network latency is ignored while its machine receives 4 MB/s or more. A general grace period was rejected, because a
primary that starts on a bad machine should leave as early as any other.

## Cost

A new primary on a slow network that still carries 4 MB/s leaves up to 15 s later.

## Test

`test_new_primary_stays_while_its_own_traffic_can_explain_the_latency` in `tests/integration/swaps/test_degraded_machines.py`, which fails on 57b6eab.

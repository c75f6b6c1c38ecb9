# A proxy refused every client although its zone had the tenant's quorum

## Found by

An independent tester (a model).

## Symptom

A lost zone's keeper had been replaced, so a tenant had two keepers in one zone. When a second zone was lost, the last proxy refused all
connections with `57P03` and failed `/health`, although the primary, a page server and the quorum were beside it.

## Cause

The proxy assumed that no tenant has a quorum where no other zone answers.

## Fix

It also probes the keepers of its own zone, and is cut off only from the tenants for which those that answer are no quorum. `/health`
fails if that holds for every tenant.

## Cost

A load balancer keeps a cut-off proxy that can serve one tenant. The clients of other tenants get `57P03` from it at once, and connect again.

## Test

`tests/integration/proxy/test_last_zone.py`, which failed without the fix.

# A proxy without access to the computes swapped a tenant every 4 s

## Found by

An independent tester (a model).

## Symptom

A healthy primary was replaced 6 times in 30 s, for the clients of every proxy.

## Cause

The limit on swaps remembered only the last unreachable agent, and the tenant alternated between agents.

## Fix

The proxy remembers each one. A second swap away from any of them waits 30 s, and that time doubles up to 16 minutes until a
compute responds.

## Failed attempts

The first version counted each request as a swap, also one that reached no agent. An independent tester (a model) then waited 50 s for a write after a partition. A request now counts only if its term has ended.

## Cost

After a long fault of all candidates, such a proxy may wait that long before it moves the tenant to one that has become reachable.

## Test

`src/proxy/routing/swap_limiter_test.cc`, which tests the new class.

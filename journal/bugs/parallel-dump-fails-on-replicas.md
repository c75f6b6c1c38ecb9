# A parallel dump failed on a tenant with several replicas

## Found by

An independent tester (a model).

## Symptom

`pg_dump --jobs` on the replica URL failed with `snapshot "..." does not exist`.

## Cause

The proxy rotated the workers' connections over the replicas, and only the leader's replica had the exported snapshot.

## Fix

A proxy sends all connections with the `application_name` `pg_dump` to one replica, for as long as that is ready.

## Cost

Concurrent dumps of a tenant through one proxy share a replica.

## Test

`tests/integration/proxy/test_replica_dumps.py` failed without the fix.

## What remains

The dump still fails, with that error, if it has another `application_name`, or if a load balancer spreads its connections over
proxies that have chosen different replicas.

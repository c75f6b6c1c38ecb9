# PostGIS's static state reached later sessions

## Found by

An independent tester (a model) of sessions, and one of clients and connectors.

## Symptom

After an `UPDATE` of `spatial_ref_sys`, new connections stored coordinates of the replaced definition. After a rename of the extension's
schema, their `ST_Transform` failed, and a transaction that recreated the extension did not recognize its geometry columns.

## Cause

PostGIS keeps projections, type OIDs and its schema's name for the life of a process, and a pooled backend serves many sessions.

## Fix

`scripts/postgis.patch`. A cached projection has its definitions and the `CacheOwnerId` that has last read them; another session reads
the rows again and keeps the projection only if they are equal. Discarding the cache at each switch would build a projection per transaction.
The OIDs and the name follow invalidations of `pg_type` and `pg_namespace`.

The writable symbols of the library's object files showed two more cases. `ST_GeneratePoints` without a seed continued another session's
seeded sequence, and a failed topology function changed the wording of later errors. The rest are constants, buffers that each call
initializes, or caches that end with their query.

## Cost

A transaction that follows another session's reads one or two rows of `spatial_ref_sys` per projection that it uses. Not measured.

## Test

`tests/integration/compute/test_postgis_sessions.py`. The tests of the committed definition, the schema, the seed and the topology error failed without the patch.

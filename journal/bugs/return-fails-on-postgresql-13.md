# `cutover --back` failed with a source of PostgreSQL 13

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

Each attempt failed with `column "prosqlbody" does not exist`.

## Cause

The query that orders the refreshes was written for the tenant's version.

## Fix

It reads that column through `to_jsonb`.

## Cost

None.

## Test

None: the test machines have no such version. The tester's script failed with 0.2.0, and passes.

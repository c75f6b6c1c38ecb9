# A mistyped database name delayed a proxy's resumes

## Found by

An independent tester (a model), with 10,000 tenants.

## Symptom

After one login to a database that is no tenant, logins to suspended tenants waited 12 s.

## Cause

The first search for a tenant by its password derives a SCRAM verifier for every tenant. It ran on the one thread that also checks
passwords before a resume.

## Fix

Searches have their own thread.

## Cost

One thread per proxy. A proxy's first search still takes about 1.2 ms per tenant.

## Test

None in CI, because the delay needs thousands of tenants.

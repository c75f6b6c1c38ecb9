# A repeated restore keeps revoked keys (open)

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

The second bucket's key is replaced while a restoration copies its layers. `backup restore` with the new key fails with the old key's 403, and the tenant cannot
read. What remains is to enable the old key again, or to purge the tenant and restore it anew, which loses its later commits. 0.2.0 does the same.

## Cause

A restore writes no job if all its timelines are present. The stored job, and each page server's `FallbackStore`, keep the first settings.

## Fix

None was tried. A repeated restore could give its settings to each unfinished job whose pin it finds in its bucket.

## Test

`tests/known_issues/repeated-restore-keeps-revoked-keys`, an expected failure.

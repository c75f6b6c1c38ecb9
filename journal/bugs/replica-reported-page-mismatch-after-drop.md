# A replica reported page mismatches for a dropped index

## Found by

An independent tester (a model), testing page verification.

## Symptom

With `baton.verify_pages`, a replica logged `page mismatch` with `remote_lsn=0/0`.

## Cause

Between a commit that drops an index and the removal of its buffers, an eviction logs the hints of a leaf. Page servers ignore that image, but a
replica applies it, and later compares it with zeros.

## Fix

If a page server returns zeros, a replica first checks that the relation exists.

## Cost

One request per such page.

## Test

`test_replica_ignores_hints_that_follow_the_drop_of_their_index` in `tests/integration/storage/test_page_verification.py`. It failed without the fix.

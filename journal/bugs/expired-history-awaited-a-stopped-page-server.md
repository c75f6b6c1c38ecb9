# A read of expired history waited for a stopped page server

## Found by

An independent tester (a model), testing page verification.

## Symptom

With `baton.verify_pages` and one of two page servers down, a checkpoint failed with `58030`.

## Cause

A verification skips a page whose history has expired, but only once every page server had said so. After a change of the routes it raised the
refusal. A prefetch whose position had expired waited in the same way.

## Fix

One such reply ends the wait: the page is skipped, or the prefetch is repeated at the current position. A dropped call is repeated in full.

## Cost

A page goes unverified although the other server may still have its history.

## Test

`test_page_older_than_the_history_is_written_unverified` in `tests/integration/storage/test_page_verification.py`, which now stops a page server. It failed
without the fix. The prefetch has no test.

# Page verification failed statements once the history had expired

## Found by

An independent tester (a model).

## Symptom

With `baton.verify_pages=on`, statements and checkpoints failed with `58030` until the next swap.

## Cause

A hint bit can dirty a page whose LSN is older than the page servers' history, and verification asks for the version at that LSN.

## Fix

Such a page is written without verification. Asking for the latest version instead could report false mismatches for a relation
that is being dropped or truncated.

## Cost

Those pages are not verified.

## Test

`test_page_older_than_the_history_is_written_unverified` in `tests/integration/storage/test_page_verification.py` failed without
the fix.

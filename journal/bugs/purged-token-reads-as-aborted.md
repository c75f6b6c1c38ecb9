# A purged token of a committed transaction read as `aborted`

## Found by

An independent tester (a model).

## Symptom

After `baton.purge_tokens`, `baton.get_outcome` answered `aborted` for a transaction whose row existed. A client then repeats
the write.

## Cause

A missing token counted as never used. A token carries no time, so a horizon cannot tell the two apart.

## Fix

A purge keeps a 60-bit fingerprint of each committed token, packed in sorted rows of `baton.tokens`, so existing databases
need no migration. `get_outcome` raises `55000` for a missing token whose fingerprint is stored. A collision gives that error
and no wrong verdict. Tokens that an earlier release purged have no fingerprint.

## Cost

A purged commit permanently keeps 10 bytes in the table and 10 in its index, plus its share of a row with up to 32
fingerprints. A purge rewrites each row that gains one; not measured.

## Test

`test_purged_commit_never_reads_as_aborted` in `tests/integration/log/test_outcomes.py`, which failed without the fix.

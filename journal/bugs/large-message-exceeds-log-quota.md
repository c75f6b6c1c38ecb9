# A large logical message exceeded the log quota, and then failed

## Found by

An independent tester (a model).

## Symptom

With a quota of 16 MB, a non-transactional message of 200 MB reached the keepers. The statement then got `53100`.

## Cause

The quota was checked before and after the record, without its size.

## Fix

Keepers report their limit, and a message beyond its remainder is rejected before it is written. The WAL of a message is throttled
but never followed by `53100` for itself.

## Cost

A message that is larger than the remaining quota fails even with healthy object storage. The size is not checked until a quorum
of keepers is upgraded.

## Test

`test_message_beyond_the_quota_is_rejected_before_it_is_written` in `tests/integration/log/test_wal_without_xid.py`, which failed
without the fix.

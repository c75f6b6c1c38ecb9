# Short outages added up and ended a long statement

## Found by

An independent tester (a model).

## Symptom

14 quorum outages of 1.7 s ended a running statement with `08007`.

## Cause

The time that counts toward the wait limit was reset only by output.

## Fix

Once a request has had 3 s on one healthy link, each second without an outage resets that time.

## Cost

None.

## Test

`test_separate_quorum_outages_do_not_end_a_running_statement` in `tests/integration/proxy/test_running_requests.py`. With outages
of 1.7 instead of 1.3 s and no initial delay, it failed without the fix.

# The lost-commit test sometimes released no reply

## Found by

CI.

## Symptom

`test_released_replies_agree_with_the_surviving_history` failed its check that the run compares at least one reply.

## Cause

A defect of the test. `VACUUM` observes a lost commit and then updates `pg_class` in place, which stamps that page. Every backend that
reloads a relation reads it, so its replies are held. Only requests that overtook the first `VACUUM` were released: 1 to 7 of 250 to 380,
and as few on 0.2.0. The test also awaited lines of the compute's log, which the frozen agent never wrote, so each step lasted one second.

## Fix

A control read between the commits and the first step must be released. Each scenario also runs without `VACUUM` and DDL, which releases
and compares 30 to 100 replies. The dead wait is gone, and the proxies' `wait_limit` is above the length of the stall.

## Cost

Four more cases, about one minute of one worker.

## Test

`tests/integration/log/test_lost_commits.py`.

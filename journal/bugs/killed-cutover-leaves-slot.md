# A killed cutover left its slot in the source

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers. It was a lead from the code.

## Symptom

After SIGKILL between the drops of the subscription and the slot, a repeated cutover said "follows no source", and the slot
retained the source's WAL.

## Cause

A cutover required the subscription.

## Fix

Without it, a cutover drops the slot if the source's record says that the data is complete. That record is now removed last.

## Cost

None.

## Test

`test_repeated_cutover_drops_the_slot_that_a_killed_one_has_left` in `tests/integration/tenants/test_import_failures.py` failed
without the fix.

## What remains

After the slot is dropped, nothing in the source identifies the tenant, so a repeated cutover fails with "is cut over". The first
one therefore prints "has all data" before it cleans up the source. If it is killed after that drop, the source can keep the
publication and the parameter `baton_import.cutover`, which retain no WAL.

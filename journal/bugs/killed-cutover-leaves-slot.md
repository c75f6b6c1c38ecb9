# A killed cutover left its slot in the source

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers. It was a lead from the code.

## Symptom

After SIGKILL between the drops of the subscription and the slot, a repeated cutover said "follows no source", and the slot
retained the source's WAL.

## Cause

A cutover required the subscription.

## Fix

A cutover that has copied all data stores the slot's name in the source's parameter `baton_import.slot`. Without a subscription, a
cutover repeats the clean-up and succeeds if that parameter names its slot and the source is still closed.

## Failed attempts

The first fix identified the tenant by the slot itself. After a kill that followed the slot's drop, the repeated cutover failed
with "is cut over" and left the publication.

## Cost

The source keeps that parameter. A cutover that is repeated after a complete one now succeeds and changes nothing.

## Test

`test_repeated_cutover_drops_the_slot_that_a_killed_one_has_left` in `tests/integration/tenants/test_import_failures.py` failed
without the fix. Its two later kills failed with the first fix.

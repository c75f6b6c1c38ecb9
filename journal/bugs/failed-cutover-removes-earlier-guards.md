# A failed cutover removed the guards of an earlier one

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

Two tenants followed one source. After the first one's cutover, the second one's failed. The source stayed closed, but committed a superuser's write that the first tenant lacked.

## Cause

Every undone cutover dropped the guards, whoever had added them, and reset `baton_import.slot`, without which they refuse nothing.

## Fix

A cutover keeps that parameter if it finds the database closed, and then keeps the guards too.

## Failed attempt

Keeping only the guards had no effect.

## Cost

One more query after a failure.

## Test

`test_failed_cutover_keeps_the_guards_of_another_tenants_cutover` in `tests/integration/tenants/test_cutover_write_block.py`. It failed without the fix.

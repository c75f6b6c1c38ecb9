# A slot stays active after its reader was disconnected (open)

## Found by

An independent tester (a model), in the [final check](../promise-check.md#the-final-check-of-021).

## Symptom

A slot's only reader got `08007` for lack of a quorum, and reconnected. When the quorum returned, `pg_logical_slot_get_changes` failed with `55006` for up to 0.3 s. It missed no change.

## Cause

Probably the backend of the first request holds the slot in a flush, which cannot be interrupted. That is inferred from the record.

## Fix

None was tried.

## Test

`test_slot_is_free_once_its_reader_was_disconnected_without_a_quorum` in `tests/known_issues/test_open_slot_bugs.py`, an expected failure. It does not force the race, and showed the error in 1 of 6 runs.

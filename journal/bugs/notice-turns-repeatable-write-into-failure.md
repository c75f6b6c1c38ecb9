# A notice turns a repeatable write into `40001` (open)

## Found by

An independent tester (a model), area `clientleads`.

## Symptom

A trigger raises a notice, and the primary crashes before the autocommit `INSERT` ends. The client gets `40001` on a usable
connection instead of the result. That error is true: the write had no effect.

## Cause

The proxy counts a notice as a shown result.

## Fix

None yet. A notice can carry data of the lost attempt, such as a generated id, so a repetition is correct only if it sends the
same notices. The proxy sees a difference too late, because the repeated statement can already have committed. The compute would
have to compare its output with the shown part before it commits, which needs a new link message. That was not attempted.

## Test

`tests/known_issues/notice-turns-repeatable-write-into-failure`, which still fails.

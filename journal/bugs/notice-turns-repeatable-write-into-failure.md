# A notice turns a repeatable write into `40001` (open)

## Found by

An independent tester (a model), area `clientleads`.

## Symptom

A trigger raises a notice, and the primary crashes before the autocommit `INSERT` ends. The client gets `40001` on a usable
connection instead of the result. That error is true: the write had no effect.

## Cause

The proxy counts a notice as a shown result.

## Fix

None, and no general one exists. A notice can carry data of the lost attempt, such as an id from a sequence. A repetition then commits
another id, so its success would be a wrong answer, and `40001` is the only true reply. Holding notices until the result would end the
progress reports of long statements.

A repetition would be correct where it sends the same notices. The proxy sees a difference too late, because the repeated statement can
already have committed. The compute would have to compare its output with the shown part before it commits. That was not attempted: the
guarantees allow a transaction in flight to fail, and [the manual](../../docs/clients.md#swaps-and-crashes) names this case.

## Test

`tests/known_issues/notice-turns-repeatable-write-into-failure`, which still fails.

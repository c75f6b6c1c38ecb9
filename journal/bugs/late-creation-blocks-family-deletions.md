# An abandoned branch blocks every deletion in its family

## Found by

The deletion simulation, in 7 of 4,500 seeds. The fix comes from the unreleased commit d5b524a.

## Symptom

No layer of a tenant or its branches was deleted from the bucket any more, until an operator removed two objects.

## Cause

Deletions wait while a family member is `CREATING`. If an abandoned branch's manifest and member object both arrived after that branch's deletion,
nothing ever completed or removed them.

## Fix

A deleter marks a creation of over 30 minutes as aborted, with a conditional write. That creation fails and may start again.
[The simulation's entry](../deletion-simulation.md) has the rejected options.

## Cost

The manifest has two more fields. A creation by a page server of an earlier release has no start time, so during an upgrade a concurrent
deletion aborts it, and that branch or split fails with an error.

## Test

`ManifestTest.ExpiredCreationIsAbortedAndCanStartAgain`, and the simulation, in which 5% of the deleters consider every creation expired. Neither
compiles against 57b6eab. No test on a running cluster waits the 30 minutes.

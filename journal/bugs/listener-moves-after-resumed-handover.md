# A listener on a stalled proxy misses the notifications of a primary that resumed

## Found by

An independent tester (a model).

## Symptom

A proxy was frozen during a handover. The successor stalled, so the old primary resumed and committed a notification. After a later swap in the
same term, the proxy continued, and its listener stayed connected without that notification.

## Cause

The successor checked only that the session had listened in the preceding term. One term can have several handovers.

## Fix

A listener's state names its epoch: the term and the number of its earlier handovers. The clean stop record names the epoch of the last
handover, after which no notification can commit. The successor restores only listeners of that epoch, and ends the others with `57P01`.

## Cost

A listener also gets `57P01` if the old primary fails between its handover and its clean stop, and at the one swap away from a primary of an earlier
release, whose record has no epoch. `CleanStopState` has one more field.

## Test

`test_only_listeners_of_the_last_handover_move` in `tests/integration/swaps/test_listener_handover.py`, which fails on 57b6eab.

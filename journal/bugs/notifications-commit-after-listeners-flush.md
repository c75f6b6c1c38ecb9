# A connected listener misses notifications in a planned swap

## Found by

Independent testers (models).

## Symptom

A listener stayed connected through a planned swap, and never got the notifications of the old primary's last commits. The senders were
transactions that committed just after the drain's deadline, or a subscription's triggers.

## Cause

The gateway made the listeners read the queue once, while senders could still commit. It knew only pooled sessions, so apply workers
committed until the clean stop.

## Fix

A hook in `PreCommit_Notify`, which every sender passes, blocks notifications from the start of the handover. The gateway waits for the
senders that had already passed it. It then makes each listener read the queue, without relying on the last sender's signal. A listener that
has not finished within 750 ms is reported as interrupted, and gets `57P01`.

The unreleased commit d5b524a terminated the open transactions first instead. That left out senders that are not pooled sessions.

## Cost

A transaction that tries to commit a notification during the handover is rolled back with `40001`, like any other that is open then. A
commit with notifications changes one shared counter twice; that was not measured.

## Test

`tests/integration/swaps/test_listener_handover.py`. The commit 150 ms after the deadline and the apply worker's case fail on 57b6eab.

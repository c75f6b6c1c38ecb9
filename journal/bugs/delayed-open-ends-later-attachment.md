# A delayed `OpenSession` ended its session

## Found by

An independent tester (a model), from the code. It was reproduced later with packet filters.

## Symptom

A proxy gave up a link with an unacknowledged `OpenSession`, and opened the session through a new link. The kernel then
retransmitted the old message, and the client got `57P01`.

## Cause

An attachment terminated every other one of its session, because random session keys have no order.

## Fix

Only a session's first key is random, and each later attachment takes the next number. An attachment that finds a later one fails
instead. The keys of an older proxy stay random, and are treated as before.

## Cost

None.

## Test

`test_delayed_open_message_does_not_end_the_session` in `tests/integration/proxy/test_lost_link_messages.py`, which failed without
the fix.

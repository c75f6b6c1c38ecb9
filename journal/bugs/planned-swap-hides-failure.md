# A planned swap delays the replacement of a primary without page servers

## Found by

The 30-minute check of the promises, run by an independent tester (a model). The fix comes from the unreleased commit d5b524a.

## Symptom

`tenant swap` ran just as the primary lost its page servers, and no read succeeded for 14.9 s.

## Cause

The successor waited for the clean stop, which took 9.5 s, and ignored the primary's later request for an immediate takeover.

## Fix

A more urgent request replaces the options of the running drain within 250 ms.

## Failed attempts

The first version also shortened a starting primary's check of its page servers to 1 s, below the 1.5 s that its successor gets. An independent tester (a model)
showed that page servers which answer everyone in 1.15 s then caused a swap every 4.7 s. That part was removed.

## Cost

Such a swap is then unplanned: it rolls back open transactions and empties unlogged tables.

## Test

`test_loss_of_the_page_servers_ends_the_drain_of_a_planned_swap` in `tests/integration/swaps/test_degraded_machines.py`, which fails on 57b6eab.

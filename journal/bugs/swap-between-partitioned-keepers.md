# A swap waited for the link between two keepers

**Found by** an independent tester (a model).

**Symptom.** With one keeper down, no primary started while the other two had different log ends and could not reach each other.

**Cause.** Only peers copied the inherited tail.

**Fix.** After 400 ms without progress, the elected agent fetches the tail from the donor and appends it to the other keeper. It uses only a reply from a donor that has this term's
history, so the relay equals a delayed append, which the model already covers. The simulation runs the same code.

If the donor has trimmed that WAL, the agent relays the donor's uploaded position instead. The other keeper skips to it, as it would after a poll of that peer. The simulation does not run this relay.

**Tests.** `test_swap_needs_no_link_between_the_two_live_keepers`, `test_swap_skips_wal_that_the_unreachable_peer_has_trimmed`.

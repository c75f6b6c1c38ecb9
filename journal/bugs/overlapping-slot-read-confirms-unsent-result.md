# A second read of a slot confirmed a result that the proxy had not sent

**Found by** an independent tester (a model), from the code.

**Symptom.** A call of `pg_logical_slot_get_changes` finished while its proxy was paused. After a call through another proxy and the first proxy's crash, no call returned the first result.
A planned swap in place of the second call did the same.

**Cause.** A result was [pending](slot-read-loses-changes-in-keeper-outage.md) only until the compute had finished its request, or its transaction had aborted.

**Fix.** The compute marks the reply, and the proxy acknowledges it when it releases it to the client. Until then the session counts as a pending reader, so no call confirms the result. A lost result counts until
the slot has moved back, because a call that is already decoding could confirm it too. A drain waits for the acknowledgement as for a transaction, and a handover without it marks the result as lost.

**Failed attempts.** None. Taking the session's next request as the proof would let an idle session retain WAL without limit.

**Cost.** Two small link messages for each such request, and a flag in `OpenSession`. A proxy of an earlier release sends no acknowledgement, and keeps the old behavior.
A paused proxy with such a result delays a planned swap until its drain timeout.

**What remains.** As in PostgreSQL, nothing proves that the client has read a reply that was sent.

**Test.** `test_overlapping_reader_confirms_no_result_that_a_proxy_has_not_sent` in `tests/integration/compute/test_undelivered_slot_results.py`. Its three cases and `test_planned_swap_confirms_no_result_that_a_proxy_has_not_sent` failed without the fix. No test covers a loss during another call's decoding.

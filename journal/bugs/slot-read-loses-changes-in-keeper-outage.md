# A slot lost the changes of a reply that the proxy never released

**Found by** an independent tester (a model).

**Symptom.** During a keeper outage, `pg_logical_slot_get_changes` failed with `08007`, and no later call returned its changes. The loss of the proxy's link did the same.

**Cause.** The compute took the end of a request for the delivery of its reply, and only a new term [returned to the stored position](interrupted-slot-read-loses-changes.md).
A pipelined second call also confirmed the first one's result.

**Fix.** `CloseSession` carries the number of the first request whose reply the proxy has not released. If the session has read a slot in that request or a later one, the slot's next call
starts at the undelivered position. A lost link counts for all its sessions, and a handover for the interrupted ones. A call that had arrived before the previous result was complete confirms nothing.

**Failed attempt.** At first, the replies that followed a client's Terminate message counted as released, so `PQfinish` during a call still lost its changes. An independent
tester (a model) found that. They now count as lost.

**Cost.** After a lost link, a slot repeats its last result also if the client had it. A proxy of an earlier release sends no number, so the outage still loses the changes until it is upgraded.

**What remained.** An overlapping call still confirmed a result that was on its way to the client, until a [later fix](overlapping-slot-read-confirms-unsent-result.md).

**Test.** The two tests `test_same_term_returns_*` in `tests/integration/compute/test_interrupted_slot_reads.py` failed without the fix, and `test_next_call_returns_the_changes_of_a_client_that_terminated_before_the_reply` with the first attempt. No test covers an abandoned handover.

# A slot lost the changes of a reply that the proxy never released

**Found by** an independent tester (a model), in the area `connectors`.

**Symptom.** During a keeper outage, `pg_logical_slot_get_changes` failed with `08007`, and no later call returned its changes. The loss of the proxy's link did the same.

**Cause.** The compute took the end of a request for the delivery of its reply, and only a new term [returned to the stored position](interrupted-slot-read-loses-changes.md).
A pipelined second call also confirmed the first one's result.

**Fix.** `CloseSession` carries the number of the first request whose reply the proxy has not released. If the session has read a slot in that request or a later one, the slot's next call
starts at the undelivered position. A lost link counts for all its sessions, and a handover for the interrupted ones. A call that had arrived before the previous result was complete confirms nothing.

**Failed attempt.** At first, the replies that followed a client's Terminate message counted as released, so `PQfinish` during a call still lost its changes. An independent
tester (a model) of the area `replication and import fixes` found that. They now count as lost.

**Cost.** After a lost link, a slot repeats its last result also if the client had it. A proxy of an earlier release sends no number, so the outage still loses the changes until it is upgraded.

**What remains.** A call from another session, or one that arrives just after the previous result was complete, still confirms a result that is on its way to the client. So does the first call
after each full window of an endless pipeline, which would otherwise retain WAL without limit. Losing that result then takes a further fault; PostgreSQL loses it with any broken connection.

**Test.** The two tests `test_same_term_returns_*` in `tests/integration/compute/test_interrupted_slot_reads.py` failed without the fix, and `test_next_call_returns_the_changes_of_a_client_that_terminated_before_the_reply` with the first attempt. No test covers an abandoned handover.

# One cancel request interrupted two statements, or none

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A cancel request also failed the next statement of a pipeline, if the first one caught it or had an error of over 32 kB. An earlier request's
unrelated error made it miss the running statement.

**Cause.** The proxy passed a cancel to the next request unless it had seen an error, which says nothing about the cancel's delivery. A backend also raised
it again for each message of its request.

**Fix.** The compute applies a cancel to the first cancelable statement in the input that preceded it, and consumes it there. The proxy sends it once per
compute, directly behind that input.

**Failed attempts.** The first version caused two regressions, which an independent tester (a model) found before any release.

- The compute ignored the request number of every cancel. A proxy of 0.2.0 sends a pending cancel behind all buffered input, so it failed a later statement.
  The number now limits the cancel unless `OpenSession` has `has_ordered_cancels`. It also limits that of `pg_cancel_backend` again.
- The proxy treated a sent cancel as consumed at any reply, so a crash lost it and the canceled write committed. It now stays pending behind a reply that
  comes from the WAL or had arrived before the cancel was sent.

**Cost.** A crash could still [lose or double a cancel](cancel-repeated-wrongly-after-crash.md). A compute of 0.2.0 still drops a cancel
behind a pipeline's `BEGIN`.

**Test.** `test_cancel_interrupts_one_statement_of_a_pipeline` and `test_cancel_reaches_the_statement_behind_an_unrelated_error` in
`tests/integration/proxy/test_cancel_requests.py`, which failed without the fix. `CancellationIsRepeatedBehind*` in `src/proxy/session/recovery_test.cc`
failed with the second regression. For the first, `SessionSlotTest` in `src/compute/gateway/scheduler_test.cc` covers only the limit to a request number.
A manual run with a proxy of 0.2.0 checked the rest.

# One cancel request interrupted two statements, or none

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A cancel request also failed the next statement of a pipeline, if the first one caught it or had an error of over 32 kB. An earlier request's
unrelated error made it miss the running statement.

**Cause.** The proxy passed a cancel to the next request unless it had seen an error, which says nothing about the cancel's delivery. A backend also raised
it again for each message of its request.

**Fix.** The compute applies a cancel to the first cancelable statement in the input that preceded it, and consumes it there. The proxy sends it once per
compute, directly behind that input.

**Failed attempts.** None.

**Cost.** A cancel that was sent to a compute is not repeated on its successor once another request has been answered. A compute of 0.2.0 still drops a cancel
behind a pipeline's `BEGIN`.

**Test.** `test_cancel_interrupts_one_statement_of_a_pipeline` and `test_cancel_reaches_the_statement_behind_an_unrelated_error` in
`tests/integration/proxy/test_cancel_requests.py`, which failed without the fix.

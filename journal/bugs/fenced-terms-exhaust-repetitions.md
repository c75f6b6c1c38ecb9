# An autocommit write gets 40001 because several terms ended while it waited

## Found by

The history checker's scenario `races`, in 2 of 28 runs of 57b6eab. An independent tester (a model), who examined the
intermittent tests, traced one such request through terms 6, 7, 9 and 10.

## Symptom

Under repeated partitions and node restarts, an autocommit write failed with `40001` although it could have been repeated.

## Cause

The proxy repeats a request at most twice, so that a request that crashes its compute does not crash every successor. It
counted every loss of a link, including fenced terms, lost agents and broken connections.

## Fix

While it resolves a lost link, the proxy asks the term's agent whether the compute failed by itself (`GetTermEndRequest`). Only
those losses count toward the two repetitions. The proxy does not wait for the answer: a live agent gives it before it elects a
successor. A second limit of 16 bounds a request that ends its link or term in a way that no agent reports.

Rejected: deciding in the proxy from how the link closed. A killed agent and a crashed backend both close it in the same way.

## Cost

One request to an agent per lost link with outstanding requests. An agent of an earlier release does not answer it, so during an
upgrade a request that crashes its compute is limited by the second limit and the wait limit.

## Test

`tests/integration/proxy/test_request_repetition.py`; both cases of `test_write_outlasts_terms_that_it_did_not_crash` fail on
57b6eab. `RecoveryTest.FencedTermsHaveSeparateLimitOfRepetitions` covers the second limit.

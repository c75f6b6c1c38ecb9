# Some complete commits get `08007` after a crash (partly open)

**Found by** an independent tester (a model).

**Symptom.** A crash loses the reply to a commit, and the client gets `08007` instead of its result. That error is true, but needless.

**Cause.** A commit record carries its reply only if a Sync follows at once and the session is then outside a transaction. A read has no record.

**Fix.** A Flush between Execute and Sync no longer prevents the logged reply. The record of `COMMIT AND CHAIN` has the new transaction's mode, and that
transaction is then lost like any open one. If other messages follow the Execute that commits, the record has the reply up to there, and the proxy sends the remaining
messages to the successor as a new request. Predicting the replies to Close messages instead would have covered only that one message type.

**Still open.** The lost reply of a read before a committed write cannot be reproduced, because a repetition would see that write. Nor is a request resumed behind its commit if it
has shown a later result, has run a `COPY FROM` or had an outside effect before it, or if a later request has committed.

**Cost.** Each commit of a pipeline with a single Sync logs the replies before it, up to 4 kB. Not measured.

**Test.** `tests/integration/proxy/test_logged_pipeline_replies.py`, whose cases failed without the fixes. The open case is in `tests/known_issues/test_open_reply_bugs.py`.

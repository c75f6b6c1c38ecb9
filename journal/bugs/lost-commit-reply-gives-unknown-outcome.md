# Some complete commits get `08007` after a crash (partly open)

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A crash loses the reply to a commit, and the client gets `08007` instead of its result. That error is true, but needless.

**Cause.** A commit record carries its reply only if a Sync follows at once and the session is then outside a transaction. A read has no record.

**Fix.** A Flush between Execute and Sync no longer prevents the logged reply.

**Still open.** `COMMIT AND CHAIN`, and a Close before the Sync, were not attempted: the first needs a transaction status in the record, which proxies of earlier
releases would misread. The lost reply of a read before a committed write cannot be reproduced, because a repetition would see that write.

**Cost.** None.

**Test.** `test_commit_with_a_flush_before_its_sync_gets_its_result` in `tests/integration/proxy/test_logged_pipeline_replies.py`, which failed without the fix.
The open cases are in `tests/known_issues/test_open_reply_bugs.py`.

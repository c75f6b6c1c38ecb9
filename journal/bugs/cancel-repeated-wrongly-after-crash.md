# After a crash, a cancel request missed a pipelined statement or interrupted two

**Found by** a review of [the previous fix](one-cancel-interrupted-two-statements.md), and then reproduced with stopped processes.

**Symptom.** If the reply of a finished request arrived after the cancel request and the primary then crashed, the canceled `INSERT` behind it committed on the
successor. If a statement caught the cancel and committed, and the crash lost its reply, the next statement got `57014` too.

**Cause.** The proxy guessed whether a request had consumed the cancel: yes for a later reply on the link, no for a reply from the WAL.

**Fix.** The compute says so, in the reply and in the commit record. It announces that when the session opens, so the proxy keeps its guess for a compute of 0.2.0.

**Limits.** The report does not name the cancel. If a second cancel request crosses the report of the first, it is not repeated after a crash.

**Cost.** One more link message per opened session. The new keys have no value, so a proxy of 0.2.0 erases an entry that does not exist.

**Test.** `test_cancel_is_repeated_after_a_crash_*` and `test_caught_cancel_is_not_repeated_*` in `tests/integration/proxy/test_cancel_requests.py`. Both failed without the fix.

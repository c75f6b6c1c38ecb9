# After an abandoned swap, one backend made other sessions' outcomes unknown

**Found by** an independent tester (a model). Its script was lost, so the case was derived from the code.

**Symptom.** A planned swap interrupted several transactions, and was abandoned because one backend did not end. The primary resumed, but every
interrupted session on that backend's link got `08007` and a disconnect, although its own transaction was rolled back.

**Cause.** While a term continues, a proxy resolves requests only after the compute has retired their link, which waited for all of the link's backends.

**Fix.** After a handover, the compute answers within 250 ms and lists the sessions that remain. The proxy resolves the others, and asks again for those.

**Cost.** Two optional link fields. With a proxy or compute of an earlier release, the retirement waits as before.

**Test.** `tests/integration/swaps/test_abandoned_swap_outcomes.py`, which failed without the fix.

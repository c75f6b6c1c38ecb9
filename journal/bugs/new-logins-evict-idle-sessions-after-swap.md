# New logins took the slots of idle sessions after a swap

**Found by** an independent tester (a model).

**Symptom.** With 590 of 600 sessions idle and 60 clients connecting during a crash, up to 31 idle sessions were disconnected with
`53300`.

**Cause.** Proxies reopen idle sessions in batches, and the new primary admitted whatever arrived first.

**Fix.** The gateway has twice `baton.max_sessions` slots. Only sessions that move from another compute may use the second half.
Delaying new logins instead would slow every swap, and would not cover a proxy that returns late.

**Cost.** After a swap a compute can have more than `baton.max_sessions` sessions, and refuses new ones until enough have ended.
The further slots take only address space until they are used.

**No fix for the excess exists.** A new primary cannot tell a frozen or cut-off proxy with idle sessions from a destroyed one. With a
destroyed one it must accept `baton.max_sessions` new sessions, or the tenant would not recover. It therefore does so in both cases. When the proxy
returns, either the limit is exceeded or a session ends that was promised to continue. Recording the count durably does not help, because the
destroyed proxy's sessions would be counted too. Enforcing the limit was the original behavior, and the worse bug.

**Test.** `test_new_sessions_do_not_evict_those_that_move_later` in `tests/integration/sessions/test_session_identity.py`. It failed
without the fix.
`test_session_limit_holds_after_a_swap` in `tests/known_issues/test_open_session_bugs.py`
shows what remains open.

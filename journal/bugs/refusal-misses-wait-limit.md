# `57P03` came before the wait limit, or long after it

**Found by** a model's code review of the 30-minute check, and an independent tester (a model).

**Symptom.** A login was refused after 9.9 s of a limit of 10 s. A replica session that moved to an unresponsive replica was
refused late, and so was a request that had waited briefly before an outage began.

**Cause.** The login loop refused as soon as too little time was left for another attempt. Other waits added up ticks, and
exempted all time on a link that looked healthy, including the opening of a moved session.

**Fix.** The login sleeps until its deadline. A request is refused only once its own clock has passed the limit. The opening
of a session counts, and so does less than 2 s on a healthy link.

**Cost.** None.

**Test.** `test_no_refusal_comes_before_the_wait_limit` and `test_wait_limit_includes_a_short_time_before_the_outage` in
`tests/integration/proxy/test_proxy_errors.py`, and `test_wait_limit_includes_the_opening_of_a_moved_session` in
`test_proxy_replicas.py`. All three failed without the fix.

# A repeated Parse message repeated its outside effect

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** After `BEGIN`, the analysis of a statement ran a domain's check, which called `dblink_exec`. Both requests were answered. After a crash, the remote row existed twice, without an error.

**Cause.** The proxy repeats a transaction that has shown no result, and reads the log's records only of unanswered requests.

**Fix.** After such an effect in a Parse or Describe message, the backend reports the session as immovable until the transaction ends. Every proxy version honors that.

**Failed attempt.** Another independent tester (a model) showed that the first version also disconnected every transaction that sent a Parse message after using a foreign table.
`test_parse_message_after_the_use_of_a_foreign_table_keeps_the_session_portable` failed on it.

**Open.** That tester repeated the effect through the Bind message of a `SET`, and through a parallel worker. A Bind also opens foreign tables, so it cannot be treated alike, and a worker does not
tell its leader. Both have scripts in `tests/known_issues`. A message that forbids the repetition would cover all cases.

**Cost.** That session is disconnected with `57P01` if it loses its compute in the transaction. `40001` would need a new message.

**Test.** `test_outside_effect_of_an_answered_parse_message_is_not_repeated` in `tests/integration/proxy/test_request_outcomes.py`. Without the fix, the primary's session stayed connected, and the replica's got `08007`.

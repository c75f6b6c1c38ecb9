# A confirmed setting reverted on a candidate that had been down

**Found by** an independent tester (a model).

**Symptom.** `tenant set` succeeded while an idle candidate was down. That agent returned during an outage of etcd, took over, and
ran the primary with the previous setting.

**Cause.** The [fix of a needless failure](set-fails-while-idle-candidate-is-down.md) skipped that agent. Settings are stored only
in the catalog, of which it had an outdated copy.

**Fix.** That fix is undone for settings and options, so the command again waits for every candidate. It stays for a rotation of
passwords, which the log versions.

**Cost.** While a candidate is down, the command applies the change, but fails after 50 s with "not yet in effect".

**Test.** `test_only_a_rotation_needs_no_reply_of_an_idle_candidate` in `tests/integration/tenants/test_command_completion.py`. It
failed without the fix.

# `tenant set` failed while an idle candidate was down

**Found by** an independent tester (a model), in the area `operator`.

**Symptom.** The command failed after 50 s with "not yet in effect", although the only compute had the change.

**Cause.** `wait_until_applied` needed a reply of every candidate agent.

**Fix.** Only for a rotation of passwords: it skips an agent that is down and has no replica, if a quorum of keepers reports a
primary on another agent. The bug is open for settings and options.

**Failed attempts.** Skipping that agent for every change [let settings revert](setting-reverts-on-returned-candidate.md). To
prevent that, the keepers would have to store the settings with the writer; this was not built. It would add a wait for
the newer record to every start, and cover no suspended tenant. Fetching the record from the keepers' catalog caches only while etcd is
known to be down would miss an agent whose connection to etcd is silently cut. A candidate that runs
[receives the record from the controller](setting-reverts-on-candidate-without-etcd.md).

**Cost.** A read of the keepers' states while a candidate is down.

**Test.** `test_only_a_rotation_needs_no_reply_of_an_idle_candidate` in `tests/integration/tenants/test_command_completion.py`, and
the expected failure `test_setting_needs_no_reply_of_an_idle_candidate` in `tests/known_issues/test_open_tenant_bugs.py`.

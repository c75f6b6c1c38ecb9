# `tenant set` failed while an idle candidate was down

**Found by** an independent tester (a model), in the area `operator`.

**Symptom.** The command failed after 50 s with "not yet in effect", although the only compute had the change.

**Cause.** `wait_until_applied` needed a reply of every candidate agent.

**Fix.** It skips an agent that is down, has no replica and, according to a quorum of keepers, runs no primary. A rotation of a
suspended tenant's passwords still needs every candidate, because one with an outdated catalog could resume it with the old ones.

**Cost.** A read of the keepers' states while a candidate is down.

**Test.** `test_change_needs_no_reply_of_an_idle_candidate` in `tests/integration/tenants/test_command_completion.py`. It failed
without the fix.

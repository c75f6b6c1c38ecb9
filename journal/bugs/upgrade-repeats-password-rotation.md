# An upgrade repeated a password rotation

**Found by** an independent tester (a model), in upgrades from a release.

**Symptom.** An upgraded agent ran the tenant, and then an agent of a release applied a rotation. The user set a password with
`ALTER ROLE`. The next upgraded agent replaced it with that of the rotation.

**Cause.** A release records the rotation only in the comment of `baton_agent`. Upgraded agents ignored that comment once the
[marker](loaded-dump-replaces-provisioning-marker.md) on `pg_global` existed.

**Fix.** The agent reads both. The role's comment counts if it has a later version of the marker's timeline, or if only it names the
current timeline or one whose passwords the tenant keeps. No loaded dump can have any of these.

**Failed attempts.** The first fix omitted the last case. An independent tester (a model) showed that the restore of a branch
that a release had provisioned then removed the other roles' passwords. `test_restore_keeps_the_passwords_of_a_branch_that_a_release_provisioned` covers it.

**Cost.** One more query in each provisioning. Not measured.

**Test.** `test_rotation_by_an_agent_of_a_release_is_not_repeated` in `tests/integration/operations/test_upgrade.py`. It failed for
both releases without the fix.

This fix and its test were removed in 0.2.0, which [cannot run beside 0.1.0](../../docs/upgrades.md#from-010).

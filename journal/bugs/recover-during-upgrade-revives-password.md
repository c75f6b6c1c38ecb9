# A recovery during an upgrade revived a replaced password

**Found by** an independent tester (a model).

**Symptom.** With an upgraded controller and agents of an earlier release, `tenant recover` reset a password that SQL had set.

**Cause.** Those agents apply the catalog's passwords on every new timeline.

**Fix.** The command is refused while such an agent is registered, and names it.

**Cost.** During an upgrade, the agents must be upgraded or unregistered before a recovery.

**Test.** `test_recovery_needs_upgraded_agents_and_keeps_a_password_that_sql_has_set` in `tests/integration/operations/test_upgrade.py`.
It failed without the fix.

This fix and its test were removed in 0.2.0, which [cannot run beside 0.1.0](../../docs/upgrades.md#from-010).

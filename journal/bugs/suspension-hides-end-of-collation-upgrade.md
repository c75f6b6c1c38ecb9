# A suspension hid the end of a collation upgrade

**Found by** an independent tester (a model) of machine requirements.

**Symptom.** If a tenant was suspended when `baton.upgrade_agent` was reset, its subscriptions stayed stopped and its branches did not start, until a client connected.

**Cause.** Only a primary's start records the end of the upgrade and runs the subscriptions, and the reset starts no suspended tenant.

**Fix.** A tenant is not suspended while the parameter is set or its data records an unfinished upgrade.

**Cost.** Its compute runs throughout the upgrade. A tenant that 0.2.0 suspended in that state needs one connection.

**Test.** `test_tenant_is_not_suspended_before_the_end_of_its_collation_upgrade_is_recorded` in `tests/integration/swaps/test_machine_requirements.py`. It failed without the fix.

# A drain during an object storage outage emptied unlogged tables

**Found by** an independent tester (a model) of the core.

**Symptom.** Four tenants' unlogged tables fitted on the keepers separately, but not together. `node drain` emptied all of them, without a warning.

**Cause.** A drain stops the primaries concurrently, and [each check](full-keepers-make-swap-empty-unlogged-tables.md) saw the whole free space.

**Fix.** The agent checks the sum of its running stops. A stop counts from before its check until its copy is flushed.

**Cost.** The sum includes tenants on other keepers, so an outage can postpone a stop that would fit. Stops on other agents do not count.

**Test.** `test_concurrent_swaps_in_an_outage_copy_only_the_unlogged_tables_that_fit_together` in `tests/integration/log/test_full_keepers.py` failed without the fix.

# A confirmed setting reverted after a crash

**Found by** an independent tester (a model) of the log, from a limit in `set-fails-while-idle-candidate-is-down.md`.

**Symptom.** `tenant set` succeeded while a candidate agent was down. The keepers and etcd then crashed, and that agent started a
primary with the previous value.

**Cause.** A keeper confirmed the record before its background thread had saved `catalog.cache`. Agents did the same. A lagging watch
or another node's copy of the catalog could also replace the confirmed record by an older one.

**Fix.** Keepers and agents confirm a record once their file has it. Only a full read of etcd lowers the `options_version` of an adopted
record.

**Cost.** `tenant set` waits for one save of the catalog on each of the tenant's agents, and on its keepers if a candidate is down. It
fails if such a node cannot write that file. Not measured.

**Test.** `test_change_survives_a_crash_of_the_nodes_that_confirmed_it` in `tests/integration/tenants/test_confirmed_changes.py` failed
without the fix, for keepers and for agents.

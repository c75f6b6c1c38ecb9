# `cutover --back` omitted large objects

**Found by** an independent tester (a model).

**Symptom.** It printed "the source has all data" without the large objects that the tenant had got since its cutover.

**Cause.** Only the forward direction checked for data that no subscription copies.

**Fix.** It refuses them, and names the extension tables that it does not copy.

**Test.** `test_reverse_replication_lets_the_clients_go_back` in `tests/integration/tenants/test_managed_import.py`.

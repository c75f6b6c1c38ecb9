# `catalog restore` kept the node records of an older etcd

**Found by** an independent tester (a model).

**Symptom.** It failed for a keeper that had been retired since, or registered it again, and gave a page server its former
address.

**Cause.** etcd's node records took precedence over the newest copy's.

**Fix.** A record of an older etcd is kept only if the newest copy differs and the node answers with its id at that address.

**Cost.** The command waits up to 5 s more for nodes that do not answer.

**Test.** `tests/integration/operations/test_restored_records.py`, `test_older_node_records_are_replaced`. It failed without the fix.

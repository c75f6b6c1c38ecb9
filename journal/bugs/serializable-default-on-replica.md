# `tenant create` failed for a serializable default with a replica

**Found by** an independent tester (a model).

**Symptom.** The command failed after 60 s with "has no running replica", although the replica ran.

**Cause.** The CLI's first query on the replica shared a transaction with the `SET` of its isolation level, so it was still
`SERIALIZABLE`, which a replica refuses.

**Fix.** The settings are a request of their own.

**Cost.** One more round trip for each of the CLI's connections.

**Test.** `test_creation_waits_for_the_replica_of_a_serializable_tenant` in `tests/integration/tenants/test_command_completion.py`.
It failed without the fix.

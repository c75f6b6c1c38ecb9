# A start on a hung disk kept its term for two minutes

**Found by** an independent tester (a model) of swaps.

**Symptom.** After a crash on an agent whose disk hung, the tenant had no primary for two minutes beside an idle candidate.

**Cause.** The blocked start counted as slow, which allows 30 times `start_timeout`, and a failed disk ended only running primaries.

**Fix.** A start makes no progress while the agent's test write has been outstanding for a second. That write has its own thread. A start is also abandoned when the disk counts as failed.

**Cost.** One thread per agent.

**Test.** `test_start_on_a_hung_disk_is_abandoned` in `tests/integration/swaps/test_local_start_failures.py`. It failed without the fix.

# A cutover of many sequences exhausted the memory of the source

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** While the source was closed, one of its backends took 0.87 GB for 5,000 sequences, 2.8 GB for 10,000 and over 33 GB for 60,000. With 20,000 and
the default lock table, the cutover failed after `--check` had passed.

**Cause.** One statement read all sequences, with a subquery and a lock for each. One transaction of the tenant then set them all.

**Fix.** `copy_sequences` reads and sets 100 sequences per transaction, in both directions. `setval` is not transactional, so the single transaction had no
atomicity to lose.

**Failed attempts.** None.

**Cost.** One commit per 100 sequences.

**Test.** `tests/integration/tenants/test_cutover_sequences.py`. It failed without the fix.

# The vacuum before a suspension missed databases

**Found by** an independent tester (a model).

**Symptom.** It reached 18 of 40 databases.

**Cause.** The agent waited 2.5 s, but PostgreSQL's launcher starts at most one worker in 110 ms.

**Fix.** The wait grows by 200 ms per database.

**Test.** `test_autovacuum_visits_every_database_before_a_suspension`.

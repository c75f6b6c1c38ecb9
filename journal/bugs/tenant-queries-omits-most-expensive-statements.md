# `tenant queries` omitted the most expensive statements

**Found by** an independent tester (a model), in the area of management.

**Symptom.** After 110 short statements, two that ran for 25 s at the same time were missing or had 0.5 s.

**Cause.** A full period replaced its cheapest entry, which was always the newest. Two new statements replaced each other at every sample.

**Fix.** A period keeps the 100 statements with the most time, and the 100 most recently sampled of the others.

**Failed attempt.** With the inherited priorities of the Space-Saving algorithm, new statements still replaced each other for their first seconds.

**Cost.** Twice the memory for a tenant with many different statements.

**Test.** `ConcurrentNewStatementsAccumulateTimeInFullPeriod` in `src/agent/usage/statement_profile_test.cc`.

# Rows that were computed ahead changed results and errors

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** With a cold index, a multi-row `INSERT` whose values were subqueries committed running balances of 10, 20, 30, 40, 40, 40. An `INSERT` that should
have failed with a unique violation raised a later row's division by zero instead, which bypassed its handler.

**Cause.** After four misses, an `INSERT` or a nested loop computes its input in batches. The rules accepted every parameter, although one can run a subplan,
and every immutable function, although most can fail.

**Fix.** The statement must have no subplan and must not be serializable. The input may call only built-in leakproof functions, `now` and `gen_random_uuid`, and
may read no system column that changes. `nextval` is no longer accepted: after a caught error, `currval` showed the rows that had been computed ahead.

**Failed attempts.** None.

**Cost.** A cold `INSERT` or nested loop whose input has arithmetic, a narrowing cast or a sequence pays one round trip per page again. Before the batching, the
benchmark's statements made 1,018 and 1,716 demand reads instead of 20 and 13. Such an `INSERT` takes [14 times as long](../cost-of-fixes.md#what-the-first-fixes-after-020-cost-together). The benchmark's `INSERT` now reads stored keys instead
of adding a constant to them.

**Test.** `test_lookahead_keeps_the_order_of_evaluation_where_it_is_visible` in `tests/integration/storage/test_prefetching.py`. Its four new cases failed
without the fix.

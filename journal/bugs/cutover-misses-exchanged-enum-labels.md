# A cutover missed exchanged enum labels

**Found by** an independent tester (a model).

**Symptom.** During an online import, three `RENAME VALUE` statements exchanged two labels in the source. The cutover succeeded, and the
tenant's earlier rows had the other label.

**Cause.** The cutover compared only the sets of labels.

**Fix.** It also compares their order. If the tenant repeats the exchange, rows that were replicated in between get the other label; a
[later fix](cutover-misses-values-changed-without-rewrite.md) compares those rows.

**Cost.** A cutover also fails if only the tenant has a further label.

**Test.** `test_cutover_refuses_exchanged_enum_labels` in `tests/integration/tenants/test_import_results.py`. It failed without the fix.

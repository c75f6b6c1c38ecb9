# A cutover missed values that had changed without a table rewrite

**Found by** an independent tester (a model).

**Symptom.** During an online import, the source and later the tenant renamed enum labels, changed `timestamp` to `timestamptz` or replaced the function of a
generated column. The cutover printed "has all data" although the rows differed. A replaced attribute of a composite type and a reverted exchange of column names did the same.

**Cause.** It [compared a table's rows](cutover-misses-rewritten-tables.md) only if its file, name or column names differed from those at the import, and omitted generated columns.

**Fix.** A table's version now has the `xmin` of each catalog row that defines its values: the table, its schema, and recursively its columns, types and enum labels. Any
statement that changes one of them causes a comparison. Dependencies of function bodies and of `reg*` and `aclitem` values are not recorded, so those tables are always
compared. The digest includes each generated column that calls a function outside of PostgreSQL.

**Failed attempts.** None. Adding `atttypid` and the labels to the version would have missed reverted changes.

**Cost.** More tables are scanned while writes are stopped, also after a harmless `GRANT` on the table or its schema. The scans were not measured. With 5,000 tables, the
catalog query took 0.4 s on PostgreSQL 17 and up to 1.8 s on 15, in two runs each on a loaded machine.

**Test.** `test_cutover_compares_tables_whose_values_changed_without_a_rewrite` in `tests/integration/tenants/test_import_unreplicated_state.py`. It failed without the fix.

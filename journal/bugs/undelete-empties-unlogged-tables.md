# An undeletion or an undone restore emptied the unlogged tables

**Found by** an independent tester (a model).

**Symptom.** `tenant undelete` and `tenant restore --undo` returned empty unlogged tables if the tenant had been running.

**Cause.** A deletion or a restore killed the primary. Only a clean stop writes unlogged relations to the WAL.

**Fix.** Before it changes the catalog, the controller stops a primary that has unlogged relations cleanly. If the command then fails, the
primary resumes. A primary that cannot stop counts as crashed, because neither command may depend on a working compute.

**Cost.** One more request to the agent. With unlogged tables, the command waits up to 1 s for open transactions, and for the tables' copy
into the WAL. Not measured.

**Test.** `test_end_of_a_running_tenants_history_has_its_unlogged_rows` in `tests/integration/tenants/test_restore.py`. It failed without
the fix.

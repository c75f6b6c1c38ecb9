# The creator of pg_cron could become a superuser or stop its jobs

**Found by** an independent tester (a model) of the fixes for imports and extensions. No release has this bug.

**Symptom.** After `import --map-role postgres=app`, `app` inserted a job of `postgres` into `cron.job`, which made it a superuser. Any creator of pg_cron could call `setval('cron.runid_seq', 1)`, and the superuser's jobs stopped.

**Cause.** [An attempt to let that role restore a dump](dump-of-bundled-extensions-fails.md) granted `INSERT` on pg_cron's tables and `UPDATE` on their sequences. Only row-level security restricted the first,
and such an import gives `app` `BYPASSRLS`. The launcher numbers the runs of all roles with one sequence.

**Fix.** Those grants and the special handling of `COPY` and `COMMENT` for pg_cron are reverted.

**Cost.** A dump of pg_cron needs the admin URL again.

**Test.** `test_role_cannot_insert_a_job_of_the_superuser` and `test_role_cannot_reset_the_sequences_of_pg_cron` in `tests/integration/compute/test_extension_dumps.py` failed without the fix.

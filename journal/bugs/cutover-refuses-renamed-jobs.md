# A cutover refused the jobs that the import had adapted

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

After `VACUUM FULL` in the source, each cutover reported other rows in `cron.job`.

## Cause

A rewritten table is compared, and the import changes each job's database and role.

## Fix

The checksum omits those two columns.

## Cost

None.

## Test

`test_cutover_accepts_a_rewritten_table_of_jobs_with_a_mapped_role` in `tests/integration/tenants/test_import_extensions.py` failed with
0.2.0.

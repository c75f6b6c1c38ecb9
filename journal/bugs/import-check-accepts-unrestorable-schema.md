# `import --check` accepted a schema that the tenant refuses

## Found by

Independent testers (models) of imports.

## Symptom

After `--check` had passed, the import failed on a grant on a function that an extension has since changed, and on a materialized view whose
function names a table without its schema or reads an unpopulated view.

## Cause

The check read only the source's catalogs, which record neither.

## Fix

It restores the schema into its trial tenant and refreshes the views there. The tables are empty, so only a missing object and an
unpopulated input count as errors. A call that only rows would reach is not tried. An import without `--check`, which
at first still failed after its copy, runs the trial too if the source has an older extension or such a view.

That trial caused a regression, which an independent tester (a model) found: it refused a view whose function takes a table's name from a row, which
0.2.0 imports. Without `--check`, a failed refresh is therefore a note before the copy, and a view that rows do not repair still fails after it.
`test_trial_accepts_a_table_name_from_a_row` failed without that change.

## Cost

`--check` takes as long as a dump and restore of the schema. Such an import takes that much longer, and creates its tenant twice.

## Test

`test_check_finds_what_only_a_restore_shows` in `tests/integration/tenants/test_import_obstacles.py` failed with 0.2.0.

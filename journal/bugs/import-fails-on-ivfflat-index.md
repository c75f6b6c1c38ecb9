# An import failed on an IVFFlat index

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

After its whole copy, the import failed with "memory required is ...".

## Cause

Such a build fails if it needs more than `maintenance_work_mem`.

## Fix

The import computes the need from the lists and dimensions, and raises the parameter for the restore of the indexes.

The first version omitted the refresh of a materialized view with such an index, as a second tester (a model) found.

## Cost

One job then builds all indexes, to bound the memory.

## Test

`test_ivfflat_index_gets_the_memory_that_it_needs` in `tests/integration/tenants/test_import_extensions.py` failed with 0.2.0.

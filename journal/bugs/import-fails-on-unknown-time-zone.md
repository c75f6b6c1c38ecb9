# An import failed on a time zone that only the source's machine knows

## Found by

An independent tester (a model).

## Symptom

The import of a source with `timezone=localtime` and a materialized view failed after it had copied all rows.

## Cause

The refresh passed the source's time zone to the tenant, whose bundled database lacks that name.

## Fix

The import then chooses a name that has the same offsets in the source, sampled every five days from 1900 to 2040. Without one it
fails before the copy, and says how to name one.

## Cost

None for other sources.

## Test

`test_materialized_view_of_a_source_with_the_time_zone_of_its_machine` in `tests/integration/tenants/test_import_results.py`
failed without the fix.

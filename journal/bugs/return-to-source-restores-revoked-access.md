# `cutover --back` restored revoked access

## Found by

An independent tester (a model) of imports.

## Symptom

`--back` printed "has all data" although the source lacked a `REVOKE`, a policy and a constraint of the tenant, and had the rows of a
dropped partition.

## Cause

Only the forward cutover compared the catalogs. The map of roles that this needs was dropped with the import's subscription.

## Fix

`--reverse` copies the map into the comment of its publication, and `--back` runs the same comparison before and during its write block.
For a publication of 0.2.0, `--back` takes `--map-role`.

A second tester (a model) found that the first version refused every object that `app` had created, in a source without that role. `--back` now
accepts any owner for those (`test_return_accepts_an_object_of_the_default_role`).

## Cost

The pause includes a comparison of the catalogs; not measured.

## Test

`test_return_refuses_the_changes_that_the_source_lacks` in `tests/integration/tenants/test_return_to_source.py` failed with 0.2.0.

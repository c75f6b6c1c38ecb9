# An import omitted corrections of the projections that PostGIS ships

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

After a cutover, `ST_Transform` gave other coordinates than in the source.

## Cause

PostGIS excludes its own rows of `spatial_ref_sys` from dumps, and the checksums omit the tables of extensions.

## Fix

The import and the cutover replace those rows by the source's if their digests differ. No catalog tells a correction from a difference
between versions.

## Cost

The tenant has the definitions of the source's version of PostGIS. The pause includes a scan of that table; not measured.

## Test

`test_corrected_projections_of_postgis_arrive` in `tests/integration/tenants/test_import_extensions.py` failed with 0.2.0.

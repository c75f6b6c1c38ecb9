# A cutover failed on names that the two servers write differently

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers.

## Symptom

Every cutover failed if a PostgreSQL 15 source had a name that is a keyword in 17, such as `json`, or if a LATIN1 source, imported
with `--ignore-locale`, had a non-ASCII enum label. The wider comparison of schemas had made both more likely.

## Cause

Each server quotes by its own keywords, and each connection used its server's encoding.

## Fix

Descriptions are compared without quotes, and the command's connections use UTF-8.

## Cost

None.

## Test

`test_cutover_compares_names_across_versions_and_encodings` in `tests/integration/tenants/test_import_results.py` failed on the
keyword with version 15, and on the encoding with 17, without the fix.

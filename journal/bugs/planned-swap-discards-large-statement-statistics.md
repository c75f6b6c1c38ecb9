# A planned swap discarded a large `pg_stat_statements`

## Found by

An independent tester (a model).

## Symptom

With texts of over 16 MB after compression, no entry survived a planned swap.

## Cause

Page servers keep the stop's record in memory, so its size is limited, and the whole file was dropped.

## Fix

The texts are then truncated to 2,048 bytes, or else to 128 (patch 59). All entries and counters survive.

## Cost

The ends of long texts are lost in that case, and the file is written up to three times while clients wait. Not measured.

## Test

`test_statement_statistics_with_large_texts_survive` in `tests/integration/swaps/test_clean_stop.py` failed without the fix.

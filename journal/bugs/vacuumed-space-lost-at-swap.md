# Space that VACUUM had freed was not reused after a swap

**Found by** an independent tester (a model).

**Symptom.** A table grew from 48 to 89 MB although it was nearly empty, also after further vacuums.

**Cause.** Free space map pages are logged when they are written, which took until the next checkpoint. The visibility map is logged at once, so later vacuums
skipped those pages.

**Fix.** `VACUUM` writes the free space map pages that it has changed (patch 33). A swap in the middle of a vacuum can still lose what that vacuum had freed since its last update of the map.

**Cost.** One page image per changed map page and pass; not measured.

**Test.** `test_space_that_vacuum_has_freed_is_reused_after_a_crash` in `tests/integration/storage/test_state_without_checkpoint.py`. It failed without the fix.

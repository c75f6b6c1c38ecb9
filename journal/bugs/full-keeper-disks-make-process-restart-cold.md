# On a full file system, a keeper's restart made a new log cold

**Found by** an independent tester (a model) of the log.

**Symptom.** A tenant was created while another file filled the keepers' file systems. After a restart of their processes, it awaited
a page server that was down.

**Cause.** Each change of `warm_logs` wrote a new file.

**Fix.** Two files with preallocated blocks are exchanged instead.

**Cost.** 512 kB on each keeper, or four times the file's size.

**Test.** `test_log_that_is_created_on_full_file_systems_stays_warm_in_a_restart` in `tests/integration/log/test_full_keepers.py` failed
without the fix.

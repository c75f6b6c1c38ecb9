# A full agent disk crashed a backend

**Found by** an independent tester (a model).

**Symptom.** After one session had ended for lack of disk space, another backend died of SIGSEGV, which ended the term.

**Cause.** Statistics grow into files of dynamic shared memory. The allocation of an entry raised an error after the entry had been inserted into the shared
hash table, and the next reader followed its null pointer.

**Fix.** The entry is allocated first (patch 29).

**Cost.** If the insertion itself fails, one entry's memory is lost until the term ends.

**Test.** `test_statistics_that_cannot_grow_crash_no_backend` in `tests/integration/operations/test_full_disks.py`. It failed without the fix.

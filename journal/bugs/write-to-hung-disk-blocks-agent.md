# A change of a tenant blocked an agent whose disk hung

**Found by** an independent tester (a model) of swaps.

**Symptom.** After `tenant set`, the primary stayed on the hung disk, and statements that write a local file never finished.

**Cause.** The agent wrote the compute's configuration on its event loop, which also runs the health checks and the handover.

**Fix.** `FileWriter` replaces these files on another thread, and repeats a failed write. The stop report is written there too.

**Cost.** One thread per agent, and two more thread switches in a start; not measured. The event loop still reads a few small files that are in the page cache.

**Test.** `test_primary_leaves_a_hung_disk_although_its_record_changes` in `tests/integration/swaps/test_local_start_failures.py`. It failed without the fix.

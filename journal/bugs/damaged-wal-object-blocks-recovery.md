# A damaged WAL object made every forced recovery fail

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** After the loss of a tenant's keepers and page servers, `tenant recover` promised all WAL up to the last object, and then failed with `does not match its CRC-32C`.

**Cause.** The end of the WAL in object storage came from the listing alone.

**Fix.** The controller reads the objects after the uploaded layers, and treats a position as a gap if every object that has it is damaged in two reads. A keeper or a page server can still fill that gap.
The plan says `the next WAL object is damaged`.

**Cost.** A recovery and its plan each download the WAL that no layer covers; not measured.

**Test.** `tests/integration/operations/test_damaged_wal_objects.py`, which failed without the fix, and `IntactEndPrecedesADamagedObjectUnlessAnotherOneHasItsWal` in `src/log_client/wal_archive_test.cc`.

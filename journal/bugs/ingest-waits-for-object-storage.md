# Ingest waited for object storage after the keepers had returned

**Found by** independent testers (models).

**Symptom.** When all keepers restarted while object storage hung, the first writes took 17 to 28 s.

**Cause.** A reader that no keeper served read the archive, and did not ask the keepers again until that call had timed out.

**Fix.** The archive is read in the background, and the keepers are asked every 200 ms meanwhile, unless all of them have trimmed that WAL.

**Cost.** None.

**Test.** `LogReaderTest.KeeperThatReturnsEndsTheWaitForTheArchive` in `log_client_test`. It failed without the fix.

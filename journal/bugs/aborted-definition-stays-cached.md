# A failed page read left an aborted definition in a pooled backend

**Found by** independent testers (models).

**Symptom.** After `VACUUM FULL pg_class` or `ATTACH PARTITION` had failed with `58030`, later connections failed for as long as they
got the same backend.

**Cause.** The read failed while PostgreSQL processed the command's invalidation messages and rebuilt relation cache entries. An abort
undoes only the messages of completed commands. A message of another backend is lost in the same way if its processing fails.

**Fix.** An abort, also of a subtransaction, processes the current command's messages too, and resets all caches if the error
interrupted the processing of received messages (patch 27). That covers cancellations and timeouts as well.

**Cost.** An abort discards a few more cache entries; not measured.

**Test.** `test_failed_read_during_invalidation_leaves_no_aborted_definition` in `tests/integration/storage/test_read_errors.py`. It failed
without the fix. The reset after an interrupted received message has no test.

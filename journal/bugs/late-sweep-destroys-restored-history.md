# A delayed deletion of a purged trial destroyed a later restoration

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** A page server that was paused after a purge deleted the history that `backup restore` had stored since.

**Cause.** A restoration uses the purged timeline's id again, and the page server executed the request without reading its state.

**Fix.** A page server adds itself to the tombstone, reads the state, and only then deletes. A restoration stores its record, and then waits
for the servers in the tombstone. The controller's own steps of a purge skip a record that was stored again.

**Rejected.** Reading the state alone still races with a pause after the read.

**Cost.** Two etcd writes per deletion that finds objects. A server that stops during one delays that timeline's restoration until it
returns or is drained. Servers of 0.2.0 do not take part.

**Test.** `test_delayed_deletion_spares_a_timeline_that_was_restored_since` and
`test_restoration_awaits_a_page_server_that_was_paused_during_a_deletion` in `tests/integration/operations/test_unfinished_restorations.py`.
They fail on 0.2.0.

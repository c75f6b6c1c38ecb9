# A deletion that outlived its controller emptied the unlogged tables

**Found by** the author of the [previous fix](late-commit-of-deletion-empties-unlogged-tables.md) (a model), and reproduced with a relay that delays the write to etcd.

**Symptom.** The controller died during `tenant delete` or `tenant restore`, and etcd applied its write over 3 s later. After the undeletion or `--undo`, the unlogged tables were empty.

**Cause.** Nobody renewed the clean stop, so the primary restarted. Its agent killed it when the timeline left the catalog. A write that is over 60 s late has the same effect.

**Fix.** An agent stops such a primary cleanly before it kills it, unless a recovery has replaced the timeline. Before a controller seals a retained log, it requests or awaits that stop,
unless its own attempt has already made one.

**Rejected.** Keeping the primary stopped until etcd has decided would need every candidate to know of the operation, also during an outage of etcd.

**Cost.** One more read of the keepers' states before a retained log is sealed. If a live primary's agent does not answer, the seal after a takeover is about 6 s later, and that stop counts as a crash.
A purge also stops a primary with unlogged tables, without waiting for it.

**Test.** `test_commit_step_after_the_crash_of_its_controller` in `tests/integration/tenants/test_history_end_during_etcd_pause.py`. It failed without the fix.

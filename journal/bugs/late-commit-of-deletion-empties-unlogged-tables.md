# A pause of etcd during a deletion emptied the unlogged tables

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** etcd paused for 5 s during `tenant delete` or `tenant restore`. After the undeletion or `--undo`, the unlogged tables were empty.

**Cause.** The controller stopped the primary once, before its commit step. The agent restarted the primary 3 s later, and the late commit ended that term as a crash.

**Fix.** The controller renews the stop until its attempt ends, also stops a primary that starts meanwhile, and repeats the step if a renewal is late.
If the outcome of its write is unknown, it goes on until another attempt has taken over, for at most 60 s.

**Cost.** A tenant with unlogged tables is unavailable while its deletion or restore waits for etcd, up to about 70 s.
An [even later write](commit-after-expired-stop-empties-unlogged-tables.md) needs a further stop.

**Test.** `tests/integration/tenants/test_history_end_during_etcd_pause.py`. It failed without the fix.

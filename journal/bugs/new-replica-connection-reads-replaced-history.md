# A new replica connection read a replaced history

**Found by** an independent tester (a model) of the core.

**Symptom.** After `tenant restore`, a proxy that had lost etcd opened connections to a replica of the former timeline. They showed the discarded rows
and missed an acknowledged commit, for as long as the keepers retained that log.

**Cause.** The proxy took the end of the sealed log for the tenant's current position. Only the primary's term check noticed the final term.

**Fix.** The proxy refuses a new replica connection if a keeper of its quorum reports the log as sealed.

That left open sessions, as another tester found: `baton.wait_for_lsn` of a commit of the new timeline returned, and the read showed the discarded rows.
The replica's agent now ends it when a keeper reports the sealed log, and starts no other.

**Cost.** Such a proxy serves no replica connection of that tenant until it has the new record.

**Test.** `tests/integration/proxy/test_replaced_replicas.py` failed without either part of the fix.

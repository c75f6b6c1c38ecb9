# After a base run, a replica could not restart during an object storage outage

**Found by** an independent tester (a model).

**Symptom.** An idle tenant's replica crashed during an outage, and no new one started although the page servers' caches had room for the whole tenant.

**Cause.** A replica starts at the last checkpoint. A base run had been built above it, so the page servers had evicted the earlier runs as unused history after 30 s.

**Fix.** For a tenant with replicas, only the runs below that checkpoint's base run count as history.

**Cost.** The earlier runs stay on disk until the next checkpoint, unless the cache is full. A page server that starts with an empty disk does not download them in advance.

**Test.** `src/pageserver/timeline/layer_set_test.cc`, which needs the new function. The reproduction script, which takes a minute, passes with the fix.

# A split stopped the reads of nodes that could not reach etcd

**Found by** an independent tester (a model).

**Symptom.** After `tenant split`, uncached reads failed with `58030`: at once if the page servers were cut off from etcd, and after 30 s if the agents were.

**Cause.** A page server refused a shard count above that of its cached catalog. The controller deleted the previous shards after 30 s, whether or not a compute still read them.

**Fix.** A page server without etcd serves any shard that has a manifest. The previous shards stay until the tenant's agents, and the agent of its primary, have the split in their catalogs.

**Cost.** An agent that is down delays that deletion, and with it the expiry of history, until it returns or is replaced. So does the lack of a keeper quorum. A page server uploads the new shards only once it reaches etcd.

**Test.** `tests/integration/storage/test_split_without_etcd.py`. Both tests failed without the fix.

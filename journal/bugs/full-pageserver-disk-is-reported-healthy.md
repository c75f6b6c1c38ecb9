# A page server with a full disk stayed the owner

**Found by** an independent tester (a model), in the page store.

**Symptom.** Another file filled an owner's disk. `tenant flush` hung, while the node was `up` and the tenant's health was `ok`.

**Cause.** The disk probe ignores a full disk, and a page server only logged its failed seals.

**Fix.** After 10 s of seals that fail for lack of space, the node reports a health error until it has room for that memtable. The controller treats it like a node with a failed disk.

**Cost.** Such a node counts as down although it still serves reads.

**Test.** `test_follower_takes_over_from_an_owner_with_a_full_disk` fails on 0.2.0.

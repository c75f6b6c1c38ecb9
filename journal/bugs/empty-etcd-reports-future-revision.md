# A command beside an empty etcd failed with "required revision is a future revision"

**Found by** one failure of `test_nodes_with_empty_disks_do_not_take_an_empty_etcd_for_the_catalog`.

**Symptom.** The error lacked the advice to run `baton catalog restore`. Nothing was changed.

**Cause.** By reading: a controller adopted a peer's copy of the catalog during a refresh, and then counted etcd's keys at that copy's revision.

**Fix.** A future revision counts like a compacted one, so the refresh reads the whole catalog and finds that etcd has lost it.

**Test.** `KeyCountAtAFutureRevisionIsOutOfRange` in `src/catalog/catalog_cache_test.cc`. The race itself was not reproduced.

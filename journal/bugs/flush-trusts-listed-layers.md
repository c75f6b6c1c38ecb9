# A flush succeeded although the bucket lacked layers that its manifest listed

**Found by** an independent tester (a model).

**Symptom.** The bucket was replaced by a copy that had been taken while the tenant ran. `tenant flush` succeeded, and the rows were lost with the page servers' caches.

**Cause.** Such a copy can have a manifest without its layers. The flush and the repair of a rollback took every listed layer for stored.

**Fix.** Both now list the objects of the current and pending runs, and upload the missing ones from the disk cache. A flush also does that if it sees no rollback, and fails if the owner lacks such a layer.
A page server no longer discards its files to replay from a manifest that lacks one. Layers of history are not checked.

**Cost.** A flush reads each shard's manifest once more, and lists each prefix that has a current layer. Not measured.

**Test.** `test_flush_uploads_the_layers_that_the_copy_lists_but_lacks` and `test_flush_reports_a_listed_layer_that_exists_nowhere` in `tests/integration/storage/test_object_storage_rollback.py`. They failed without the fix.

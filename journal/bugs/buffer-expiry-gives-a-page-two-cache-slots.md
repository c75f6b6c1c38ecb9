# Buffer expiry gave a page two slots in the file cache

**Found by** an independent tester (a model), in the compute's storage.

**Symptom.** With a memory range, a replica returned old rows. On a primary, committed updates reverted, a further update started from the old value,
and the page servers could then not rebuild the page.

**Cause.** `evict_page` pinned a buffer that a backend had just taken as its victim, so both stored the page. A lookup skips a locked slot, so each took
a slot of its own. Invalidation cleared only the first. The second became visible when the first was reused or the cache shrank.

**Fix.** An insertion adds its bucket entry and then fails if the bucket has another entry of the page, locked or not. Invalidation clears every entry of the
page, and discards a write in progress. Independently, the expiry gives up unless its pin is the only one.

The other paths that touch buffers outside PostgreSQL's rules were read: the release of empty buffers, the cache fill, prefetches, the list of hot pages,
the clean stop's sequence scan and warm spares. None stores a page in the file cache without the buffer's pin or its mapping lock.

**Cost.** An insertion and a page write each read one more bucket of 128 bytes; not measured.

**Tests.** `RefusesSecondSlotForPage`, `InvalidationDiscardsWriteInProgress` and `UncoordinatedWritersLeaveNoOutdatedVersion` in `slot_table_test.cc` fail without the fix.
`test_file_cache_with_buffer_expiry.py` cannot force the race, and failed in two of three runs on 0.2.0.

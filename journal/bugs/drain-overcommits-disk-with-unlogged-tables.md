# A drain overcommitted the successor's disk with unlogged tables

**Found by** an independent tester (a model) of swaps.

**Symptom.** `node drain` moved three tenants whose unlogged tables fit on the successor's disk one by one, but not together. Each use of the last table failed with `53100`.

**Cause.** A table is downloaded at its first use, so the successor offered the same free space to every tenant.

**Fix.** The successor subtracts what its primaries have yet to download, and the offers of concurrent swaps. It does not know the required size, so it reserves 1/1024 of the space
and doubles that after each refusal.

**Cost.** Up to 11 more stop requests for large tables, before any session is drained; not measured. Until its primary is ready, a swap can reserve twice its need, so a concurrent one
to a nearly full disk may have to be repeated.

**Test.** `test_space_for_unlogged_tables_is_offered_to_only_one_tenant` in `tests/integration/swaps/test_disk_isolation.py`. It failed without the fix.

**Later.** The successor now [reserves the exact size](concurrent-swap-refused-despite-free-disk.md), which is [checked again](unlogged-table-grown-during-swap-is-unreadable.md) after the drain of sessions.

# One of two concurrent swaps was refused although the disk had room for both

**Found by** an independent tester (a model) of swaps.

**Symptom.** Tenants with 67 and 34 MiB of unlogged tables moved to an agent with 150 MB of usable space. The second swap failed.

**Cause.** The successor did not know the required size, and doubled its reservation after each refusal.

**Fix.** The old agent replies with the required size, and its stop waits until the successor has reserved exactly that or has no more space.

**Cost.** Two new fields, in `StopPrimaryRequest` and `StopProgress`. The doubling remains for an old agent that only refuses.

**Test.** `test_concurrent_swaps_reserve_only_the_size_of_their_unlogged_tables` in `tests/integration/swaps/test_disk_isolation.py`. It failed without the fix.

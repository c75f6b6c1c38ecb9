# Rewrite mappings delayed every start

**Found by** an independent tester (a model).

**Symptom.** After `VACUUM FULL` behind an inactive slot, recovery took 14 to 30 s.

**Cause.** The rewrite left 120,000 mapping files, and each start created every one twice.

**Fix.** The archive packs them into one file. The first process that decodes, rewrites a catalog or drops a slot unpacks it. The first write then came after 0.7 s,
in one run on a busy machine.

**Not fixed.** The archive still carries their bytes, and page servers keep them in memory, so a rewrite is still refused beyond 32 MiB of mappings. A start without any slot, as of a
branch, unpacks them at once.

**Test.** `test_slot_continues_with_ten_thousand_rewrite_mappings`.

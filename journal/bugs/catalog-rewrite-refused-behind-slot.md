# A catalog rewrite was refused behind an inactive slot

**Found by** an independent tester (a model) of logical replication.

**Symptom.** `VACUUM FULL pg_attribute` failed with `54000` once the slots needed 32 MiB of rewrite mappings.

**Cause.** Page servers keep the mappings in memory, and [each start-up archive carries them](rewrite-mappings-delay-recovery.md).

**Fix.** Beyond 32 MiB, a mapping's content goes into a WAL record that page servers ignore, and they keep only its position. That record follows the restart position of every slot that needs the
mapping, so it is retained. The first decoding of a later term reads it.

**Not fixed.** A reference still takes memory, so a rewrite is refused beyond 400,000 mapping files, of which PostgreSQL writes one per rewrite and transaction. One reference per rewrite would remove that limit, but 0.2.0 would
then decode without the mappings after a return to it, and could return wrong rows. That format needs a new feature level. `tests/known_issues/test_open_slot_bugs.py` shows the limit with `--runxfail`; it took 53 s.

**Cost.** That first decoding takes longer. A compute of 0.2.0 should fail with a read error when it needs a referenced mapping, because a reference is shorter than one entry. That was not run.

**Test.** `test_slot_continues_with_more_mappings_than_page_servers_keep` in `tests/integration/compute/test_rewrite_mappings.py` failed without the fix.

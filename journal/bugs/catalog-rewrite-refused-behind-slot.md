# A catalog rewrite is refused behind an inactive slot

**Found by** an independent tester (a model) of logical replication. The bug is open.

**Symptom.** `VACUUM FULL pg_attribute` fails with `54000` once the slots need 32 MiB of rewrite mappings.

**Cause.** Page servers keep the mappings in memory, and [each start-up archive carries them](rewrite-mappings-delay-recovery.md).

**Failed attempt.** Beyond 32 MiB, a mapping's content went into a WAL record that page servers ignore, and they kept only its LSN and size. That record follows the restart position of every slot that needs the
mapping, so it is retained. The first decoding of a later term read it. This worked up to 400,000 mapping files, but was reverted because [0.2.0 cannot read such a reference](referenced-mappings-stop-slot-on-older-agent.md).

**Remaining option.** Write that format at a new feature level. One reference per rewrite instead of one per file would then also remove the limit on files.

**Test.** `tests/known_issues/test_open_slot_bugs.py`.

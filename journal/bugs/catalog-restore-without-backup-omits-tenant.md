# `catalog restore --skip-unreachable` lost a tenant that only the backup had

**Symptom.** The tenant was missing, a second restoration was refused, and the next backup overwrote the only record.

**Cause.** Every restored catalog counted as a descendant of the backup, also if the backup had not been read.

**Fix.** The identity records which sources were skipped. The backup is not replaced until the leader has added its missing records, and
the command can be repeated to add the logs of a keeper that has returned. Neither changes an existing record.

**Test.** `test_restoration_without_the_backup_gets_its_later_tenants_afterwards`.

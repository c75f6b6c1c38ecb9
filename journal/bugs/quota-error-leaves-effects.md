# A statement that failed with 53100 had effects

**Found by** independent testers (models).

**Symptom.** After a rejected `nextval` of a sequence with `CACHE`, two sessions committed the same values. A rejected `DROP DATABASE`
left its database invalid.

**Cause.** The log quota is checked when a transaction gets its id. `nextval` and `setval` changed the session's cache before they
requested the id, and `dropdb` marked the database in place before it.

**Fix.** All three request the id first (patches 04 and 26), `DROP DATABASE ... FORCE` before it ends sessions. From its irreversible
step on, neither `DROP DATABASE` nor `DROP TABLESPACE` is rejected, also if the quota fills just then.

**Cost.** Such a transaction can exceed the quota by its few remaining records.

**Test.** `tests/integration/log/test_quota_errors.py`. Both tests failed without the fix.

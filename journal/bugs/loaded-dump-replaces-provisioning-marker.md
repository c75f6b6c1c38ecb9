# A loaded dump or an ordinary role replaced the provisioning marker

**Found by** independent testers (models).

**Symptom.** After another tenant's `pg_dumpall` had been loaded, a branch or a restore served that tenant's database, and
subscriptions stopped at the next swap. A role with `CREATEROLE` could make a password rotation succeed without an effect.

**Cause.** The marker was the comment of the role `baton_agent`. `pg_dumpall` copies that comment, and an ordinary role can
create a role of that name once the original is gone.

**Fix.** The marker is the comment of the tablespace `pg_global`, which `pg_dumpall` omits and only a superuser can change.
An agent adds it to an older tenant in the first term that it runs. The role's comment is still written for agents of the
previous release, and is used only if the role is a superuser and the marker is absent or [older](upgrade-repeats-password-rotation.md). So a restore to a time before the
upgrade still trusts a dump that had been loaded by then.

**Cost.** One more connection and query in the background of each term. Not measured.

**Test.** `tests/integration/tenants/test_provisioning_marker.py`. Its three tests of the marker failed without the fix.

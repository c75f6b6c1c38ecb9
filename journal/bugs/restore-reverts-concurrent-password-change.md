# A restore reverted a concurrent password change

**Found by** independent testers (models), in restores and undeletions.

**Symptom.** `ALTER ROLE app PASSWORD` was acknowledged while `tenant restore` or `tenant delete` ran. After the restore, or after
`tenant undelete --at`, the replaced password was valid and the new one was not.

**Cause.** The controller read [the current passwords](restore-reverts-altered-password.md), but the primary accepted changes until it was
fenced. A deletion also waited for uploads in between.

**First fix.** The agent reads the passwords under a `SHARE` lock on `pg_authid` and keeps that lock for 30 s, so a later change waits and fails with
the timeline. It terminates open transactions that hold a conflicting lock for over 400 ms. A deletion reads after its uploads.

That lock ended with its compute, so a change was still reverted if it followed a swap between the read and the fencing.

**Fix.** A page server [reads `pg_authid` at the end of the sealed history](../passwords-from-pages.md). The lock is gone.

**Test.** `tests/integration/tenants/test_concurrent_password_changes.py`.

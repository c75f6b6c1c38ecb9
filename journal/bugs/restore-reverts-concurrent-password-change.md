# A restore reverted a concurrent password change

**Found by** independent testers (models), in restores and undeletions.

**Symptom.** `ALTER ROLE app PASSWORD` was acknowledged while `tenant restore` or `tenant delete` ran. After the restore, or after
`tenant undelete --at`, the replaced password was valid and the new one was not.

**Cause.** The controller read [the current passwords](restore-reverts-altered-password.md), but the primary accepted changes until it was
fenced. A deletion also waited for uploads in between.

**Fix.** The agent reads the passwords under a `SHARE` lock on `pg_authid` and keeps that lock for 30 s, so a later change waits and fails with
the timeline. It terminates open transactions that hold a conflicting lock for over 400 ms. A deletion reads after its uploads.

**Still open.** The lock ends with its compute, so a change is reverted if it follows a swap between the read and the fencing. By the code,
the same holds if those are over 30 s apart, or if a prepared transaction has altered a role. Closing that needs a read of `pg_authid` at the
end of the sealed history, where no compute runs. That was not tried.

**Cost.** If the command fails after the read, changes of roles wait for up to 30 s, and a terminated session stays terminated.

**Test.** `tests/integration/tenants/test_concurrent_password_changes.py`. Its three cases failed without the fix.
`tests/known_issues/test_open_password_bugs.py` shows the swap.

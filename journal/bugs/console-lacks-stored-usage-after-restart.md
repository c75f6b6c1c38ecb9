# The console showed no size and too little WAL after a restart

**Found by** an independent tester (a model), on health and the console.

**Symptom.** For 5 minutes after the agents and the controller had restarted, it showed 416 B of WAL where `baton usage` had 15.6 MB.

**Cause.** A controller loaded the stored hours, and measured sizes, only at its next upload.

**Fix.** The console's request loads them if that has not happened yet, and measures the sizes that are due.

**Cost.** An open page measures a tenant that writes every 5 s.

**Test.** `test_console_shows_the_stored_usage_after_a_restart` in `tests/integration/operations/test_tenant_health.py`.
Seen to fail without the fix.

# A restarted controller blocked restores for 30 minutes

**Found by** an independent tester (a model).

**Symptom.** After a controller that did not lead had crashed in a restore and restarted at once, the other controllers refused to
restore or recover the tenant.

**Cause.** A regression of the pending successor: the leader abandoned one only if its controller was down, and no other
controller cleaned up.

**Fix.** Every controller abandons the creations and pending successors that name it and that it does not work on.

**Cost.** Each controller scans its cached tenants twice a second; not measured.

**Test.** `test_restarted_controller_that_does_not_lead_ends_its_interrupted_restore` in
`tests/integration/tenants/test_concurrent_commands.py`. It failed without the fix.

# Enabling the jobs of a suspended tenant did not run them

**Found by** an independent tester (a model) of imports and extensions.

**Symptom.** After `tenant set --reset cron.launch_active_jobs`, an imported tenant ran no job until a client connected.

**Cause.** A change of settings did not start a suspended tenant.

**Fix.** If a tenant preloads pg_cron, a request that names a `cron.*` parameter, the preloaded libraries or an extension ends with a ready primary. A change of such a tenant's options also
restarts its idle timeout, so that a suspension cannot rest on the previous settings.

**Failed attempts.** None.

**Cost.** Such a request resumes the tenant, also if it has no active job.

**Test.** `test_enabling_the_jobs_starts_a_suspended_tenant` in `tests/integration/compute/test_scheduled_jobs.py` failed without the fix.

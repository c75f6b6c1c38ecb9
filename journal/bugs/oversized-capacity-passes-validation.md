# A capacity with which no compute starts passed the validation

**Found by** a developer (a model), by reading the code of management.

**Symptom.** `tenant set max_connections=200000` was stored and failed after 55 s. Starts with it failed because the postmaster did not initialize its shared memory in time.

**Cause.** The agents' trial outlasted the controller's timeout, which counts as no verdict, and a slow start is no reason to fall back to the previous settings.

**Fix.** The controller refuses a change that raises the shared memory beside the buffers above 4 GiB. `max_connections=20000` needs about 1 GiB, whose initialization took 0.75 s in one run.

**Cost.** One more run of `postgres` in the validation of settings with over 4 GiB of shared memory.

**Test.** `test_capacity_that_no_start_could_initialize_is_refused` in `tests/integration/tenants/test_restarting_settings.py`. The symptom was reproduced with the command.

# The command's clock shifted the expiry of an imported tenant

**Found by** a model, in a review of the remaining uses of local clocks.

**Symptom.** `tenant import --expires 2h` on a machine whose clock was an hour behind set an expiry in one hour.

**Cause.** The import sent the local time plus the duration. The other commands send the duration.

**Fix.** The import sets the duration through the API, directly after the creation.

**Not changed.** The age of a split only delays the deletion of obsolete shards, which also needs proof that no compute uses them. The age of a tombstone only sets the interval of its sweeps.

**Cost.** One more request. A command that is killed between the two leaves a tenant without an expiry.

**Test.** `test_commands_clock_does_not_shorten_the_expiry_of_an_import` in `tests/integration/tenants/test_clock_offsets.py` failed without the fix.

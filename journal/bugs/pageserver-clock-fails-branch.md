# A page server's clock made branches fail

**Found by** an independent tester (a model) of the core.

**Symptom.** While two page servers' clocks differed by an hour, `tenant branch` and `tenant restore` sometimes failed with
`the manifest of ... has state=DELETED`. Nothing was lost.

**Cause.** A deletion of layers aborts each creation in its family that is older than 30 minutes. The creation time and the cutoff came from
two local clocks.

**Fix.** Both are the time of most nodes (`src/common/cluster_time.h`).

**Cost.** None.

**Test.** `test_deletion_on_a_pageserver_whose_clock_is_ahead_aborts_no_branch` in `tests/integration/tenants/test_clock_offsets.py` failed without the fix.

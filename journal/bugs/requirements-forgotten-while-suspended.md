# A suspended tenant that no agent could run was `ok`

**Found by** an independent tester (a model), on health and the console.

**Symptom.** After both agents had restarted with another collation, the health was `ok` and connections failed.

**Cause.** An agent learned requirements only from a start or a running primary, and kept them in memory.

**Fix.** It saves them in its data directory, and asks the tenant's other agents for those of a tenant that is new to it. It confirms an
unmet copy with a page server. The tenant is `unavailable` if no agent that is up meets them. If all of its agents lose their disks
together, the requirements stay unknown until the next start.

**Rejected.** Asking the page servers at each start of an agent would attach every suspended tenant.

**Cost.** Not measured.

**Test.** `tests/integration/swaps/test_requirements_while_suspended.py`.
It failed without the fix, which has the file that it awaits.

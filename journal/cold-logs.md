# Cold logs

**Problem.** After a restore of all machines, a page server compared the keepers' log with shard 0's data. It gave up after 2 s or one
error of object storage, compared only LSNs, and one server's answer was enough. Each of these let a primary write a second history.
The check could not simply wait, because it ran for every term, also during a routine outage.

**Decision.** Wait, but only if all keepers may have been restored. [The rules](../src/keeper/cold/README.md) are in the keeper.

| Option | Result |
| --- | --- |
| The agent asks the stores before its election | A suspended tenant would stay cold for weeks, and its resume would then wait for a page server that is down for routine reasons. Restored keepers would also upload and serve a longer fork first, which erases the evidence |
| A cold log reports `RECOVERING` | A log that is behind could then never be sealed, so its tenant could not be deleted |
| A cold log refuses votes, reads and background uploads, and the keeper collects evidence from its start | Chosen |
| A clean stop counts as a reboot, since it removed the marker in shared memory | Restarting three processes during an outage would stop all tenants. The marker now stays with a flag: it shows continuity, but makes no disk stale |
| Compare LSNs and terms | The first design. Two restores of one backup grant the same term at the same position, so terms also carry their election's nonce |
| Any warm peer makes a log warm | The first version. An independent tester (a model) stopped one keeper, committed with the others and restored them: the stopped keeper made both warm, and an acknowledged write was lost. A single peer must now also show that etcd was not restored |
| Await the page servers that the catalog assigns now | The controller's `dead_timeout` would then decide the verdict. The keeper stores whom it awaits |

**Cost.** Nothing on the commit path; one hash lookup for each vote and WAL read; 24 bytes in each WAL object. After one reboot, one request
to each peer. After a reboot of all machines, each keeper causes one GET per shard, one LIST and one range GET for each log, and
tenants wait for a page server or a bucket that is down. Each keeper leaves one page in `/dev/shm` until the next reboot.

From `baton up` to the first write, in two alternating runs on four cores of a busy machine:

| Logs | Warm | Cold |
| --- | --- | --- |
| 1 | 2.9 s, 3.0 s | 2.9 s, 2.9 s |
| 1,001 | 2.9 s, 2.9 s | 3.4 s, 4.0 s |

**Limits.** A restored memory snapshot looks warm. A [shorter fork](bugs/shorter-fork-counts-as-behind.md) and an
[early replacement](bugs/early-replacement-of-page-server-is-not-awaited.md) of a page server were handled later.

**Tests.** `src/log_client/stored_ends_test.cc` generates trees of backups and silences every subset of the stores.
`tests/integration/log/test_cold_logs.py` does so with the programs.

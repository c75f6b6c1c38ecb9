# Restarted keepers trimmed WAL that page servers needed

**Found by** independent testers (models).

**Symptom.** After a restart of the keepers, no primary started for as long as object storage was down.

**Cause.** Keepers hold their readers' positions only in memory. Without any, they trimmed all uploaded WAL at the first commit.

**Fix.** For an hour after its start, which is how long a report counts, a keeper keeps `reader_retention` of a log until every shard and
every assigned page server has reported. If the tenant has replicas, it keeps that much for a minute in any case. (At first one server per shard sufficed; a further
tester, a model, saw that in the code.)

**Cost.** Up to `reader_retention` per log stays longer, except under disk pressure.

**Test.** `SpaceTest.RestartedKeeperRetainsWalUntilEveryShardHasReported` in `keeper_test`. It failed without the fix. The two tests after it cover the other readers.

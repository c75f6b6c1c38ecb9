# Page servers of 0.1.0 rejected the WAL of upgraded computes

**Found by** an independent tester (a model).

**Symptom.** After a suspension or a planned swap on an upgraded agent, the page servers stopped at the clean stop record, and no
primary started.

**Cause.** Release 0.1.0 rejects every `XLOG_NOOP` record but an id reservation. An agent and a page server share an installation,
so no order by role avoids the mix.

**Fix.** While a page server runs 0.1.0, a primary stops without the record, or refuses the clean stop if it has unlogged tables,
and controllers refuse `wal_level=logical`. The remaining records need an upgraded proxy, which the manual restarts last. The
releases are told apart by a request that 0.1.0 lacks.

**Cost.** Until then, planned swaps and suspensions keep only what they kept in 0.1.0. Each clean stop sends one request to every
page server that is not upgraded.

**Test.** `test_upgrade_by_the_manual_keeps_every_proxy_writing` in `tests/integration/operations/test_upgrade.py`. From 0.1.0, it
failed without the fix.

This fix and its test were removed in 0.2.0, which [cannot run beside 0.1.0](../../docs/upgrades.md#from-010).

# A paused page server of 0.1.0 stopped ingesting after a swap

**Found by** an independent tester (a model).

**Symptom.** During an upgrade, the last page server of 0.1.0 did not answer for 500 ms at a planned swap. It then rejected the
clean stop record, and the tenant depended on its other page server.

**Cause.** `probe_release` counted every error but Unimplemented as a later release.

**Fix.** A page server that is not upgraded and does not answer counts as one of 0.1.0. The bug stays open for a swap that cannot be
postponed, of a tenant with unlogged tables: omitting the record would lose their rows, also in an upgrade from the second release.

No encoding of the record suits both releases: 0.1.0 accepts only an `XLOG_NOOP` record that starts with `BXID`, and the second release
keeps unlogged tables only after one that starts with `BSTP`. Remembering a server's release would therefore only exchange this stall, which
loses nothing and ends with that server's upgrade, for the loss of the rows.

**Cost.** While such a server is down, planned swaps keep no statistics or exact sequence values, tenants with unlogged tables are
not suspended, and settings with `wal_level=logical` are refused. This now also applies to the second release.

**Test.** `test_paused_page_server_of_the_first_release_ingests_a_planned_swap` in `tests/integration/operations/test_upgrade.py`.
It failed without the fix. The open case is in `tests/known_issues/test_open_tenant_bugs.py`.

This fix and its test were removed in 0.2.0, which [cannot run beside 0.1.0](../../docs/upgrades.md#from-010).

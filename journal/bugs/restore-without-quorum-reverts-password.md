# A restore without a keeper quorum reverted a password

**Symptom.** The restored tenant accepted a password that SQL had replaced, if no page server had ingested the change.

**Cause.** Keepers that did not answer counted as lost, and the WAL of a surviving keeper was not read.

**Fix.** The end is lost only if every keeper has answered or is retired. The passwords then come from the WAL that a recovery would
keep. Otherwise the tenant waits for a quorum or a rotation.

**Test.** `test_restore_without_a_keeper_quorum_keeps_a_password_that_no_page_server_has`.

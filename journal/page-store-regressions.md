# Bugs of comparable page stores, as tests

Each row is a failure from Neon's issue tracker that this design could have too. CamelCase names are unit tests in
`src/pageserver` and `src/wal`; the others are in `tests/integration`.

| Failure | Test |
| --- | --- |
| A delayed deletion hits a file that was uploaded again | `DelayedDeletionCannotHitALayerUploadedAgain` |
| An obsolete generation attaches | `ObsoleteEpochCannotAcquire`, `test_frozen_former_owner_damages_nothing` |
| Compaction or expiry removes files during a read | `ViewSurvivesCompactionAndExpiry` |
| A restart forgets what a replica needs | `test_lagging_replica_holds_back_expiry_across_a_pageserver_restart` |
| A lease below the cutoff is granted | There are no leases. A read there fails in `ViewSurvivesCompactionAndExpiry`, and a branch in `test_branches_survive_expiry_and_deletion_of_their_ancestors` |
| A branch reads its source's newer image | `BranchSeesNoNewerVersionOrImageOfItsSource`, `BranchIgnoresLaterVersionsOfAnInheritedBulkLayer` |
| A branch starts before its source has caught up | `test_branch_does_not_wait_for_the_sources_pageservers_to_catch_up` |
| A cached page is older than a stored image | `CachedPageOlderThanAStoredImageAppliesNoRecordTwice` |
| A map is truncated within a page | `TruncationClearsTailOfVisibilityMap`, `TruncatedFreeSpaceMapHasPostgresLeaves` |
| An indexed unlogged table on a sharded tenant | `test_swap_restores_a_thousand_indexed_unlogged_tables` |
| An SLRU truncation reaches another shard than 0 | `test_rows_and_outcomes_survive_wraparound`, on two shards |
| A relation number has high bits | `KeysWithHighBitsRoundTrip` |
| A replica asks for an old relation size | `OldRelationSizeDoesNotAffectTheNewest` |
| One key has a very long history | `MergeMemoryDoesNotGrowWithAKeysHistory` |
| Idle tenants hold memtables | `test_timers_seal_the_memtables_of_tenants_that_stop_writing`, with 8 tenants |
| The disk fills during a download | `test_disk_that_fills_during_downloads_is_relieved_by_evictions` |
| Failed flushes leave files | `FailedSealsLeaveNoFiles` |
| A bulk load outruns ingest | `test_bulk_load_that_outruns_ingest_slows_down_and_fails_no_read` |
| A request that awaits WAL delays others | `WaitingReadDoesNotDelayOthers` |
| Start-up needs 10,000 auxiliary files | `test_slot_continues_with_ten_thousand_rewrite_mappings` |
| A split interrupts a flush | `test_split_releases_a_waiting_flush` |

#include "wal/ingest/ingester.h"

#include "common/testing.h"
#include "common/units.h"
#include "wal/baton_records.h"
#include "wal/ingest/cluster_state.h"
#include "wal/testing/test_records.h"
#include "wal/testing/test_timeline.h"
#include "wal/testing/workload.h"

namespace baton::wal {
namespace {

using testing::Each;
using testing::HasSubstr;

constexpr RelFileLocator kLocator{DEFAULTTABLESPACE_OID, kTenantDatabaseOid, 50'000};

PageKey make_key(KeyKind kind, uint32_t block) {
  return {kind, kLocator.spcOid, kLocator.dbOid, kLocator.relNumber, block};
}

/// Accepts any versions, and digests them.
struct DigestSink : VersionSink {
  void add_version(const PageKey& key, const Version& version) override {
    digest = absl::HashOf(digest, key, version.lsn, version.kind, version.bytes);
  }
  size_t digest = 0;
};

class IngesterTest : public testing::Test {
 protected:
  void create_relation(uint32_t xid = InvalidTransactionId) {
    timeline_.add_record(RM_SMGR_ID, XLOG_SMGR_CREATE, encode_struct(xl_smgr_create{kLocator, MAIN_FORKNUM}),
                         xid);
  }
  void log_extension(const PageKey& last_page) {
    timeline_.add_record(RM_XLOG_ID, XLOG_FPI_FOR_HINT, encode_block_references({last_page}));
  }
  void truncate_relation(uint32_t block_count) {
    timeline_.add_record(RM_SMGR_ID, XLOG_SMGR_TRUNCATE,
                         encode_struct(xl_smgr_truncate{block_count, kLocator, SMGR_TRUNCATE_ALL}));
  }
  void mark_all_frozen(uint32_t block) {
    const xl_heap_visible data{.flags = VISIBILITYMAP_VALID_BITS};
    timeline_.add_record(RM_HEAP2_ID, XLOG_HEAP2_VISIBLE,
                         encode_block_references(
                             {make_key(KeyKind::kVisibilityMapFork, 0), make_key(KeyKind::kMainFork, block)},
                             view_bytes(data)));
  }
  std::string read_page(const PageKey& key) { return timeline_.read_page(key, timeline_.get_log_end()); }
  uint8_t read_visibility_byte(size_t index) {
    return read_page(make_key(KeyKind::kVisibilityMapFork, 0))[SizeOfPageHeaderData + index];
  }
  std::optional<uint32_t> get_size(KeyKind kind) {
    return timeline_.get_ingester().get_relation_size(make_key(kind, 0));
  }

  TemporaryDirectory directory_;
  TestTimeline timeline_{directory_.get_path()};
  DigestSink sink_;
};

TEST_F(IngesterTest, TermStartDropsTheRelationOfAnOpenTransaction) {
  create_relation(/*xid=*/1000);
  ASSERT_EQ(get_size(KeyKind::kMainFork), 0);
  timeline_.start_term();
  EXPECT_EQ(get_size(KeyKind::kMainFork), std::nullopt);
}

TEST_F(IngesterTest, TermStartKeepsAnUncommittedRelationThatARelationMapMayName) {
  create_relation(/*xid=*/1000);
  const std::array<uint32_t, 4> update = {kLocator.dbOid, kLocator.spcOid, sizeof(Oid), kLocator.relNumber};
  timeline_.add_record(RM_RELMAP_ID, XLOG_RELMAP_UPDATE, encode_struct(update), /*xid=*/1000);
  timeline_.start_term();
  EXPECT_EQ(get_size(KeyKind::kMainFork), 0);
}

TEST_F(IngesterTest, TermStartDropsAnUncommittedRelationThatARelationMapOmits) {
  create_relation(/*xid=*/1000);
  const std::array<uint32_t, 4> update = {kLocator.dbOid, kLocator.spcOid, sizeof(Oid),
                                          kLocator.relNumber + 1};
  timeline_.add_record(RM_RELMAP_ID, XLOG_RELMAP_UPDATE, encode_struct(update), /*xid=*/1001);
  timeline_.start_term();
  EXPECT_EQ(get_size(KeyKind::kMainFork), std::nullopt);
}

TEST_F(IngesterTest, RestoredSnapshotsYieldSameVersions) {
  const std::string wal = timeline_.run_term(kMixedWorkload).wal;
  auto ingester = *Ingester::restore(timeline_.get_ingester().make_snapshot());
  ASSERT_OK(timeline_.get_ingester().ingest(wal, sink_));

  std::mt19937_64 random(1);
  DigestSink restored_sink;
  while (ingester->get_record_end_lsn() < timeline_.get_log_end()) {
    const size_t offset = ingester->get_received_lsn() - timeline_.get_log_start();
    ASSERT_OK(ingester->ingest(std::string_view(wal).substr(offset, random() % 500'000), restored_sink));
    ingester = *Ingester::restore(ingester->make_snapshot());
  }

  EXPECT_EQ(restored_sink.digest, sink_.digest);
  EXPECT_TRUE(ingester->make_snapshot() == timeline_.get_ingester().make_snapshot());
}

TEST_F(IngesterTest, RejectsDamagedSnapshot) {
  std::string snapshot = timeline_.get_ingester().make_snapshot();
  snapshot[snapshot.size() / 2] ^= 1;

  EXPECT_EQ(Ingester::restore(snapshot).status().code(), StatusCode::kDataLoss);
}

TEST_F(IngesterTest, StopsBeforeUnknownRecord) {
  Encoder encoder = timeline_.make_encoder();
  encoder.add_record(RM_STANDBY_ID, XLOG_RUNNING_XACTS, 0, {});
  const Lsn valid_end = encoder.get_end_lsn();
  encoder.add_record(RM_MIN_CUSTOM_ID, 0, 0, {});

  EXPECT_THAT(timeline_.get_ingester().ingest(encoder.get_wal(), sink_).ToString(),
              HasSubstr("unsupported record type: resource_manager=128"));
  EXPECT_EQ(timeline_.get_log_end(), valid_end);
  EXPECT_EQ(timeline_.get_ingester().ingest({}, sink_).code(), StatusCode::kUnimplemented);
}

TEST_F(IngesterTest, SkipsOnlyIgnorableRecordsOfALaterVersion) {
  constexpr uint32_t kLaterType = 0x57454e42;  // "BNEW"
  Encoder encoder = timeline_.make_encoder();
  const auto add_record = [&](const BatonRecordHeader& header) {
    encoder.add_record(RM_XLOG_ID, XLOG_NOOP, 0, encode_main_data(view_bytes(header)));
  };
  add_record({.type = kLaterType, .flags = BatonRecordHeader::kIgnorable});
  add_record({.type = XidReservation::kHeader.type, .version = 2, .flags = BatonRecordHeader::kIgnorable});
  const Lsn valid_end = encoder.get_end_lsn();
  add_record({.type = kLaterType});

  EXPECT_THAT(timeline_.get_ingester().ingest(encoder.get_wal(), sink_).ToString(),
              HasSubstr(R"(unknown type="BNEW" with version=1)"));
  EXPECT_EQ(timeline_.get_log_end(), valid_end);
}

TEST_F(IngesterTest, MutatedRecordsAreAcceptedOrRejectedWithoutFault) {
  // One sample per record type.
  std::map<std::pair<uint8_t, uint8_t>, std::string> samples;
  const std::string wal = timeline_.run_term(kMixedWorkload, "wal_compression=pglz").wal;
  Decoder decoder(timeline_.get_ingester().get_primary_state()->position);
  for (std::string_view rest = wal; !rest.empty();) {
    const Record& record = **decoder.read_record(rest);
    samples[{record.resource_manager, record.info}] = record.bytes;
  }
  timeline_.ingest(wal);
  const std::string snapshot = timeline_.get_ingester().make_snapshot();
  std::mt19937_64 random(2);
  size_t error_count = 0;
  for (const auto& [type, sample] : samples) {
    for (int iteration = 0; iteration < 40; ++iteration) {
      std::string record = sample;
      mutate_record(record, random);
      Encoder encoder = timeline_.make_encoder();
      encoder.add_record(type.first, type.second, 1000, record.substr(kRecordHeaderSize));
      const Status status = (*Ingester::restore(snapshot))->ingest(encoder.get_wal(), sink_);
      ASSERT_TRUE(status.ok() || absl::IsDataLoss(status) || absl::IsUnimplemented(status)) << status;
      error_count += status.ok() ? 0 : 1;
    }
  }
  EXPECT_GT(samples.size(), 60U);
  EXPECT_GT(error_count, 200U);
}

TEST_F(IngesterTest, StopsBeforeFirstLaterCommit) {
  Encoder encoder = timeline_.make_encoder();
  std::vector<Lsn> end_lsns;
  for (const TimestampTz time : {10, 20, 30, 15}) {
    encoder.add_record(RM_XACT_ID, XLOG_XACT_COMMIT, 2000 + time, encode_struct(xl_xact_commit{time}));
    end_lsns.push_back(encoder.get_end_lsn());
  }
  Ingester& ingester = timeline_.get_ingester();

  EXPECT_TRUE(*ingester.ingest_until_time(encoder.get_wal(), kPostgresEpochUnixTimeUs + 20, sink_));

  EXPECT_EQ(ingester.get_record_end_lsn(), end_lsns[1]);
  EXPECT_EQ(ingester.get_last_commit_time_us(), kPostgresEpochUnixTimeUs + 20);
  EXPECT_EQ(ingester.ingest("x", sink_).code(), StatusCode::kFailedPrecondition);
}

TEST_F(IngesterTest, MemoryDoesNotGrowWithTransactionSize) {
  create_relation();
  Ingester& ingester = timeline_.get_ingester();
  const size_t initial_bytes = get_allocated_bytes();
  const std::string main_data(8000, '\0');

  uint32_t block_count = 0;
  while (timeline_.get_log_end() - timeline_.get_log_start() < 5 * kGiB) {
    Encoder encoder = timeline_.make_encoder();
    while (encoder.get_wal().size() < kMiB) {
      encoder.add_record(RM_HEAP_ID, XLOG_HEAP_INSERT, /*xid=*/2000,
                         encode_block_references({make_key(KeyKind::kMainFork, block_count++)}, main_data));
    }
    ASSERT_OK(ingester.ingest(encoder.get_wal(), sink_));
  }

  EXPECT_EQ(get_size(KeyKind::kMainFork), block_count);
  EXPECT_LT(get_allocated_bytes(), initial_bytes + kMiB);
}

TEST_F(IngesterTest, SizeRecordNeverShrinksFork) {
  create_relation();
  log_extension(make_key(KeyKind::kMainFork, 9));
  log_extension(make_key(KeyKind::kMainFork, 4));

  EXPECT_EQ(get_size(KeyKind::kMainFork), 10U);
  EXPECT_EQ(get_size(KeyKind::kFreeSpaceMapFork), std::nullopt);
}

TEST_F(IngesterTest, ExtensionToTheSizeLimitEmitsTwoVersions) {
  create_relation();
  log_extension(make_key(KeyKind::kMainFork, 9));
  const size_t key_count = timeline_.get_store().get_versions().size();

  log_extension(make_key(KeyKind::kMainFork, MaxBlockNumber - 1));
  log_extension(make_key(KeyKind::kMainFork, MaxBlockNumber));

  EXPECT_EQ(get_size(KeyKind::kMainFork), MaxBlockNumber);
  EXPECT_EQ(timeline_.get_store().get_versions().size(), key_count + 1);
  const std::vector<Version> growths = timeline_.get_store().get_chain(
      get_sparse_growth_key(make_key(KeyKind::kMainFork, 0)), timeline_.get_log_end());
  ASSERT_EQ(growths.size(), 1U);
  EXPECT_EQ(decode_relation_size(growths[0].bytes), 10U);
}

TEST_F(IngesterTest, BlocksReadAsZerosAfterTruncationAndExtension) {
  create_relation();
  mark_all_frozen(0);
  truncate_relation(0);
  ASSERT_EQ(get_size(KeyKind::kVisibilityMapFork), 0U);

  log_extension(make_key(KeyKind::kMainFork, 2));
  log_extension(make_key(KeyKind::kVisibilityMapFork, 0));

  EXPECT_THAT(read_page(make_key(KeyKind::kMainFork, 0)), Each('\0'));
  EXPECT_THAT(read_page(make_key(KeyKind::kVisibilityMapFork, 0)), Each('\0'));
}

TEST_F(IngesterTest, TruncationClearsTailOfVisibilityMap) {
  create_relation();
  for (uint32_t block = 0; block < 12; ++block) mark_all_frozen(block);
  log_extension(make_key(KeyKind::kFreeSpaceMapFork, 7));

  truncate_relation(5);

  EXPECT_THAT((std::array{read_visibility_byte(0), read_visibility_byte(1), read_visibility_byte(2)}),
              testing::ElementsAre(0xFF, 0x03, 0x00));
  EXPECT_EQ(get_size(KeyKind::kMainFork), 5U);
  EXPECT_EQ(get_size(KeyKind::kFreeSpaceMapFork), 3U);
}

TEST_F(IngesterTest, TruncatedFreeSpaceMapHasPostgresLeaves) {
  const std::string wal = timeline_
                              .run_term(
                                  "CREATE TABLE numbers AS SELECT generate_series(1, 20000) AS value;\n\n"
                                  "DELETE FROM numbers WHERE value % 2 = 0;\n\nVACUUM numbers;\n\n"
                                  "DELETE FROM numbers WHERE value > 3000;\n\nVACUUM numbers;\n\n",
                                  "full_page_writes=on\nwal_log_hints=on")
                              .wal;
  timeline_.ingest(wal);
  // PostgreSQL logs the truncated page before the truncation, so the delta finds nothing to change.
  size_t delta_count = 0;
  for (const auto& [key, versions] : timeline_.get_store().get_versions()) {
    for (const auto& version : versions) {
      if (key.kind != KeyKind::kFreeSpaceMapFork || version.kind != VersionKind::kRecord) continue;
      ++delta_count;
      EXPECT_TRUE(timeline_.read_page(key, version.lsn) ==
                  timeline_.read_page(key, Lsn(version.lsn.value - 1)));
    }
  }
  EXPECT_GT(delta_count, 0U);
}

TEST_F(IngesterTest, ClearsVisibilityBitsWithoutMapReference) {
  create_relation();
  for (uint32_t block = 0; block < 4; ++block) mark_all_frozen(block);
  const xl_heap_update update{.flags =
                                  XLH_UPDATE_OLD_ALL_VISIBLE_CLEARED | XLH_UPDATE_NEW_ALL_VISIBLE_CLEARED};
  const xl_heap_lock lock{.flags = XLH_LOCK_ALL_FROZEN_CLEARED};

  timeline_.add_record(
      RM_HEAP_ID, XLOG_HEAP_UPDATE,
      encode_block_references({make_key(KeyKind::kMainFork, 0), make_key(KeyKind::kMainFork, 2)},
                              view_bytes(update)));
  timeline_.add_record(RM_HEAP_ID, XLOG_HEAP_LOCK,
                       encode_block_references({make_key(KeyKind::kMainFork, 3)}, view_bytes(lock)));

  EXPECT_EQ(read_visibility_byte(0), 0b01'00'11'00);
}

TEST_F(IngesterTest, IgnoresReferenceToDroppedRelation) {
  create_relation();
  // The record lists no tablespace.
  timeline_.add_record(RM_DBASE_ID, XLOG_DBASE_DROP, encode_struct(xl_dbase_drop_rec{kTenantDatabaseOid, 0}));

  log_extension(make_key(KeyKind::kFreeSpaceMapFork, 2));

  EXPECT_EQ(timeline_.get_ingester().get_database_fork_count(kTenantDatabaseOid, 0), 0U);
  EXPECT_GT(timeline_.get_ingester().get_database_block_count(0, DEFAULTTABLESPACE_OID), 0U);
  for (const auto& [fork, block_count] : timeline_.get_store().list_forks(timeline_.get_log_end())) {
    ASSERT_NE(fork.database, kTenantDatabaseOid);
  }
}

}  // namespace
}  // namespace baton::wal

#include "wal/shard_wal.h"

#include "common/testing.h"
#include "common/units.h"
#include "wal/baton_records.h"
#include "wal/ingest/cluster_state.h"
#include "wal/replication_files.h"
#include "wal/request_record.h"
#include "wal/testing/test_records.h"
#include "wal/testing/test_timeline.h"
#include "wal/testing/workload.h"

namespace baton::wal {
namespace {

constexpr std::string_view kStateWorkload = R"sql(
CREATE TABLESPACE second LOCATION '';

CREATE DATABASE other TABLESPACE second;

BEGIN; CREATE TABLE prepared AS SELECT 1 AS id; PREPARE TRANSACTION 'committed';

BEGIN; CREATE TABLE aborted AS SELECT 1 AS id; PREPARE TRANSACTION 'aborted';

CHECKPOINT;

COMMIT PREPARED 'committed';

ROLLBACK PREPARED 'aborted';

BEGIN; SAVEPOINT step; CREATE TABLE nested AS SELECT 1 AS id; RELEASE step; COMMIT;

BEGIN; SAVEPOINT step; CREATE TABLE undone AS SELECT 1 AS id; ROLLBACK TO step; COMMIT;

CREATE TABLE striped WITH (fillfactor = 10) AS SELECT repeat('x', 500) FROM generate_series(1, 5000);

SELECT pg_replication_origin_create('source'), pg_replication_origin_session_setup('source');

SELECT pg_replication_origin_xact_setup('0/1234', now()); INSERT INTO nested VALUES (2);

SELECT pg_replication_origin_session_reset(), pg_logical_emit_message(false, 'large', repeat('x', 700000));

SELECT pg_switch_wal();

TRUNCATE striped;

DROP DATABASE other;

DROP TABLESPACE second;

)sql";

/// Digests the versions that one shard stores. Only the order of one record's versions is irrelevant.
struct ShardDigest : VersionSink {
  explicit ShardDigest(ShardId shard_id) : shard(shard_id) {}

  void add_version(const PageKey& key, const Version& version) override {
    EXPECT_LE(std::exchange(last_lsn, version.lsn), version.lsn);
    has_ignored_version |= !shard.stores_key(key);
    if (shard.stores_key(key)) digest += absl::HashOf(key, version.lsn, version.kind, version.bytes);
  }

  ShardId shard;
  Lsn last_lsn;
  size_t digest = 0;
  bool has_ignored_version = false;
};

class ShardWalTest : public testing::Test {
 protected:
  void append_wal(std::string_view wal) {
    timeline_.ingest(wal);
    wal_ += wal;
  }

  /// Appends interleaved transactions and Baton's own records, which a single-user server does not write.
  void append_random_records(std::mt19937_64& random) {
    Encoder encoder = timeline_.make_encoder();
    for (uint32_t index = 0; index < 3000; ++index) {
      const uint32_t xid = 20'000 + index / 10 + random() % 4;
      const RelFileLocator locator{DEFAULTTABLESPACE_OID, kTenantDatabaseOid, 90'000 + index / 50};
      const PageKey page{KeyKind::kMainFork, locator.spcOid, locator.dbOid, locator.relNumber,
                         static_cast<uint32_t>(random() % (1 + index % 50 * 100))};
      std::string data;
      switch (random() % 8) {
        case 0:
          encoder.add_record(RM_SMGR_ID, XLOG_SMGR_CREATE, xid,
                             encode_struct(xl_smgr_create{locator, MAIN_FORKNUM}));
          break;
        case 1:
          encoder.add_record(RM_XACT_ID, random() % 2 == 0 ? XLOG_XACT_COMMIT : XLOG_XACT_ABORT, xid,
                             encode_struct(uint64_t{index} << 50));
          break;
        case 2:
          append_request_record({.session_key = 1, .request_number = index}, data);
          encoder.add_record(RM_XLOG_ID, XLOG_NOOP, xid, encode_main_data(data));
          break;
        case 3:
          // The file's content resembles a request record.
          data = fmt::format("{}{}{}", view_bytes(ReplicationFileHeader()), kRequirementsFile, '\0');
          append_request_record({.session_key = 1, .request_number = index}, data);
          encoder.add_record(RM_XLOG_ID, XLOG_NOOP, 0, encode_main_data(data));
          break;
        default:
          encoder.add_record(RM_XLOG_ID, XLOG_FPI_FOR_HINT, xid, encode_block_references({page}));
      }
    }
    append_wal(encoder.get_wal());
  }

  [[nodiscard]] std::string_view read_wal(Lsn lsn, size_t max_bytes) const {
    return std::string_view(wal_).substr(lsn - timeline_.get_log_start(), max_bytes);
  }

  /// Follows one shard through the log, and compares it with unfiltered ingest after every step.
  void compare_with_unfiltered_ingest(uint64_t seed) {
    std::mt19937_64 random(seed);
    ShardId shard{static_cast<uint32_t>(seed % 2), 2};
    auto expected = *Ingester::restore(first_snapshot_);
    auto actual = expected->clone();
    std::array<std::unique_ptr<Ingester>, 2> splitters = {actual->clone(), actual->clone()};
    while (actual->get_received_lsn() < timeline_.get_log_end()) {
      if (random() % 200 == 0 && shard.count < 256) {
        shard.index += seed % 4 != 0 && random() % 2 == 0 ? shard.count : 0;
        shard.count *= 2;
      }
      if (random() % 50 == 0) {
        actual = *Ingester::restore(actual->make_snapshot());
        expected = *Ingester::restore(expected->make_snapshot());
      }
      // The two splitters divide the log at different positions.
      std::unique_ptr<Ingester>& splitter = splitters[random() % 2];
      const IngestPosition position = actual->get_position();
      if (splitter->get_received_lsn() > position.received_lsn || random() % 50 == 0)
        splitter = actual->clone();
      ShardWal share;
      while (splitter->get_received_lsn() < timeline_.get_log_end() &&
             (share.end_lsn == Lsn() || random() % 2 == 0)) {
        const size_t size_bytes = 1 + random() % (size_t{16} << random() % 16);
        const auto split = splitter->split(read_wal(splitter->get_received_lsn(), size_bytes), shard.count);
        ASSERT_OK(split.status());
        ASSERT_EQ(split->continues_from(position),
                  share.end_lsn == Lsn() && split->end_lsn > position.received_lsn);
        if (split->end_lsn > position.received_lsn) split->append_share(shard.index, share);
      }

      ShardDigest actual_versions(shard);
      ShardDigest expected_versions(shard);
      ASSERT_OK(actual->ingest_share(share, actual_versions));
      ASSERT_OK(expected->ingest(read_wal(position.received_lsn, share.end_lsn - position.received_lsn),
                                 expected_versions));

      SCOPED_TRACE(fmt::format("seed={} lsn={}", seed, share.end_lsn));
      ASSERT_EQ(actual_versions.digest, expected_versions.digest);
      ASSERT_GE(share.omits_versions || actual_versions.has_ignored_version,
                expected_versions.has_ignored_version);
      ASSERT_TRUE(actual->make_snapshot() == expected->make_snapshot());
      const auto get_log_end = [](const Ingester& ingester) {
        const auto state = ingester.get_primary_state();
        return std::tuple(state->log_end, state->partial_record_lsn, state->is_in_switch_padding);
      };
      ASSERT_EQ(get_log_end(*actual), get_log_end(*expected));
    }
  }

  TemporaryDirectory directory_;
  TestTimeline timeline_{directory_.get_path()};
  std::string first_snapshot_ = timeline_.get_ingester().make_snapshot();
  std::string wal_;
};

TEST_F(ShardWalTest, EqualsUnfilteredIngestThroughReconnectionsTermsAndSplits) {
  std::mt19937_64 random(1);
  // The first term ends within a record, and with an open transaction that has created a relation.
  const std::string interrupted_wal =
      timeline_
          .run_term("CREATE TABLE lost AS SELECT pg_logical_emit_message(true, '', repeat('x', 900000));\n\n")
          .wal;
  const Lsn end_lsn = get_page_start(timeline_.get_log_end() + 500'000);
  append_wal(std::string_view(interrupted_wal).substr(0, end_lsn - timeline_.get_log_end()));
  ASSERT_TRUE(timeline_.get_ingester().get_primary_state()->partial_record_lsn);
  append_wal(timeline_.run_term(kMixedWorkload).wal);
  append_wal(timeline_.run_term(kStateWorkload, "wal_level=logical").wal);
  append_random_records(random);

  for (uint64_t seed = 0; seed < 12; ++seed) ASSERT_NO_FATAL_FAILURE(compare_with_unfiltered_ingest(seed));
}

TEST_F(ShardWalTest, ShortTransactionsAddAlmostNothingThatEveryShardReceives) {
  const std::string wal = timeline_
                              .run_term(R"sql(
CREATE TABLE item (id int PRIMARY KEY);

DO $$ BEGIN FOR id IN 1..20000 LOOP INSERT INTO item VALUES (id); COMMIT; END LOOP; END $$;

)sql")
                              .wal;

  const auto split = timeline_.get_ingester().split(wal, 64);

  ASSERT_OK(split.status());
  EXPECT_LT(split->common_entries.size(), wal.size() / 200);
  EXPECT_LT(split->shard_entry_bytes, 2 * wal.size());
}

TEST_F(ShardWalTest, RejectsGapAndTruncation) {
  const std::string wal = timeline_.run_term("CREATE TABLE item (id int);\n\n").wal;
  ShardWal whole;
  ShardWal second_half;
  timeline_.get_ingester().split(wal.substr(0, wal.size() / 2), 2)->append_share(0, whole);
  const SplitWal split = *timeline_.get_ingester().split(wal.substr(wal.size() / 2), 2);
  split.append_share(0, whole);
  split.append_share(0, second_half);
  whole.common_entries.resize(whole.common_entries.size() - second_half.common_entries.size());

  for (const ShardWal& share : {whole, second_half}) {
    ShardDigest versions({0, 2});
    EXPECT_EQ((*Ingester::restore(first_snapshot_))->ingest_share(share, versions).code(),
              StatusCode::kDataLoss);
  }
  EXPECT_FALSE(split.continues_from({split.record_end_lsns[1] + 8, split.record_end_lsns[1] + 8}));
}

}  // namespace
}  // namespace baton::wal

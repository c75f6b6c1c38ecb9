#include "wal/startup/startup.h"

#include "common/testing.h"
#include "wal/baton_records.h"
#include "wal/ingest/cluster_state.h"
#include "wal/ingest/slru.h"
#include "wal/startup/archive.h"
#include "wal/testing/test_records.h"
#include "wal/testing/test_timeline.h"

namespace baton::wal {
namespace {

using testing::HasSubstr;

constexpr uint64_t kXidEpoch = uint64_t{1} << 32;

class StartupTest : public testing::Test {
 protected:
  void fill_log_until(Lsn end_lsn) {
    Encoder encoder = timeline_.make_encoder();
    fill_log(encoder, end_lsn);
    timeline_.ingest(encoder.get_wal());
  }

  /// Logs a shutdown checkpoint with the counters that `modify` sets.
  void set_counters(const std::function<void(CheckPoint&)>& modify) {
    CheckPoint checkpoint = timeline_.get_ingester().get_primary_state()->cluster.control.checkPointCopy;
    modify(checkpoint);
    checkpoint.redo = timeline_.make_encoder().get_next_record_lsn().value;
    timeline_.add_record(RM_XLOG_ID, XLOG_CHECKPOINT_SHUTDOWN, encode_struct(checkpoint));
  }

  void set_next_xid(uint64_t next_xid) {
    const auto xid = static_cast<uint32_t>(next_xid);
    timeline_.add_record(RM_CLOG_ID, CLOG_ZEROPAGE, encode_struct(int64_t{xid / kXidsPerPage}));
    set_counters([&](CheckPoint& checkpoint) {
      checkpoint.nextXid.value = next_xid;
      checkpoint.oldestXid = xid - 100;
    });
  }

  void reserve_xids(uint64_t limit) {
    timeline_.add_record(RM_XLOG_ID, XLOG_NOOP, encode_struct(XidReservation{.limit = limit}));
  }

  /// Expects that a new term can write, and that PostgreSQL's reader accepts the whole log afterwards.
  void expect_working_term() {
    timeline_.ingest(timeline_.run_term("CREATE TABLE written AS SELECT 7 AS value").wal);
    EXPECT_EQ(timeline_.query("TABLE written"), "7");
    timeline_.write_segments(directory_.get_path());
    const std::string output =
        run_program("pg_waldump",
                    {"--path=.", "--rmgr=XLOG", "--start=" + to_string(timeline_.get_log_start()),
                     "--end=" + to_string(timeline_.get_log_end())},
                    directory_.get_path());
    EXPECT_THAT(output,
                HasSubstr(fmt::format("redo {};", timeline_.get_ingester().get_checkpoint_redo_lsn())));
  }

  TemporaryDirectory directory_;
  TestTimeline timeline_{directory_.get_path()};
};

TEST_F(StartupTest, TemplateHasRolesDatabaseAndExtension) {
  EXPECT_EQ(
      timeline_.query(
          "SELECT oid, datdba::regrole, pg_encoding_to_char(encoding), datlocale, "
          "current_setting('data_checksums'), (SELECT count(*) FROM pg_extension WHERE extname = 'baton'), "
          "(SELECT string_agg(rolname, ' ' ORDER BY rolname) FROM pg_authid WHERE rolsuper) "
          "FROM pg_database WHERE datname = 'tenant'"),
      "16400,app,UTF8,C.UTF-8,off,1,baton_agent postgres");
}

/// The distance from the end of the log to the next boundary decides where the checkpoint record is split.
class BoundaryTest : public StartupTest,
                     public testing::WithParamInterface<std::tuple<uint64_t, uint64_t>> {};

TEST_P(BoundaryTest, StartsNearBoundary) {
  const auto [boundary, distance] = GetParam();
  fill_log_until(timeline_.get_log_start() + (boundary - distance));

  expect_working_term();
}

TEST_P(BoundaryTest, StartsInsidePartialRecord) {
  const auto [boundary, distance] = GetParam();
  fill_log_until(timeline_.get_log_start() + (boundary - distance - 8));
  Encoder encoder = timeline_.make_encoder();
  fill_log(encoder, encoder.get_end_lsn() + 3 * kWalPageSize);
  timeline_.ingest(encoder.get_wal().substr(0, distance + 8));

  expect_working_term();
}

INSTANTIATE_TEST_SUITE_P(Distances, BoundaryTest,
                         testing::Combine(testing::Values(4 * kWalPageSize, kWalSegmentSize),
                                          testing::Values(0, 8, 64, 120)));

TEST_P(BoundaryTest, SegmentPrefixLeadsReaderToLogStart) {
  const auto [boundary, distance] = GetParam();
  fill_log_until(timeline_.get_log_start() + (boundary - distance));
  const Lsn branch_lsn = timeline_.get_log_end();
  const Lsn first_record_lsn = timeline_.make_encoder().get_next_record_lsn();
  const std::string wal = timeline_.run_term("").wal;

  ASSERT_OK(write_segment_files(directory_.get_path(), get_segment_start(branch_lsn),
                                make_segment_prefix(0, branch_lsn) + wal));

  EXPECT_THAT(run_program("pg_waldump",
                          {"--path=.", "--limit=1", "--start=" + to_string(get_segment_start(branch_lsn))},
                          directory_.get_path()),
              HasSubstr(fmt::format("lsn: 0/{:08X},", first_record_lsn.value)));
}

TEST_F(StartupTest, StartsInsideSwitchPadding) {
  const std::string wal = timeline_.run_term("SELECT pg_switch_wal()").wal;
  timeline_.ingest(wal.substr(0, kWalSegmentSize / 2));
  ASSERT_TRUE(timeline_.get_ingester().get_primary_state()->is_in_switch_padding);

  expect_working_term();
}

TEST_F(StartupTest, RefusesLogThatEndsInsidePageAndRecord) {
  timeline_.ingest(timeline_.run_term("").wal.substr(0, 100));

  EXPECT_EQ(build_startup(*timeline_.get_ingester().get_primary_state(), timeline_.get_page_reader())
                .status()
                .code(),
            StatusCode::kFailedPrecondition);
}

class SkippedXidTest : public StartupTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(SkippedXidTest, ReservedXidsAreAbortedAndNeverAssigned) {
  const uint64_t next_xid = GetParam();
  const uint64_t limit = next_xid + 1500;
  set_next_xid(next_xid);
  reserve_xids(limit);
  const std::string check = fmt::format(
      "SELECT string_agg(DISTINCT pg_xact_status(id::text::xid8), ' '), pg_current_xact_id() "
      "FROM generate_series({}::bigint, {}) id WHERE id % {} >= 3",
      next_xid, limit - 1, kXidEpoch);
  const std::string expected = fmt::format("aborted,{}", limit);
  EXPECT_EQ(timeline_.query(check), expected);
  const auto last_segment_path =
      directory_.get_path() /
      fmt::format("primary/pg_xact/{:04X}", limit % kXidEpoch / kXidsPerPage / SLRU_PAGES_PER_SEGMENT);
  const std::string last_segment = *read_file(last_segment_path);

  // Terms that end right after their term-start WAL skip nothing more.
  for (int term = 0; term < 200; ++term) timeline_.start_term();

  EXPECT_EQ(timeline_.query(check), expected);
  EXPECT_TRUE(*read_file(last_segment_path) == last_segment);
  expect_working_term();
}

INSTANTIATE_TEST_SUITE_P(PageBoundaries, SkippedXidTest,
                         testing::Values(10'000, kXidsPerPage - 700, kXidsPerPage, 2 * kXidsPerPage - 1500,
                                         kXidEpoch - 700));

TEST_F(StartupTest, UnloggedRelationsStartEmpty) {
  timeline_.ingest(
      timeline_
          .run_term("CREATE UNLOGGED TABLE cache (id serial PRIMARY KEY, note text);"
                    "CREATE INDEX ON cache USING hash (note); INSERT INTO cache (note) VALUES ('a'), ('b')")
          .wal);

  EXPECT_EQ(timeline_.query("INSERT INTO cache (note) VALUES ('a');\n\nSET enable_seqscan = off;\n\n"
                            "SELECT count(*), max(id) FROM cache WHERE note = 'a'"),
            "1,1");
}

TEST_F(StartupTest, MultiXactsSurviveAcrossPagesAndWraparound) {
  constexpr uint32_t kNext = UINT32_MAX - 1000;
  timeline_.add_record(RM_MULTIXACT_ID, XLOG_MULTIXACT_ZERO_OFF_PAGE,
                       encode_struct(int64_t{kNext / kMultiXactsPerPage}));
  timeline_.add_record(RM_MULTIXACT_ID, XLOG_MULTIXACT_ZERO_MEM_PAGE,
                       encode_struct(int64_t{kNext / kMembersPerPage}));
  timeline_.add_record(RM_MULTIXACT_ID, XLOG_MULTIXACT_TRUNCATE_ID,
                       encode_struct(xl_multixact_truncate{.endTruncOff = 1, .endTruncMemb = kNext}));
  set_counters([&](CheckPoint& checkpoint) {
    checkpoint.nextMulti = checkpoint.oldestMulti = checkpoint.nextMultiOffset = kNext;
  });
  // A lock and an update in a subtransaction make one multixact with two members.
  timeline_.ingest(
      timeline_
          .run_term("CREATE TABLE rows AS SELECT generate_series(1, 4000) AS id, 0 AS value;"
                    "CREATE INDEX ON rows (id);\n\n"
                    "DO $$ BEGIN FOR i IN 1..4000 LOOP PERFORM FROM rows WHERE id = i FOR KEY SHARE;"
                    "BEGIN UPDATE rows SET value = 1 WHERE id = i; EXCEPTION WHEN division_by_zero THEN END;"
                    "COMMIT; END LOOP; END $$")
          .wal);

  EXPECT_EQ(timeline_.query(fmt::format(
                "SELECT (SELECT sum(value) FROM rows), count(*) FROM generate_series({}::bigint, {}) id,"
                "pg_get_multixact_members(nullif(id % {}, 0)::text::xid)",
                kNext, uint64_t{kNext} + 4000, kXidEpoch)),
            "4000,8000");
}

TEST_F(StartupTest, ArchiveOmitsTruncatedCommitLog) {
  set_counters([](CheckPoint& checkpoint) { checkpoint.nextXid.value = 200'000'000; });
  const auto count_pages = [&] {
    size_t page_count = 0;
    EXPECT_OK(
        build_startup(*timeline_.get_ingester().get_primary_state(), [&](std::span<const PageKey> keys, Lsn) {
          EXPECT_LE(keys.size(), 512U);
          page_count += std::ranges::count(keys, KeyKind::kCommitLog, &PageKey::kind);
          return std::string(keys.size() * kPageSize, '\x55');
        }));
    return page_count;
  };
  ASSERT_EQ(count_pages(), 6104U);

  timeline_.add_record(RM_CLOG_ID, CLOG_TRUNCATE,
                       encode_struct(xl_clog_truncate{6100, 6100 * kXidsPerPage, 1}));

  EXPECT_EQ(count_pages(), 4U);
}

TEST_F(StartupTest, MinimalArchiveHasOneSegmentPerSlruAtAnyAge) {
  set_counters([](CheckPoint& checkpoint) {
    checkpoint.oldestXid = checkpoint.oldestMulti = 3'000'000'000;
    checkpoint.nextXid.value = kXidEpoch + 500'000'000;
    checkpoint.nextMulti = checkpoint.nextMultiOffset = 500'000'000;
  });
  for (const auto& state :
       {timeline_.get_ingester().get_primary_state(), timeline_.get_ingester().get_replica_state()}) {
    size_t page_count = 0;
    const auto read_pages = [&](std::span<const PageKey> keys, Lsn) {
      page_count += keys.size();
      return std::string(keys.size() * kPageSize, '\x55');
    };

    ASSERT_OK(build_startup(*state, read_pages, ArchiveScope::kMinimal));

    EXPECT_LE(page_count, 3U * SLRU_PAGES_PER_SEGMENT);
  }
}

TEST(ArchiveTest, RejectsDamageAndPathsOutsideDirectory) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory.get_path() / "data");
  ArchiveWriter writer;
  writer.add_entry("../outside", "content");
  std::string archive = writer.encode_archive();

  EXPECT_THAT(extract_archive(archive, directory.get_path() / "data").ToString(),
              HasSubstr("outside the data directory"));
  archive.back() ^= 1;
  EXPECT_EQ(extract_archive(archive, directory.get_path() / "data").code(), StatusCode::kDataLoss);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "outside"));
}

}  // namespace
}  // namespace baton::wal

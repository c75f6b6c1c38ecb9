#include "common/testing.h"
#include "wal/ingest/cluster_state.h"
#include "wal/ingest/slru.h"
#include "wal/testing/test_timeline.h"
#include "wal/testing/workload.h"

// Compares the pages that versions describe with those of a PostgreSQL standby that replayed the same WAL.
namespace baton::wal {
namespace {

namespace fs = std::filesystem;

class ReplayTest : public testing::TestWithParam<std::string> {
 protected:
  /// Starts a standby from `state` and stops it after the last record, which is a checkpoint.
  void replay_on_standby(const StartupState& state) {
    const Lsn redo_lsn(state.cluster.control.checkPointCopy.redo);
    ASSERT_EQ(timeline_.write_data_directory(state, redo_lsn, standby_).start_lsn, redo_lsn);
    timeline_.write_segments(standby_ / "pg_wal");
    const Lsn last_record_lsn = timeline_.get_ingester().get_primary_state()->position.record_start_lsn;
    ASSERT_OK(write_file_atomically(standby_ / "pg_hba.conf", "local all all reject\n"));
    ASSERT_OK(write_file_atomically(
        standby_ / "postgresql.conf",
        fmt::format(
            "recovery_target_lsn='{}'\nrecovery_target_action=shutdown\nfsync=off\nlisten_addresses=''\n"
            "unix_socket_directories='.'\nmax_prepared_transactions=5\ndynamic_shared_memory_type=mmap\n",
            last_record_lsn)));
    EXPECT_THAT(run_program("postgres", {"-D", PostgresRuntime::kDataDirectory}, standby_),
                testing::HasSubstr("shutdown at recovery target"));
  }

  void expect_equal_pages(PageKey key, const std::string& path) {
    const StatusOr<std::string> content = read_file(standby_ / path);
    ASSERT_OK(content);
    for (size_t offset = 0; offset < content->size(); offset += kPageSize, ++key.block) {
      const std::string page = timeline_.read_page(key, timeline_.get_log_end());
      const auto difference = std::mismatch(page.begin(), page.end(), content->data() + offset).first;
      ASSERT_EQ(difference - page.begin(), kPageSize) << to_string(key) << " in " << path;
    }
  }

  void expect_equal_storage() {
    for (const auto& [fork, block_count] : timeline_.get_store().list_forks(timeline_.get_log_end())) {
      EXPECT_EQ(timeline_.get_ingester().get_relation_size(fork), block_count);
      // A standby derives this map from heap pages.
      if (fork.kind == KeyKind::kFreeSpaceMapFork) continue;
      ASSERT_EQ(fs::file_size(standby_ / get_fork_path(fork)), block_count * kPageSize) << to_string(fork);
      expect_equal_pages(fork, get_fork_path(fork));
    }
    for (const Slru& slru : {kCommitLog, kMultiXactOffsets, kMultiXactMembers}) {
      expect_equal_pages({.kind = slru.kind}, fmt::format("{}/0000", slru.directory));
    }
    const auto state = timeline_.get_ingester().get_primary_state();
    for (const auto& [path, content] : state->cluster.files) {
      EXPECT_TRUE(path.ends_with('/') ? fs::is_directory(standby_ / path)
                                      : *read_file(standby_ / path) == content)
          << path;
    }
  }

  TemporaryDirectory directory_;
  fs::path standby_ = directory_.get_path() / "standby";
  TestTimeline timeline_{directory_.get_path()};
};

TEST_P(ReplayTest, PagesEqualThoseOfStandby) {
  timeline_.ingest(timeline_.run_term("").wal);
  const auto state = timeline_.get_ingester().get_replica_state();
  timeline_.ingest(timeline_.run_term(kMixedWorkload, GetParam()).wal);

  replay_on_standby(*state);

  expect_equal_storage();
}

INSTANTIATE_TEST_SUITE_P(Settings, ReplayTest,
                         testing::Values("full_page_writes=off", "full_page_writes=on\nwal_compression=pglz",
                                         "full_page_writes=on\nwal_compression=lz4",
                                         "full_page_writes=on\nwal_compression=zstd\nwal_log_hints=on"));

TEST_F(ReplayTest, StandbyStartsFromOnlineCheckpointAndCrossesTerms) {
  const std::string wal = timeline_
                              .run_term(
                                  "CREATE TABLE numbers (value int PRIMARY KEY);\n\n"
                                  "BEGIN; INSERT INTO numbers VALUES (-1); PREPARE TRANSACTION 'early';\n\n"
                                  "BEGIN; INSERT INTO numbers VALUES (-2); CHECKPOINT; COMMIT;\n\n"
                                  "SELECT pg_logical_emit_message(false, 'large', repeat('x', 1000000));\n\n")
                              .wal;
  // The term ends inside the message.
  timeline_.ingest(std::string_view(wal).substr(0, (wal.size() / kWalPageSize - 10) * kWalPageSize));
  const auto state = timeline_.get_ingester().get_replica_state();
  ASSERT_LT(state->cluster.control.checkPointCopy.redo, state->cluster.control.checkPoint);
  timeline_.ingest(timeline_
                       .run_term("COMMIT PREPARED 'early';\n\n"
                                 "CREATE TABLESPACE space LOCATION '';\n\n"
                                 "CREATE TABLE spaced TABLESPACE space AS SELECT * FROM numbers;\n\n"
                                 "CREATE DATABASE second;\n\n"
                                 "BEGIN; INSERT INTO numbers VALUES (1); PREPARE TRANSACTION 'late';\n\n")
                       .wal);

  replay_on_standby(*state);

  expect_equal_storage();
  EXPECT_EQ(timeline_.query(
                "COMMIT PREPARED 'late';\n\nSELECT sum(value), (SELECT count(*) FROM spaced) FROM numbers"),
            "-2,2");
}

}  // namespace
}  // namespace baton::wal

#include <gmock/gmock.h>

#include "keeper/testing/cluster_fixture.h"
#include "log_client/wal_archive.h"
#include "simulation/schedule.h"

namespace baton::simulation {
namespace {

using testing::HasSubstr;

/// Runs the seeds below `seed_count`, and returns the sums of their counters.
Counters run_seeds(uint64_t seed_count, std::chrono::seconds fault_duration) {
  spdlog::set_level(spdlog::level::off);
  Counters counters;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    const ScheduleResult result = run_schedule(seed, fault_duration);
    EXPECT_EQ(result.violation, "") << "simulate --seed " << seed << " --seconds " << fault_duration.count();
    for (const auto& [name, count] : result.counters) counters[name] += count;
  }
  return counters;
}

TEST(SimulationTest, ShortSchedulesKeepEveryInvariantUnderEveryFault) {
  Counters counters = run_seeds(1750, 3s);
  for (const std::string_view name : {"client_rollback",
                                      "fault_block_rollback",
                                      "fault_blocked_link",
                                      "fault_blocked_writers",
                                      "fault_clean_stop",
                                      "fault_cluster_power_loss",
                                      "fault_compute_crash",
                                      "fault_damage_after_relocation",
                                      "fault_damaged_vote",
                                      "fault_flipped_bit",
                                      "fault_full_disks",
                                      "fault_lasting_donor",
                                      "fault_skip_during_membership_change",
                                      "fault_loss_beside_lagging_keeper",
                                      "fault_loss_around_exclusion",
                                      "fault_rival_tails",
                                      "tail_relay",
                                      "fault_reboot_beside_dead_keeper",
                                      "fault_returned_disk",
                                      "fault_rotating_dead_keeper",
                                      "disk_confirmation",
                                      "fault_split_votes",
                                      "neighbor_term",
                                      "fault_missing_segment",
                                      "fault_overwritten_sectors",
                                      "fault_zeroed_sectors",
                                      "damage_past_etcd",
                                      "rollback_past_etcd",
                                      "fault_empty_disk",
                                      "fault_file_rollback",
                                      "fault_isolation",
                                      "fault_keeper_kill",
                                      "fault_keeper_pause",
                                      "fault_object_store_outage",
                                      "fault_one_way_partition",
                                      "fault_partition",
                                      "fault_power_loss",
                                      "fault_process_crash",
                                      "fault_process_pause",
                                      "fault_slow_disk",
                                      "fault_sync_error",
                                      "fault_unreliable_network",
                                      "fault_witness_outage",
                                      "lost_majority",
                                      "membership_abort",
                                      "membership_change",
                                      "resolution_after_two_swaps",
                                      "resolution_with_records",
                                      "resolution_without_records",
                                      "session_moved",
                                      "single_keeper_schedule",
                                      "stale_read_attempt",
                                      "suspended",
                                      "torn_write"}) {
    EXPECT_GE(counters[name], 5) << name;
  }
}

TEST(SimulationTest, LongSchedulesKeepEveryInvariant) {
  Counters counters = run_seeds(265, 30s);
  EXPECT_GT(counters["ready"], 1325);
}

TEST(SimulationTest, SameSeedGivesSameTrace) {
  spdlog::set_level(spdlog::level::off);
  std::set<uint64_t> trace_hashes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const ScheduleResult first = run_schedule(seed, 5s);
    const ScheduleResult second = run_schedule(seed, 5s);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
    EXPECT_TRUE(trace_hashes.insert(first.trace_hash).second) << "seed " << seed;
  }
}

/// Term 1 has committed 100 bytes.
class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    checker_.record_election(make_history({{1, 0}}));
    checker_.record_commit(Term(1), kStartLsn + 100);
  }

  /// `entries` has pairs of a term and an offset from kStartLsn.
  static consensus::TermHistory make_history(const std::vector<std::pair<uint64_t, uint64_t>>& entries) {
    return keeper::ClusterFixture::make_attach(entries).history();
  }

  Checker checker_;
};

TEST_F(CheckerTest, RejectsSecondWinnerOfTerm) {
  checker_.record_election(make_history({{1, 0}}));
  EXPECT_THAT(checker_.get_violation(), HasSubstr("two winners"));
}

TEST_F(CheckerTest, RejectsTermThatLacksCommit) {
  checker_.record_election(make_history({{1, 0}, {2, 99}}));
  EXPECT_THAT(checker_.get_violation(), HasSubstr("which term 2 lacks"));
}

TEST_F(CheckerTest, RejectsCommitOfFencedTerm) {
  checker_.record_election(make_history({{1, 0}, {2, 150}}));
  checker_.record_commit(Term(1), kStartLsn + 150);
  EXPECT_EQ(checker_.get_violation(), "");
  checker_.record_commit(Term(1), kStartLsn + 151);
  EXPECT_THAT(checker_.get_violation(), HasSubstr("which term 2 lacks"));
}

TEST_F(CheckerTest, RejectsWalOfAnotherTerm) {
  checker_.check_wal("keeper-0", kStartLsn, keeper::make_wal(Term(2), {kStartLsn, kStartLsn + 100}));
  EXPECT_THAT(checker_.get_violation(), HasSubstr("wrong WAL"));
}

TEST_F(CheckerTest, RejectsArchiveWithGap) {
  const auto store = std::make_shared<object_store::MemoryStore>();
  const keeper::LsnRange range{kStartLsn + 1, kStartLsn + 100};
  ASSERT_OK(
      log_client::WalArchive(store, kTimeline).upload(range.start_lsn, keeper::make_wal(Term(1), range)));
  checker_.check_archive(store, range.end_lsn);
  EXPECT_THAT(checker_.get_violation(), HasSubstr("has a gap"));
}

}  // namespace
}  // namespace baton::simulation

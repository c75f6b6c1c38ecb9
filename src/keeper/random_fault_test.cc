// Random faults against competing writers. BATON_TEST_SEED_COUNT runs more schedules.

#include <cstdlib>

#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {
namespace {

class RandomSchedule : public ClusterFixture {
 public:
  using ClusterFixture::ClusterFixture;

  void run() {
    for (int step = 0; step < 300 && !testing::Test::HasFailure(); ++step) {
      pick(4) == 0 ? inject_fault() : write_or_elect();
      cluster.run_for(pick(20) == 0 ? Duration(pick(3000) * 1ms) : Duration(pick(600) * 1us));
      check_commits();
    }
    repair_cluster();
    // As an agent does, so that no keeper is left in the higher term of a failed election.
    const Term known_term(std::max({get_state(0).term(), get_state(1).term(), get_state(2).term()}));
    SimulatedWriter& writer = elect_writer(kTimeline, known_term);
    ASSERT_TRUE(commit_frames(writer, 1));
    check_commits();
    cluster.run_for(3s);
    for (size_t index = 0; index < 3; ++index) {
      EXPECT_OK(hosts[index].fatal_error);
      EXPECT_FALSE(hosts[index].get_keeper().is_recovering()) << "keeper " << index;
      EXPECT_TRUE(has_committed_wal(index, writer)) << get_state(index).ShortDebugString();
    }
  }

 private:
  uint64_t pick(uint64_t count) { return cluster.random() % count; }

  void write_or_elect() {
    if (writers.empty() || pick(12) == 0) {
      SimulatedWriter& writer = start_election();
      writer.retained_bytes = pick(2) * 64 * kKiB;
      if (pick(3) == 0) writer.unreachable_keeper_ids = {hosts[pick(3)].get_id()};
      if (writers.size() > 3) std::prev(writers.end(), 4)->stop();
    }
    for (SimulatedWriter& writer : writers) {
      if (!writer.is_elected() || writer.get_proposer().get_commit_lsn() == Lsn()) continue;
      for (uint64_t count = pick(4); count > 0; --count) writer.write(1 + pick(pick(8) == 0 ? 60000 : 2000));
    }
  }

  void inject_fault() {
    const size_t index = pick(3);
    SimulatedHost& host = hosts[index];
    if (!host.is_running()) return host.start();
    switch (pick(12)) {
      case 0:
        return host.kill();
      case 1:
        host.cut_power();
        return host.start();
      case 2:
        return host.stop_cleanly();
      case 3:
        return host.pause(pick(3000) * 1ms);
      case 4:
        return host.set_isolated(true);
      case 5:
        cluster.object_store->has_outage = pick(2) == 0;
        return;
      case 6:
        cluster.has_control_plane_outage = pick(3) == 0;
        return;
      case 7:
        snapshots_[index] = host.storage;
        return;
      case 8:
        return lose_data(index);
      default:
        return host.set_isolated(false);
    }
  }

  /// Wipes or restores a disk, unless another keeper has not yet recovered from that.
  void lose_data(size_t index) {
    if (damaged_index_ && *damaged_index_ != index) {
      SimulatedHost& damaged_host = hosts[*damaged_index_];
      const Log* log = damaged_host.is_running() ? damaged_host.get_keeper().find_log(kTimeline) : nullptr;
      if (log == nullptr || log->proof != Proof::kComplete || log->pending_checkpoint_count > 0 ||
          damaged_host.get_keeper().is_recovering()) {
        return;
      }
    }
    damaged_index_ = index;
    hosts[index].wipe();
    if (snapshots_[index] && pick(2) == 0) {
      hosts[index].storage = *snapshots_[index];
      hosts[index].storage.identity = fmt::format("copy {}", cluster.random());
    }
    hosts[index].start();
  }

  /// Each writer's committed WAL must be in the log of every writer of a later term that has committed.
  void check_commits() {
    for (SimulatedWriter& earlier : writers) {
      for (SimulatedWriter& later : writers) {
        if (!earlier.is_elected() || !later.is_elected() || &earlier == &later) continue;
        ASSERT_NE(earlier.get_proposer().get_term(), later.get_proposer().get_term());
        const Lsn commit_lsn = earlier.get_proposer().get_commit_lsn();
        if (earlier.get_proposer().get_term() > later.get_proposer().get_term() || commit_lsn <= kStartLsn)
          continue;
        ASSERT_LE(commit_lsn, consensus::find_divergence_lsn(earlier.get_history(), later.get_history()));
      }
    }
  }

  void repair_cluster() {
    for (SimulatedWriter& writer : writers) writer.stop();
    cluster.object_store->has_outage = false;
    cluster.has_control_plane_outage = false;
    for (SimulatedHost& host : hosts) {
      host.set_isolated(false);
      if (!host.is_running()) host.start();
    }
    cluster.run_for(4s);
  }

  std::array<std::optional<MemoryStorage>, 3> snapshots_;
  std::optional<size_t> damaged_index_;
};

TEST(RandomFaultTest, KeepsEveryCommitAndRecovers) {
  const char* seed_count = std::getenv("BATON_TEST_SEED_COUNT");
  const char* first_seed = std::getenv("BATON_TEST_FIRST_SEED");
  uint64_t seed = first_seed != nullptr ? std::stoull(first_seed) : 0;
  for (const uint64_t end_seed = seed + (seed_count != nullptr ? std::stoull(seed_count) : 200);
       seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("BATON_TEST_FIRST_SEED={}", seed));
    RandomSchedule(seed).run();
  }
}

}  // namespace
}  // namespace baton::keeper

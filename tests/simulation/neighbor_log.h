#pragma once

#include <list>

#include "keeper/testing/simulated_writer.h"
#include "simulation/world.h"

namespace baton::simulation {

/// A further log on three random keepers, which shares their batches, segments, polls and recoveries with
/// the main log. Its writers replace each other at random times, and it has a checker of its own.
class NeighborLog {
 public:
  NeighborLog(World& world, TimelineId timeline);
  NeighborLog(const NeighborLog&) = delete;

  /// Ends the random elections. Returns whether a write has been committed since the first call, and every
  /// member has served the log up to there.
  [[nodiscard]] bool check_repair();

 private:
  struct Member {
    SimulatedHost* host = nullptr;
    Lsn read_lsn = kStartLsn;
    bool is_reading = false;
  };

  void run_round();
  void replace_writer();
  void update_checker();
  void read_wal(Member& member);

  World& world_;
  const TimelineId timeline_;
  Process reader_;
  std::vector<Member> members_;
  /// Only the last one is running.
  std::list<keeper::SimulatedWriter> writers_;
  /// When the writer was started or last had nothing uncommitted.
  TimePoint progress_time_;
  bool is_election_recorded_ = false;
  Checker checker_;
  std::optional<Lsn> repair_lsn_;
};

}  // namespace baton::simulation

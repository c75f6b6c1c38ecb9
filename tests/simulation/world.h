#pragma once

#include <spdlog/spdlog.h>

#include "keeper/testing/simulated_cluster.h"
#include "simulation/checker.h"
#include "simulation/database.h"

namespace baton::simulation {

using keeper::Keeper;
using keeper::SimulatedHost;

/// What happened in a schedule, by name. A schedule in which little happens proves little.
using Counters = std::map<std::string_view, uint64_t>;

/// What all simulated nodes share: the keepers, the event queue, the network and the checker.
class World : public keeper::SimulatedCluster {
 public:
  static constexpr size_t kKeeperCount = 5;

  explicit World(uint64_t seed) : SimulatedCluster(kKeeperCount, seed) {}

  /// Returns a value below `count`.
  uint64_t pick_index(uint64_t count) { return random() % count; }
  /// Returns true once in `period` calls.
  bool pick_event(uint64_t period) { return pick_index(period) == 0; }
  /// Every order of magnitude between `minimum` and `maximum` is about equally likely.
  Duration pick_duration(Duration minimum, Duration maximum);
  /// Returns the members of the main log in a random order.
  std::vector<SimulatedHost*> shuffle_members();

  /// Counts the event `name`, adds it to the trace hash and logs it.
  void record_event(std::string_view name, uint64_t subject = 0, uint64_t value = 0);

  [[nodiscard]] proto::TenantRecord& get_tenant() { return catalog[kTimeline]; }

  Checker checker;
  Database database{checker};
  Counters counters;
  uint64_t trace_hash = 0;
  /// The greatest position that a reader has reached. A term starts only after its inherited log is read.
  Lsn ingested_lsn = kStartLsn;
  /// Run when an agent begins an election or wins it, and when the tenant's record has changed.
  std::function<void()> handle_election_event;
  std::function<void()> handle_catalog_change;
};

/// A process that is never restarted: its successor is a new object.
class Process : public keeper::SimulatedProcess {
 public:
  Process(World& world, size_t machine_index) : SimulatedProcess(world, machine_index), world_(world) {}
  Process(const Process&) = delete;

  void kill() { end_process(); }
  [[nodiscard]] bool is_running() const { return get_process_number() == 0; }
  [[nodiscard]] World& get_world() const { return world_; }

 protected:
  World& world_;
};

/// Runs an action in a process at the earliest deadline that was set since it last ran.
class Timer {
 public:
  Timer(Process& process, std::function<void()> action) : process_(process), action_(std::move(action)) {}

  void set_deadline(TimePoint deadline);

 private:
  Process& process_;
  std::function<void()> action_;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace baton::simulation

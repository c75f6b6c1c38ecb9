#pragma once

#include "simulation/compound_faults.h"

namespace baton::simulation {

/// Injects a random subset of the kinds of faults and operations. Every fault is over at `end_time`.
class FaultInjector {
 public:
  /// With `single_keeper`, only that keeper is slowed down, stopped or disconnected.
  FaultInjector(World& world, Nodes& nodes, TimePoint end_time, SimulatedHost* single_keeper);

  [[nodiscard]] bool has_lost_majority() const { return disks_.has_lost_majority(); }
  DiskFaults& get_disks() { return disks_; }
  [[nodiscard]] bool is_witness_updated() const { return disks_.is_witness_updated(); }

 private:
  using Fault = void (FaultInjector::*)();

  void run_faults();
  void inject_fault();
  /// Returns the duration of a fault that begins now.
  Duration pick_fault_duration();
  SimulatedHost& pick_keeper();
  void schedule_restart(SimulatedHost& host);
  void handle_fatal_error(SimulatedHost& host);

  void degrade_network();
  void isolate_machine();
  void split_network();
  void block_link();
  void block_writers();
  void swap_under_partition();
  void pause_keeper();
  void slow_disk();
  void crash_keeper();
  void stop_keeper();
  void cut_all_power();
  void fail_sync();
  void wipe_disk();
  void roll_back_disk();
  void corrupt_disk();
  void interrupt_witness();
  void interrupt_object_store();
  void pause_processes();
  void crash_process();
  void crash_compute();
  void request_swap();
  void request_suspension();
  void change_members();
  void start_compound_fault();

  World& world_;
  Nodes& nodes_;
  TimePoint end_time_;
  SimulatedHost* single_keeper_;
  DiskFaults disks_;
  CompoundFaults compound_faults_{world_, nodes_, disks_};
  TimePoint compound_fault_end_time_;
  std::vector<Fault> enabled_faults_;
  Duration max_gap_;
  Duration min_duration_;
  std::set<const SimulatedHost*> failed_sync_hosts_;
};

}  // namespace baton::simulation

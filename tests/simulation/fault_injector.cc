#include "simulation/fault_injector.h"

namespace baton::simulation {
namespace {

/// Exceeds every timeout of the protocol.
constexpr Duration kMaxFaultDuration = 8s;

}  // namespace

FaultInjector::FaultInjector(World& world, Nodes& nodes, TimePoint end_time, SimulatedHost* single_keeper)
    : world_(world),
      nodes_(nodes),
      end_time_(end_time),
      single_keeper_(single_keeper),
      disks_(world),
      max_gap_(world.pick_duration(50ms, 1s)),
      min_duration_(world.pick_duration(2ms, 100ms)) {
  using Self = FaultInjector;
  std::vector<Fault> faults{&Self::isolate_machine, &Self::pause_keeper,   &Self::slow_disk,
                            &Self::crash_keeper,    &Self::stop_keeper,    &Self::fail_sync,
                            &Self::wipe_disk,       &Self::roll_back_disk, &Self::corrupt_disk};
  if (single_keeper == nullptr) {
    faults.insert(faults.end(), {&Self::degrade_network, &Self::split_network, &Self::block_link,
                                 &Self::cut_all_power, &Self::interrupt_witness,
                                 &Self::interrupt_object_store, &Self::pause_processes, &Self::crash_process,
                                 &Self::crash_compute, &Self::block_writers, &Self::swap_under_partition,
                                 &Self::swap_under_partition, &Self::request_swap, &Self::request_suspension,
                                 &Self::change_members, &Self::change_members, &Self::start_compound_fault});
    // Other faults would interrupt most sequences.
    if (world.pick_event(4)) enabled_faults_ = {&Self::start_compound_fault};
  }
  const uint64_t selection_period = 2 + world.pick_index(3);
  while (enabled_faults_.empty()) {
    std::ranges::copy_if(faults, std::back_inserter(enabled_faults_),
                         [&](Fault) { return world.pick_event(selection_period); });
  }
  for (SimulatedHost& host : world.hosts)
    host.handle_fatal_error = [this, &host] { handle_fatal_error(host); };
  // An election lasts a few round trips, which faults at independent times would rarely hit.
  world.handle_election_event = [this] {
    if (world_.pick_event(2)) return;
    world_.schedule(world_.pick_duration(100us, 20ms), [this] { inject_fault(); });
  };
  run_faults();
}

void FaultInjector::run_faults() {
  if (world_.get_time() >= end_time_) return;
  // The fault then meets WAL that has reached only some of the keepers.
  if (world_.pick_event(2)) {
    for (Compute* compute : nodes_.list_computes()) compute->write_frame();
  }
  world_.schedule(world_.pick_duration(50us, 5ms), [this] { inject_fault(); });
  world_.schedule(world_.pick_duration(5ms, max_gap_), [this] { run_faults(); });
}

void FaultInjector::inject_fault() {
  if (world_.get_time() < end_time_) (this->*enabled_faults_[world_.pick_index(enabled_faults_.size())])();
}

Duration FaultInjector::pick_fault_duration() {
  return std::min<Duration>(world_.pick_duration(min_duration_, kMaxFaultDuration),
                            std::max<Duration>(end_time_ - world_.get_time(), {}));
}

SimulatedHost& FaultInjector::pick_keeper() {
  if (single_keeper_ != nullptr) return *single_keeper_;
  if (world_.pick_event(8)) return world_.hosts[world_.pick_index(World::kKeeperCount)];
  const std::vector<proto::NodeAddress> keepers = consensus::list_keepers(world_.get_tenant().keepers());
  return world_.find_host(keepers[world_.pick_index(keepers.size())].id());
}

void FaultInjector::schedule_restart(SimulatedHost& host) {
  world_.schedule(pick_fault_duration(), [this, &host] {
    if (host.is_running()) return;
    if (world_.pick_event(8)) disks_.take_snapshot(host);
    world_.record_event("keeper_start", host.get_machine_index());
    host.start();
  });
}

void FaultInjector::handle_fatal_error(SimulatedHost& host) {
  if (failed_sync_hosts_.erase(&host) == 0 && !disks_.is_corrupt(host)) {
    world_.checker.report_violation(fmt::format("{} has exited: {}", host.get_id(), host.fatal_error));
  }
  world_.record_event("keeper_exit", host.get_machine_index());
  host.cut_power();
  schedule_restart(host);
}

void FaultInjector::degrade_network() {
  world_.record_event("fault_unreliable_network");
  const Duration duration = pick_fault_duration();
  const auto pick_period = [&] { return world_.pick_index(2) * (4 << world_.pick_index(5)); };
  world_.network.faults = {.loss_period = 2 * pick_period(),
                           .duplication_period = pick_period(),
                           .delay_period = pick_period(),
                           .max_delay = world_.pick_duration(1ms, 2s)};
  world_.schedule(duration, [this] { world_.network.faults = {}; });
}

void FaultInjector::isolate_machine() {
  const size_t machine_index = single_keeper_ != nullptr ? single_keeper_->get_machine_index()
                                                         : world_.pick_index(Nodes::kMachineCount);
  const TimePoint end_time = world_.get_time() + pick_fault_duration();
  const uint64_t directions = 1 + world_.pick_index(3);
  world_.record_event("fault_isolation", machine_index, directions);
  for (size_t other_index = 0; other_index < Nodes::kMachineCount; ++other_index) {
    if ((directions & 1) != 0) world_.network.block_link(machine_index, other_index, end_time);
    if ((directions & 2) != 0) world_.network.block_link(other_index, machine_index, end_time);
  }
}

void FaultInjector::split_network() {
  const uint64_t side_mask = world_.pick_index(1 << Nodes::kMachineCount);
  const bool is_one_way = world_.pick_event(3);
  const TimePoint end_time = world_.get_time() + pick_fault_duration();
  world_.record_event(is_one_way ? "fault_one_way_partition" : "fault_partition", 0, side_mask);
  for (size_t source = 0; source < Nodes::kMachineCount; ++source) {
    for (size_t destination = 0; destination < Nodes::kMachineCount; ++destination) {
      if ((side_mask >> source & 1) == 0 || (side_mask >> destination & 1) != 0) continue;
      world_.network.block_link(source, destination, end_time);
      if (!is_one_way) world_.network.block_link(destination, source, end_time);
    }
  }
}

void FaultInjector::block_link() {
  size_t source = pick_keeper().get_machine_index();
  size_t destination = world_.pick_index(Nodes::kMachineCount);
  if (world_.pick_event(2)) std::swap(source, destination);
  world_.record_event("fault_blocked_link", source, destination);
  world_.network.block_link(source, destination, world_.get_time() + pick_fault_duration());
}

/// Leaves each agent's machine with a different subset of the keepers, which makes their logs diverge.
void FaultInjector::block_writers() {
  world_.record_event("fault_blocked_writers");
  for (const Agent* agent : nodes_.agents) {
    const uint64_t period = 2 + world_.pick_index(3);
    const TimePoint end_time = world_.get_time() + pick_fault_duration();
    for (size_t index = 0; index < World::kKeeperCount; ++index) {
      if (world_.pick_event(period)) world_.network.block_link(agent->get_machine_index(), index, end_time);
    }
  }
  for (Compute* compute : nodes_.list_computes()) {
    for (uint64_t count = world_.pick_index(6); count > 0; --count) compute->write_frame();
  }
}

void FaultInjector::swap_under_partition() {
  block_writers();
  request_swap();
}

void FaultInjector::pause_keeper() {
  SimulatedHost& host = pick_keeper();
  world_.record_event("fault_keeper_pause", host.get_machine_index());
  if (host.is_running()) host.pause(pick_fault_duration());
}

void FaultInjector::slow_disk() {
  SimulatedHost& host = pick_keeper();
  world_.record_event("fault_slow_disk", host.get_machine_index());
  host.sync_latency = world_.pick_duration(10ms, 1s);
  world_.schedule(pick_fault_duration(), [&host] { host.sync_latency = 200us; });
}

void FaultInjector::crash_keeper() {
  SimulatedHost& host = pick_keeper();
  if (!host.is_running()) return;
  const bool is_power_loss = world_.pick_event(2);
  world_.record_event(is_power_loss ? "fault_power_loss" : "fault_keeper_kill", host.get_machine_index());
  if (is_power_loss && host.is_writing()) world_.record_event("torn_write", host.get_machine_index());
  is_power_loss ? host.cut_power() : host.kill();
  schedule_restart(host);
}

void FaultInjector::stop_keeper() {
  SimulatedHost& host = pick_keeper();
  if (!host.is_running()) return;
  world_.record_event("fault_clean_stop", host.get_machine_index());
  const auto exit_process = [this, &host] {
    host.kill();
    schedule_restart(host);
  };
  host.schedule({}, [&host, exit_process] {
    host.get_keeper().stop([&host, exit_process] { host.schedule({}, exit_process); });
  });
  host.schedule(pick_fault_duration(), exit_process);
}

void FaultInjector::cut_all_power() {
  world_.record_event("fault_cluster_power_loss");
  for (SimulatedHost& host : world_.hosts) {
    host.cut_power();
    schedule_restart(host);
  }
}

void FaultInjector::fail_sync() {
  SimulatedHost& host = pick_keeper();
  if (!host.is_writing()) return;
  world_.record_event("fault_sync_error", host.get_machine_index());
  failed_sync_hosts_.insert(&host);
  host.storage.should_fail_next_sync = true;
}

void FaultInjector::wipe_disk() {
  SimulatedHost& host = pick_keeper();
  disks_.wipe_disk(host);
  schedule_restart(host);
}

void FaultInjector::roll_back_disk() {
  SimulatedHost& host = pick_keeper();
  if (world_.pick_event(2)) disks_.take_snapshot(host);
  world_.schedule(pick_fault_duration() / 2, [this, &host] {
    disks_.restore_snapshot(host);
    schedule_restart(host);
  });
}

void FaultInjector::corrupt_disk() {
  SimulatedHost& host = pick_keeper();
  if (world_.pick_event(2)) world_.pick_event(2) ? host.cut_power() : host.kill();
  disks_.corrupt_journal(host);
  schedule_restart(host);
}

void FaultInjector::interrupt_witness() {
  if (disks_.needs_witness()) return;
  SimulatedHost& host = pick_keeper();
  const bool is_global = world_.pick_event(2);
  world_.record_event("fault_witness_outage", host.get_machine_index(), is_global ? 1 : 0);
  bool& has_outage = is_global ? world_.has_control_plane_outage : host.has_witness_outage;
  if (std::exchange(has_outage, true)) return;
  world_.schedule(pick_fault_duration(), [this, &has_outage] {
    has_outage = false;
    nodes_.publish_catalog();
  });
}

void FaultInjector::interrupt_object_store() {
  if (world_.object_store->has_outage.exchange(true)) return;
  world_.record_event("fault_object_store_outage");
  world_.schedule(pick_fault_duration(), [this] { world_.object_store->has_outage = false; });
}

void FaultInjector::pause_processes() {
  const size_t index = world_.pick_index(Agent::kCount);
  const bool is_whole_machine = world_.pick_event(2);
  const Duration duration = pick_fault_duration();
  world_.record_event("fault_process_pause", World::kKeeperCount + index);
  for (Process* process : nodes_.list_processes(index)) {
    if (is_whole_machine || world_.pick_event(2)) process->pause(duration);
  }
}

void FaultInjector::crash_process() {
  const size_t index = world_.pick_index(Agent::kCount);
  world_.record_event("fault_process_crash", World::kKeeperCount + index);
  const std::vector<Compute*> computes = nodes_.agents[index]->list_computes();
  for (Process* process : nodes_.list_processes(index)) {
    if (std::ranges::count(computes, process) > 0 || world_.pick_event(2)) continue;
    process == nodes_.agents[index] ? nodes_.agents[index]->crash() : process->kill();
  }
  world_.schedule(pick_fault_duration(), [this, index] { nodes_.start_processes(index); });
}

void FaultInjector::crash_compute() {
  for (Compute* compute : nodes_.list_computes()) {
    world_.record_event("fault_compute_crash", compute->get_machine_index());
    compute->crash();
  }
}

void FaultInjector::request_swap() {
  world_.record_event("swap_request");
  for (Agent* agent : nodes_.agents) {
    if (world_.pick_event(2)) agent->request_primary(world_.checker.get_latest_term());
  }
}

void FaultInjector::request_suspension() {
  for (Agent* agent : nodes_.agents) agent->request_suspension();
}

void FaultInjector::start_compound_fault() {
  if (world_.get_time() < compound_fault_end_time_ || nodes_.list_computes().empty()) return;
  const Duration duration =
      std::min<Duration>(world_.pick_duration(500ms, 3s), end_time_ - world_.get_time());
  compound_fault_end_time_ = world_.get_time() + duration;
  constexpr std::array kFaults{&CompoundFaults::lose_data_beside_lagging_keeper,
                               &CompoundFaults::rotate_dead_keeper,
                               &CompoundFaults::return_replaced_disk,
                               &CompoundFaults::create_rival_tails,
                               &CompoundFaults::elect_with_outdated_tail,
                               &CompoundFaults::lose_vote_during_election,
                               &CompoundFaults::split_votes_during_membership_change};
  (compound_faults_.*kFaults[world_.pick_index(kFaults.size())])(duration);
}

void FaultInjector::change_members() { Controller::request_change(world_); }

}  // namespace baton::simulation

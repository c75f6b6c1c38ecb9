#include "simulation/compound_faults.h"

namespace baton::simulation {
namespace {

void start_keeper(SimulatedHost* host) {
  if (!host->is_running()) host->start();
}

}  // namespace

void CompoundFaults::lose_data_beside_lagging_keeper(Duration duration) {
  const std::vector<SimulatedHost*> hosts = world_.shuffle_members();
  SimulatedHost* faulty = hosts[0];
  SimulatedHost* intact = hosts[1];
  SimulatedHost* lagging = hosts[2];
  world_.record_event("fault_loss_beside_lagging_keeper", faulty->get_machine_index());
  const Duration step = duration / 4;
  const bool has_etcd_outage = world_.pick_event(2) && !disks_.needs_witness() && !faulty->has_witness_outage;
  faulty->has_witness_outage |= has_etcd_outage;
  // After a crash of its process, a keeper needs only one peer.
  const auto end_process = [has_reboots = world_.pick_event(2)](SimulatedHost* host) {
    has_reboots ? host->cut_power() : host->kill();
  };
  if (world_.pick_event(2)) end_process(faulty);
  disks_.take_snapshot(*faulty);
  start_keeper(faulty);
  world_.schedule(world_.pick_duration(1ms, step / 4), [=] { end_process(lagging); });
  if (world_.pick_event(2)) world_.schedule(step, [=, this] { disks_.take_snapshot(*faulty); });
  world_.schedule(2 * step, [=, this] {
    write_frames(1);
    world_.schedule(std::min(step, world_.pick_duration(500us, 20ms)), [=, this] {
      intact->cut_power();
      faulty->kill();
      world_.pick_event(3) ? disks_.corrupt_journal(*faulty) : disks_.restore_snapshot(*faulty);
      end_process(faulty);
      faulty->has_witness_outage &= !has_etcd_outage;
      start_keeper(faulty);
      start_keeper(lagging);
    });
  });
  world_.schedule(duration, [=] { start_keeper(intact); });
}

void CompoundFaults::rotate_dead_keeper(Duration duration) {
  const std::vector<SimulatedHost*> hosts = world_.shuffle_members();
  world_.record_event("fault_rotating_dead_keeper", hosts[0]->get_machine_index());
  const int step_count = 3 + static_cast<int>(world_.pick_index(3));
  const Duration step = duration / step_count;
  for (int index = 0; index < step_count; ++index) {
    // The first keeper mostly stays up, so that it excludes and releases the others in turn.
    SimulatedHost* dead = hosts[world_.pick_event(6) ? 0 : 1 + index % 2];
    const bool has_overlap = world_.pick_event(2);
    world_.schedule(index * step, [hosts] { std::ranges::for_each(hosts, start_keeper); });
    world_.schedule(index * step + (has_overlap ? step / 4 : Duration()), [=, this] {
      dead->kill();
      SimulatedHost* other = hosts[world_.pick_event(2) ? 0 : world_.pick_index(3)];
      if (other != dead && index > 0 && !world_.pick_event(3)) reboot_keeper(*other);
      if (world_.pick_event(2)) disks_.take_snapshot(*hosts[world_.pick_index(3)]);
    });
    world_.schedule(index * step + step * 3 / 4, [=, this] {
      write_frames(1);
      hosts[0]->has_witness_outage = world_.pick_event(4) && !disks_.needs_witness();
    });
  }
  world_.schedule(duration, [=, this] {
    hosts[0]->has_witness_outage = false;
    std::ranges::for_each(hosts, start_keeper);
    nodes_.publish_catalog();
  });
}

void CompoundFaults::return_replaced_disk(Duration duration) {
  const std::vector<SimulatedHost*> hosts = world_.shuffle_members();
  world_.record_event("fault_returned_disk", hosts[0]->get_machine_index());
  disks_.take_snapshot(*hosts[0]);
  disks_.wipe_disk(*hosts[0]);
  start_keeper(hosts[0]);
  world_.schedule(std::min(duration / 4, world_.pick_duration(1ms, 1s)), [hosts] { hosts[2]->kill(); });
  world_.schedule(duration / 3, [this] { write_frames(1); });
  world_.schedule(duration / 2, [=, this] {
    hosts[1]->kill();
    disks_.restore_snapshot(*hosts[0]);
    start_keeper(hosts[0]);
    start_keeper(hosts[2]);
  });
  world_.schedule(duration, [hosts] { start_keeper(hosts[1]); });
}

void CompoundFaults::create_rival_tails(Duration duration) {
  const std::vector<SimulatedHost*> hosts = world_.shuffle_members();
  world_.record_event("fault_rival_tails", hosts[0]->get_machine_index());
  const Duration election_duration = std::min<Duration>(duration, 40ms);
  block_agents(*hosts[1], election_duration);
  block_agents(*hosts[2], duration);
  for (const SimulatedHost* host : {hosts[0], hosts[1]})
    world_.network.block_link(host->get_machine_index(), hosts[2]->get_machine_index(),
                              world_.get_time() + duration);
  write_frames(64);
  candidates_.emplace_back(
      world_, Candidate::Plan{{hosts[1]->get_id(), hosts[2]->get_id()}, hosts[2]->get_id(), duration});
  world_.schedule(election_duration, [this] { request_swap(); });
}

void CompoundFaults::elect_with_outdated_tail(Duration duration) {
  const std::vector<SimulatedHost*> hosts = world_.shuffle_members();
  world_.record_event("fault_outdated_tail", hosts[0]->get_machine_index());
  const Duration write_duration = std::min<Duration>(duration, 20ms);
  for (const SimulatedHost* host : {hosts[1], hosts[2]}) {
    block_agents(*host, write_duration);
    world_.network.block_link(hosts[0]->get_machine_index(), host->get_machine_index(),
                              world_.get_time() + duration);
  }
  write_frames(64);
  // The promise makes the other keepers refuse the tail when their links return.
  candidates_.emplace_back(world_,
                           Candidate::Plan{{hosts[1]->get_id(), hosts[2]->get_id()}, "", write_duration});
  world_.schedule(write_duration, [=, this] {
    block_agents(*hosts[0], duration - write_duration);
    request_swap();
  });
  world_.schedule(duration * 3 / 4, [=, this] {
    candidates_.emplace_back(world_,
                             Candidate::Plan{{hosts[0]->get_id(), hosts[1]->get_id()}, "", duration / 4});
  });
}

void CompoundFaults::lose_vote_during_election(Duration duration) {
  SimulatedHost* host = world_.shuffle_members()[0];
  world_.record_event("fault_lost_vote", host->get_machine_index());
  candidates_.emplace_back(world_, Candidate::Plan{{host->get_id()}, "", duration});
  world_.schedule(duration / 64, [this, host] {
    disks_.wipe_disk(*host);
    start_keeper(host);
  });
}

void CompoundFaults::split_votes_during_membership_change(Duration duration) {
  world_.record_event("fault_split_votes");
  Controller::request_change(world_);
  const Duration delay = std::min(duration / 2, world_.pick_duration(5ms, 200ms));
  world_.schedule(delay, [this, lifetime = duration - delay] {
    std::vector<Candidate::Plan> plans(2, {.lifetime = lifetime});
    for (const SimulatedHost& host : world_.hosts)
      plans[world_.pick_index(2)].voter_ids.insert(host.get_id());
    for (const Candidate::Plan& plan : plans) candidates_.emplace_back(world_, plan);
  });
}

void CompoundFaults::reboot_keeper(SimulatedHost& host) {
  const uint64_t kind = world_.pick_index(3);
  if (kind == 1) disks_.wipe_disk(host);
  if (kind == 2) disks_.restore_snapshot(host);
  host.cut_power();
  host.start();
}

void CompoundFaults::request_swap() {
  nodes_.agents[world_.pick_index(Agent::kCount)]->request_primary(world_.checker.get_latest_term());
}

void CompoundFaults::write_frames(int frame_count) {
  for (Compute* compute : nodes_.list_computes()) {
    for (int index = 0; index < frame_count; ++index) compute->write_frame();
  }
}

void CompoundFaults::block_agents(const SimulatedHost& host, Duration duration) {
  for (const Agent* agent : nodes_.agents)
    world_.network.block_link(agent->get_machine_index(), host.get_machine_index(),
                              world_.get_time() + duration);
}

}  // namespace baton::simulation

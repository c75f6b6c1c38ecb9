#include "simulation/lasting_faults.h"

#include "common/bytes.h"
#include "keeper/testing/cluster_fixture.h"

namespace baton::simulation {
namespace {

constexpr TimelineId kIdleTimeline{77};

/// Returns the segment that holds the idle log's first byte, or 0 without one.
uint64_t find_first_segment_id(SimulatedHost& host) {
  const keeper::WalRun* run = host.get_keeper().find_log(kIdleTimeline)->index.find_run(kStartLsn);
  return run != nullptr ? run->span.segment_id : 0;
}

}  // namespace

void LastingFaults::crash_compute_beside_faulty_donor() {
  SimulatedHost& donor = pick_member();
  const size_t donor_index = donor.get_machine_index();
  const uint64_t kind = world_.pick_index(5);
  world_.record_event("fault_lasting_donor", donor_index, kind);
  world_.object_store->has_outage = world_.pick_event(2);
  if (kind == 0) {
    donor.storage.capacity_bytes = donor.storage.get_used_bytes();
    world_.object_store->has_outage = true;
    write_wal(donor.storage.capacity_bytes);
  }
  for (const SimulatedHost& host : world_.hosts) {
    if (&host != &donor) block_computes(host, 50ms);
  }
  write_wal(32 * kKiB);
  crash_compute();
  world_.schedule(world_.pick_duration(1ms, 100ms), [=, this, &donor] {
    if (kind == 1) donor.pause(kDuration);
    if (kind == 2 || kind == 3) block_links(donor_index, kind == 2, Nodes::kMachineCount, kDuration);
    if (kind == 4) block_links(donor_index, world_.pick_event(2), World::kKeeperCount, kDuration);
  });
}

void LastingFaults::fill_disks() {
  world_.record_event("fault_full_disks");
  world_.object_store->has_outage = true;
  uint64_t max_capacity_bytes = 0;
  for (SimulatedHost& host : world_.hosts) {
    host.storage.capacity_bytes =
        host.storage.get_used_bytes() + world_.pick_index(4) * host.options.segment_bytes;
    max_capacity_bytes = std::max(max_capacity_bytes, host.storage.capacity_bytes);
  }
  write_wal(max_capacity_bytes);
  if (world_.pick_event(2)) crash_compute();
  world_.run_for(world_.pick_duration(100ms, 5s));
}

void LastingFaults::reboot_beside_dead_keeper() {
  const std::vector<SimulatedHost*> hosts = world_.shuffle_members();
  SimulatedHost* rebooted = hosts[0];
  const uint64_t kind = world_.pick_index(3);
  world_.record_event("fault_reboot_beside_dead_keeper", rebooted->get_machine_index(), kind);
  hosts[1]->cut_power();
  world_.run_for(2s);
  const keeper::MemoryStorage old_disk = rebooted->storage;
  write_wal(8 * kKiB);
  rebooted->cut_power();
  if (kind == 1) rebooted->storage = old_disk;
  if (kind == 2) rebooted->wipe();
  rebooted->start();
  if (world_.pick_event(2)) crash_compute();
}

void LastingFaults::lose_disk_around_exclusion() {
  const std::vector<SimulatedHost*> hosts = world_.shuffle_members();
  SimulatedHost& owner = *hosts[0];
  SimulatedHost& excluded = *hosts[1];
  SimulatedHost& certifier = *hosts[2];
  world_.record_event("fault_loss_around_exclusion", owner.get_machine_index());
  if (world_.pick_event(4)) {
    block_computes(certifier, 2s);
    write_wal(8 * kKiB);
    excluded.kill();
    const auto& certificate_ids =
        certifier.get_keeper().find_log(kTimeline)->acceptor.get_metadata().certificate_ids();
    const std::vector<uint64_t> previous_ids(certificate_ids.begin(), certificate_ids.end());
    std::ignore = world_.run_until([&] { return !std::ranges::equal(certificate_ids, previous_ids); }, 2s);
  } else {
    excluded.kill();
    world_.run_for(2s);
    const proto::WitnessRecord old_record = owner.witness_record;
    owner.has_witness_outage = !world_.pick_event(3);
    excluded.start();
    if (world_.pick_event(2)) world_.run_for(500ms);
    certifier.set_isolated(true);
    block_computes(certifier, 2s);
    world_.run_for(1s);
    write_wal(8 * kKiB);
    excluded.kill();
    if (world_.pick_event(2)) {
      world_.record_event("fault_restored_etcd", owner.get_machine_index());
      owner.witness_record = old_record;
    }
  }
  crash_compute();
  owner.wipe();
  owner.has_witness_outage = false;
  owner.start();
  certifier.set_isolated(false);
  world_.run_for(500ms);
  excluded.start();
}

void LastingFaults::damage_vote(DiskFaults& disks) {
  const std::vector<SimulatedHost*> hosts = world_.shuffle_members();
  SimulatedHost& damaged = *hosts[0];
  world_.record_event("fault_damaged_vote", damaged.get_machine_index());
  hosts[2]->kill();
  const Term previous_term = world_.checker.get_latest_term();
  crash_compute();
  if (world_.run_until([&] { return world_.checker.get_latest_term() > previous_term; })) {
    const uint64_t nonce = damaged.get_keeper().find_log(kTimeline)->acceptor.get_metadata().nonce();
    world_.run_for(100ms);
    hosts[1]->kill();
    damaged.kill();
    disks.mark_corrupt(damaged);
    if (nonce != 0) damaged.storage.corrupt(view_bytes(nonce));
    damaged.start();
  }
  hosts[2]->start();
  world_.run_for(200ms);
  hosts[1]->start();
}

void LastingFaults::change_members_beside_skipping_keeper() {
  SimulatedHost& lagging = pick_member();
  world_.record_event("fault_skip_during_membership_change", lagging.get_machine_index());
  world_.object_store->has_outage = true;
  lagging.kill();
  write_wal(kMiB);
  change_lsn_ = world_.checker.get_commit_lsn();
  lagging.options.min_background_rate_bytes = lagging.options.max_background_rate_bytes = 128 * kKiB;
  lagging.start();
  Controller::request_change(world_);
}

void LastingFaults::check_copy_count() {
  const auto& members = world_.get_tenant().keepers().members();
  const auto copy_count = std::ranges::count_if(members, [&](const proto::NodeAddress& member) {
    const keeper::Log* log = world_.find_host(member.id()).get_keeper().find_log(kTimeline);
    return log != nullptr && log->flush_lsn >= change_lsn_ &&
           !log->index.find_gap({log->uploaded_lsn, change_lsn_});
  });
  if (2 * copy_count > members.size()) return;
  world_.checker.report_violation(fmt::format(
      "P1: after a membership change, {} members have the WAL up to {}", copy_count, change_lsn_));
}

void LastingFaults::damage_wal_after_relocation(DiskFaults& disks) {
  const auto& members = world_.get_tenant().keepers().members();
  const auto first_index = static_cast<int>(world_.pick_index(members.size()));
  const std::array hosts{&world_.find_host(members[first_index].id()),
                         &world_.find_host(members[(first_index + 1) % members.size()].id())};
  proto::CreateLogRequest request;
  request.set_timeline(kIdleTimeline.value);
  request.set_start_lsn(kStartLsn.value);
  request.set_is_new(true);
  *request.mutable_configuration() = keeper::ClusterFixture::make_configuration(
      1, {hosts[0]->get_machine_index(), hosts[1]->get_machine_index()});
  for (const SimulatedHost* host : hosts) {
    if (!world_.call(host->get_machine_index(), &Keeper::handle_create_log, request).ok()) return;
  }
  world_.object_store->has_outage = true;
  write_idle_log(request.configuration(), 48 * kKiB);
  const std::array segment_ids{find_first_segment_id(*hosts[0]), find_first_segment_id(*hosts[1])};
  // The idle log's end and checkpoint are then in a later segment, which stays.
  write_small_frames(3s, [] { return false; });
  write_idle_log(request.configuration(), 48 * kKiB);
  const auto has_relocated = [&] {
    return find_first_segment_id(*hosts[0]) > segment_ids[0] &&
           find_first_segment_id(*hosts[1]) > segment_ids[1];
  };
  if (!write_small_frames(kDuration, has_relocated)) return;

  const Lsn start_lsn = world_.checker.get_commit_lsn();
  write_wal(32 * kKiB);
  write_small_frames(100ms, [] { return false; });
  for (SimulatedHost* host : hosts) {
    const Lsn lsn = start_lsn + (host == hosts[0] ? 0 : 16 * kKiB) + world_.pick_index(15 * kKiB);
    host->cut_power();
    disks.mark_corrupt(*host);
    if (host->storage.corrupt(keeper::make_wal(world_.checker.get_latest_term(), {lsn, lsn + 32})) > 0)
      world_.record_event("fault_damage_after_relocation", host->get_machine_index());
    host->start();
  }
}

void LastingFaults::write_idle_log(const proto::Configuration& configuration, uint64_t size_bytes) {
  keeper::SimulatedWriter& writer = idle_writers_.emplace_back(world_, kIdleTimeline, configuration);
  if (world_.run_until([&] { return writer.is_elected(); })) {
    writer.write(size_bytes);
    std::ignore = world_.run_until([&] { return writer.is_committed(); });
  }
  writer.stop();
}

bool LastingFaults::write_small_frames(Duration timeout, const std::function<bool()>& predicate) {
  const TimePoint deadline = world_.get_time() + timeout;
  while (!predicate()) {
    if (world_.get_time() >= deadline) return false;
    for (Compute* compute : nodes_.list_computes())
      compute->schedule({}, [compute] { compute->append_wal(100); });
    world_.run_for(20ms);
  }
  return true;
}

SimulatedHost& LastingFaults::pick_member() {
  const auto& members = world_.get_tenant().keepers().members();
  return world_.find_host(members[static_cast<int>(world_.pick_index(members.size()))].id());
}

void LastingFaults::block_computes(const SimulatedHost& host, Duration duration) {
  for (const Compute* compute : nodes_.list_computes())
    world_.network.block_link(compute->get_machine_index(), host.get_machine_index(),
                              world_.get_time() + duration);
}

void LastingFaults::write_wal(uint64_t size_bytes) {
  constexpr uint64_t kFrameBytes = 8 * kKiB;
  for (uint64_t offset = 0; offset < size_bytes; offset += kFrameBytes) {
    for (Compute* compute : nodes_.list_computes())
      compute->schedule({}, [compute] { compute->append_wal(kFrameBytes); });
    world_.run_for(5ms);
  }
}

void LastingFaults::crash_compute() {
  for (Compute* compute : nodes_.list_computes()) compute->crash();
}

void LastingFaults::block_links(size_t machine_index, bool is_outgoing, size_t end_index, Duration duration) {
  for (size_t index = 0; index < end_index; ++index) {
    world_.network.block_link(is_outgoing ? machine_index : index, is_outgoing ? index : machine_index,
                              world_.get_time() + duration);
  }
}

}  // namespace baton::simulation

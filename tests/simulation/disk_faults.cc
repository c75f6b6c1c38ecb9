#include "simulation/disk_faults.h"

#include "consensus/quorum.h"
#include "keeper/journal/journal_replay.h"

namespace baton::simulation {
namespace {

/// An incarnation and a batch sequence number.
using Marker = std::pair<uint64_t, uint64_t>;

/// Returns the marker at which the journal ends, or nothing if it is evidently corrupt.
std::optional<Marker> read_end_marker(keeper::MemoryStorage storage) {
  // Replay ends with a sync, whose injected failure would be taken for corruption.
  storage.should_fail_next_sync = false;
  proto::KeeperState state;
  const auto tail = keeper::replay_journal(storage, [&](const keeper::Record& record, const auto&) {
    if (record.type == keeper::RecordType::kKeeperState) state.ParseFromString(std::string(record.payload));
    return OkStatus();
  });
  if (!tail.ok()) return std::nullopt;
  return Marker((*state.mutable_incarnations())[state.keeper_id()], tail->sequence);
}

/// Returns whether a journal that ends at `marker` has everything that the witness knows of.
bool passes_witness(const SimulatedHost& host, const std::optional<Marker>& marker) {
  return host.witness_marker &&
         marker >= Marker(host.witness_marker->incarnation(), host.witness_marker->sequence());
}

bool has_published_incarnation(const SimulatedHost& host) {
  const std::optional<Marker> marker = read_end_marker(host.storage);
  return marker && host.witness_marker && host.witness_marker->incarnation() == marker->first;
}

}  // namespace

bool DiskFaults::is_witness_updated() const {
  return lost_host_ == nullptr || is_corrupt(*lost_host_) || has_published_incarnation(*lost_host_);
}

void DiskFaults::wipe_disk(SimulatedHost& host) {
  if (!begin_loss(host)) return;
  world_.record_event("fault_empty_disk", host.get_machine_index());
  corrupt_hosts_.erase(&host);
  host.wipe();
  host.storage.identity = fmt::format("disk {}", world_.random());
}

void DiskFaults::restore_snapshot(SimulatedHost& host) {
  const auto snapshot = snapshots_.find(host.get_machine_index());
  if (snapshot == snapshots_.end() || is_corrupt(host)) return;
  const bool is_undetectable = passes_witness(host, read_end_marker(snapshot->second.storage));
  if (!allows_rollback(!is_undetectable)) return;
  // Such a copy of a clean shutdown counts without its peers even with strict recovery.
  if ((is_undetectable && host.witness_marker->is_clean_shutdown()) || !begin_loss(host)) return;
  const bool is_file_copy = world_.pick_event(2);
  world_.record_event(is_file_copy ? "fault_file_rollback" : "fault_block_rollback",
                      host.get_machine_index());
  host.kill();
  host.storage = snapshot->second.storage;
  if (snapshot->second.is_corrupt) corrupt_hosts_.insert(&host);
  if (is_file_copy) {
    host.storage.identity = fmt::format("copy {}", world_.random());
  } else if (is_undetectable) {
    require_strict_recovery(host);
  }
}

void DiskFaults::corrupt_journal(SimulatedHost& host) {
  auto& segments = host.storage.segments;
  if (segments.empty()) return;
  std::string& segment =
      std::next(segments.begin(), static_cast<ptrdiff_t>(world_.pick_index(segments.size())))->second;
  const size_t offset = segment.find_first_not_of('\0', world_.pick_index(segment.size()));
  if (offset == std::string::npos) return;
  const std::optional<Marker> intact_marker = read_end_marker(host.storage);
  char& byte = segment[offset + world_.pick_index(std::min<size_t>(256, segment.size() - offset))];
  byte ^= 1;
  // Damage to the last batch looks like a torn write, which makes it a rollback by one batch.
  const std::optional<Marker> marker = read_end_marker(host.storage);
  const bool is_undetectable = marker != intact_marker && passes_witness(host, marker);
  if (!allows_rollback(!is_undetectable) || !begin_loss(host)) {
    byte ^= 1;
    return;
  }
  world_.record_event("fault_corruption", host.get_machine_index(), offset);
  corrupt_hosts_.insert(&host);
  snapshots_.erase(host.get_machine_index());
  if (is_undetectable) require_strict_recovery(host);
}

bool DiskFaults::begin_loss(SimulatedHost& host) {
  if (lost_host_ != nullptr && lost_host_ != &host && !has_recovered(*lost_host_)) {
    if (!may_lose_majority_) return false;
    if (!std::exchange(has_lost_majority_, true)) world_.record_event("lost_majority");
  }
  lost_host_ = &host;
  return true;
}

bool DiskFaults::has_recovered(SimulatedHost& host) {
  if (is_corrupt(host)) return false;
  const proto::TenantRecord& tenant = world_.get_tenant();
  if (!tenant.has_keeper_change() && !consensus::is_listed(tenant.keepers(), host.get_id())) return true;
  const keeper::Log* log = host.is_running() ? host.get_keeper().find_log(kTimeline) : nullptr;
  if (log == nullptr || !log->is_active() || log->verification != keeper::Verification::kComplete ||
      log->pending_checkpoint_count != 0 || host.get_keeper().is_recovering()) {
    return false;
  }
  // Without a clock, a recovery during a witness outage can have a lower incarnation than the lost disk's
  // marker. Nothing then shows which came first, so a restart before the witness answers undoes it.
  return !host.witness_marker ||
         host.witness_marker->incarnation() <= log->acceptor.get_metadata().proven_incarnation() ||
         has_published_incarnation(host);
}

void DiskFaults::require_strict_recovery(SimulatedHost& host) {
  world_.record_event("undetectable_rollback", host.get_machine_index());
  host.options.is_strict_recovery = true;
}

}  // namespace baton::simulation

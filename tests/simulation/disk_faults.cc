#include "simulation/disk_faults.h"

#include "consensus/quorum.h"
#include "keeper/journal/journal_replay.h"

namespace baton::simulation {
namespace {

constexpr std::string_view kMissingSegment = "fault_missing_segment";
constexpr std::string_view kZeroedSectors = "fault_zeroed_sectors";

/// An incarnation and a batch sequence number.
using Marker = std::pair<uint64_t, uint64_t>;

struct JournalEnd {
  keeper::JournalTail tail;
  proto::KeeperState state;
  Marker marker;
};

/// Replays `storage`, which is a copy.
JournalEnd read_journal_end(const SimulatedHost& host, keeper::MemoryStorage storage) {
  storage.should_fail_next_sync = false;
  JournalEnd end;
  const auto read_state = [&](const keeper::Record& record, const auto&) {
    if (record.type == keeper::RecordType::kKeeperState)
      end.state.ParseFromString(std::string(record.payload));
    return OkStatus();
  };
  end.tail = keeper::replay_journal(storage, host.options.segment_bytes, 1,
                                    {read_state, [](auto...) {}, [](auto) {}})
                 .value();
  end.marker = {(*end.state.mutable_incarnations())[end.state.keeper_id()], end.tail.sequence};
  return end;
}

/// Returns whether a journal that ends at `marker` has everything that the witness knows of.
bool passes_witness(const SimulatedHost& host, const Marker& marker) {
  return host.witness_marker &&
         marker >= Marker(host.witness_marker->incarnation(), host.witness_marker->sequence());
}

bool has_published_incarnation(const SimulatedHost& host) {
  return host.witness_marker &&
         host.witness_marker->incarnation() == read_journal_end(host, host.storage).marker.first;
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
  const bool passes_etcd = passes_witness(host, read_journal_end(host, snapshot->second.storage).marker);
  if (!allows_rollback(!passes_etcd) || !begin_loss(host)) return;
  const bool is_recent = is_in_last_marker_interval(host, snapshot->second);
  const bool is_file_copy = world_.pick_event(4) || (is_recent && !host.local_marker);
  world_.record_event(is_file_copy ? "fault_file_rollback" : "fault_block_rollback",
                      host.get_machine_index());
  if (passes_etcd) world_.record_event("rollback_past_etcd", host.get_machine_index());
  host.kill();
  host.storage = snapshot->second.storage;
  if (snapshot->second.is_corrupt) corrupt_hosts_.insert(&host);
  if (is_file_copy) host.storage.identity = fmt::format("copy {}", world_.random());
  host.keeps_local_marker |= is_recent && !is_file_copy;
  if (!world_.pick_event(4)) host.cut_power();
}

bool DiskFaults::is_in_last_marker_interval(const SimulatedHost& host, const Snapshot& snapshot) {
  const JournalEnd end = read_journal_end(host, snapshot.storage);
  if (!snapshot.was_running || !passes_witness(host, end.marker)) return false;
  const auto lacks_later_marker = [&](const std::string& peer_id) {
    const SimulatedHost& peer = world_.find_host(peer_id);
    const proto::DiskMarker marker =
        (*read_journal_end(peer, peer.storage).state.mutable_peer_markers())[host.get_id()];
    return !peer.fatal_error.ok() || Marker(marker.incarnation(), marker.sequence()) <= end.marker;
  };
  return end.state.witness_peer_ids().empty() ||
         std::ranges::any_of(end.state.witness_peer_ids(), lacks_later_marker);
}

void DiskFaults::corrupt_journal(SimulatedHost& host) {
  if (host.storage.segments.empty()) return;
  const JournalEnd intact_end = read_journal_end(host, host.storage);
  keeper::MemoryStorage storage = host.storage;
  const std::optional<std::string_view> fault = damage_segment(storage, intact_end.tail);
  if (!fault) return;
  const Marker marker = read_journal_end(host, storage).marker;
  const bool loses_unpublished_batch = marker != intact_end.marker && passes_witness(host, marker);
  // Zeros or a missing file can look as if the batch had never been written.
  const bool needs_local_marker =
      loses_unpublished_batch && (fault == kZeroedSectors || fault == kMissingSegment);
  if ((needs_local_marker && !host.local_marker) || !allows_rollback(!loses_unpublished_batch) ||
      !begin_loss(host))
    return;
  world_.record_event(*fault, host.get_machine_index());
  if (loses_unpublished_batch) world_.record_event("damage_past_etcd", host.get_machine_index());
  if (fault == kMissingSegment) host.kill();
  host.storage = std::move(storage);
  host.keeps_local_marker |= needs_local_marker;
  corrupt_hosts_.insert(&host);
  snapshots_.erase(host.get_machine_index());
}

std::optional<std::string_view> DiskFaults::damage_segment(keeper::MemoryStorage& storage,
                                                           const keeper::JournalTail& tail) {
  const bool is_at_tail = world_.pick_event(2) && tail.offset > 0 && !tail.is_ambiguous;
  const auto position = is_at_tail
                            ? storage.segments.find(tail.segment_id)
                            : std::next(storage.segments.begin(),
                                        static_cast<ptrdiff_t>(world_.pick_index(storage.segments.size())));
  if (world_.pick_event(8)) {
    storage.remove_segment(position->first).IgnoreError();
    return kMissingSegment;
  }
  std::string& segment = position->second;
  size_t offset = segment.find_first_not_of(
      '\0', is_at_tail ? tail.offset - keeper::kBlockBytes : world_.pick_index(segment.size()));
  if (offset == std::string::npos) return std::nullopt;
  offset += world_.pick_index(std::min<size_t>(256, segment.size() - offset));
  if (world_.pick_event(2)) {
    segment[offset] ^= 1;
    return "fault_flipped_bit";
  }
  offset -= offset % keeper::kSectorBytes;
  const size_t size_bytes = std::min(keeper::kSectorBytes << world_.pick_index(6), segment.size() - offset);
  const bool is_zeroed = world_.pick_event(2);
  segment.replace(offset, size_bytes, size_bytes, is_zeroed ? '\0' : 'x');
  return is_zeroed ? kZeroedSectors : "fault_overwritten_sectors";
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
  return !is_corrupt(host) && std::ranges::all_of(world_.catalog, [&](const auto& entry) {
    return has_recovered_log(host, entry.second);
  });
}

bool DiskFaults::has_recovered_log(SimulatedHost& host, const proto::TenantRecord& tenant) {
  if (!tenant.has_keeper_change() && !consensus::is_listed(tenant.keepers(), host.get_id())) return true;
  const keeper::Log* log =
      host.is_running() ? host.get_keeper().find_log(TimelineId(tenant.timeline())) : nullptr;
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

}  // namespace baton::simulation

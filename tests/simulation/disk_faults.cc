#include "simulation/disk_faults.h"

#include "consensus/quorum.h"
#include "keeper/journal/journal_replay.h"

namespace baton::simulation {
namespace {

constexpr std::string_view kMissingSegment = "fault_missing_segment";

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

/// Returns the latest marker of any of the host's disks in etcd, or zeros.
Marker get_published_marker(const SimulatedHost& host) {
  const auto& markers = host.witness_record.markers();
  return markers.empty() ? Marker() : Marker(markers.rbegin()->incarnation(), markers.rbegin()->sequence());
}

/// Returns whether etcd has no later marker of the journal that has `end`.
bool passes_witness(const SimulatedHost& host, const JournalEnd& end) {
  return std::ranges::none_of(host.witness_record.markers(), [&](const proto::DiskMarker& marker) {
    return marker.disk_id() == end.tail.journal_id &&
           Marker(marker.incarnation(), marker.sequence()) > end.marker;
  });
}

bool has_published_incarnation(const SimulatedHost& host) {
  return get_published_marker(host).first == read_journal_end(host, host.storage).marker.first;
}

}  // namespace

bool DiskFaults::is_witness_updated() const {
  return lost_host_ == nullptr || is_corrupt(*lost_host_) || has_published_incarnation(*lost_host_);
}

void DiskFaults::wipe_disk(SimulatedHost& host) {
  if (!begin_loss(host)) return;
  world_.record_event("fault_empty_disk", host.get_machine_index());
  // The disk can return later.
  if (world_.pick_event(2)) take_snapshot(host);
  corrupt_hosts_.erase(&host);
  host.wipe();
  host.storage.identity = fmt::format("disk {}", world_.random());
}

void DiskFaults::restore_snapshot(SimulatedHost& host) {
  const auto snapshot = snapshots_.find(host.get_machine_index());
  if (snapshot == snapshots_.end() || is_corrupt(host)) return;
  const bool passes_etcd = passes_witness(host, read_journal_end(host, snapshot->second.storage));
  if (!allows_rollback(!passes_etcd) || !begin_loss(host)) return;
  const bool is_file_copy = world_.pick_event(4);
  world_.record_event(is_file_copy ? "fault_file_rollback" : "fault_block_rollback",
                      host.get_machine_index());
  if (passes_etcd) world_.record_event("rollback_past_etcd", host.get_machine_index());
  host.kill();
  host.storage = snapshot->second.storage;
  if (snapshot->second.is_corrupt) corrupt_hosts_.insert(&host);
  if (is_file_copy) host.storage.identity = fmt::format("copy {}", world_.random());
  if (!world_.pick_event(4)) host.cut_power();
}

void DiskFaults::confirm_intact_disks() {
  if (lost_host_ == nullptr || has_lost_majority_) return;
  for (SimulatedHost& host : world_.hosts) {
    std::vector<Wait> waits;
    if (host.is_running() && &host != lost_host_) host.get_keeper().collect_waits(waits);
    if (std::ranges::none_of(waits, [&](const Wait& wait) {
          return !wait.remedy.empty() && wait.awaited_nodes.contains(lost_host_->get_id());
        }))
      continue;
    world_.record_event("disk_confirmation", host.get_machine_index());
    proto::ConfirmDiskRequest request;
    request.set_keeper_id(host.get_id());
    host.deliver([request](Keeper& keeper) { keeper.handle_confirm_disk(request, [](const auto&) {}); });
  }
}

void DiskFaults::corrupt_journal(SimulatedHost& host) {
  if (host.storage.segments.empty()) return;
  const JournalEnd intact_end = read_journal_end(host, host.storage);
  keeper::MemoryStorage storage = host.storage;
  const std::optional<std::string_view> fault = damage_segment(storage, intact_end.tail);
  if (!fault) return;
  const JournalEnd end = read_journal_end(host, storage);
  const bool loses_unpublished_batch = end.marker != intact_end.marker && passes_witness(host, end);
  if (!allows_rollback(!loses_unpublished_batch) || !begin_loss(host)) return;
  world_.record_event(*fault, host.get_machine_index());
  if (loses_unpublished_batch) world_.record_event("damage_past_etcd", host.get_machine_index());
  if (fault == kMissingSegment) host.kill();
  host.storage = std::move(storage);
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
  return is_zeroed ? "fault_zeroed_sectors" : "fault_overwritten_sectors";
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
  return get_published_marker(host).first <= log->acceptor.get_metadata().proven_incarnation() ||
         has_published_incarnation(host);
}

}  // namespace baton::simulation

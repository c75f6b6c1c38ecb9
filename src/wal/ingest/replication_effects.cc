#include <absl/strings/ascii.h>

#include <algorithm>

#include "wal/ingest/record_effects.h"
#include "wal/replication_files.h"

namespace baton::wal {
namespace {

constexpr size_t kMaxFileNameLength = 128;

bool is_valid_file_name(std::string_view name) {
  return name.starts_with(kReplicationFilePrefix) && name.size() <= kMaxFileNameLength &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) || character == '_' || character == '-';
         });
}

std::string get_origin_path(uint16_t origin) { return fmt::format("{}{}", kOriginFilePrefix, origin); }

StoredSlotHeader parse_slot_header(std::string_view content) {
  return ByteReader(content).read_value<StoredSlotHeader>();
}

}  // namespace

Lsn ClusterState::find_oldest_slot_lsn(TimelineId timeline) const {
  Lsn oldest_lsn(UINT64_MAX);
  for (auto file = files.lower_bound(std::string(kSlotFilePrefix));
       file != files.end() && file->first.starts_with(kSlotFilePrefix); ++file) {
    const StoredSlotHeader slot = parse_slot_header(file->second);
    if (slot.timeline == timeline.value && slot.restart_lsn != 0)
      oldest_lsn = std::min(oldest_lsn, Lsn(slot.restart_lsn));
  }
  return oldest_lsn;
}

void RecordEffects::apply_replication_file() {
  reader_.read_value<ReplicationFileHeader>();
  const std::string name(reader_.read_terminated_string());
  is_malformed_ = !is_valid_file_name(name);
  if (is_malformed_) return;
  if (reader_.get_remaining().empty()) {
    state_.cluster.files.erase(name);
  } else {
    state_.cluster.files[name] = reader_.get_remaining();
  }
}

void RecordEffects::drop_temporary_slots() {
  std::erase_if(state_.cluster.files, [](const auto& file) {
    return file.first.starts_with(kSlotFilePrefix) && parse_slot_header(file.second).is_persistent == 0;
  });
}

void RecordEffects::drop_all_slots() {
  std::erase_if(state_.cluster.files, [](const auto& file) {
    return file.first.starts_with(kSlotFilePrefix) || file.first.starts_with(kMappingFilePrefix);
  });
}

void RecordEffects::apply_origin_record() {
  if (record_.info == XLOG_REPLORIGIN_DROP) {
    state_.cluster.files.erase(get_origin_path(reader_.read_value<RepOriginId>()));
    return;
  }
  const auto change = reader_.read_value<xl_replorigin_set, offsetof(xl_replorigin_set, force)>();
  const bool can_go_backward = reader_.read_value<uint8_t>() != 0;
  if (can_go_backward) state_.cluster.files.erase(get_origin_path(change.node_id));
  advance_origin(change.node_id, change.remote_lsn);
}

void RecordEffects::advance_origin(uint16_t origin, uint64_t remote_lsn) {
  if (origin == InvalidRepOriginId || origin == DoNotReplicateId) return;
  std::string& content = state_.cluster.files[get_origin_path(origin)];
  remote_lsn = std::max(remote_lsn, ByteReader(content).read_value<uint64_t>());
  content = view_bytes(remote_lsn);
}

}  // namespace baton::wal

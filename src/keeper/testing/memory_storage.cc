#include "keeper/testing/memory_storage.h"

#include <algorithm>

#include "keeper/journal/sector_table.h"

namespace baton::keeper {

StatusOr<std::vector<uint64_t>> MemoryStorage::list_segments() {
  std::vector<uint64_t> segment_ids;
  segment_ids.reserve(segments.size());
  for (const auto& [segment_id, bytes] : segments) segment_ids.push_back(segment_id);
  return segment_ids;
}

StatusOr<std::string> MemoryStorage::read(uint64_t segment_id, uint64_t offset, uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const std::string* segment, find_segment(segment_id));
  std::string bytes = segment->substr(std::min(offset, segment->size()), size_bytes);
  read_bytes += bytes.size();
  return bytes;
}

Status MemoryStorage::write(uint64_t segment_id, uint64_t offset, std::string_view data) {
  ASSIGN_OR_RETURN(std::string * segment, find_segment(segment_id));
  segment->resize(std::max(segment->size(), offset + data.size()));
  for (uint64_t sector_offset = offset; sector_offset < offset + data.size(); sector_offset += kSectorBytes) {
    unsynced_sectors_.push_back({segment_id, sector_offset, segment->substr(sector_offset, kSectorBytes)});
  }
  segment->replace(offset, data.size(), data);
  return sync(segment_id);
}

Status MemoryStorage::sync(uint64_t segment_id) {
  if (std::exchange(should_fail_next_sync, false))
    return make_error(StatusCode::kInternal, "injected sync failure");
  ++sync_count;
  std::erase_if(unsynced_sectors_, [&](const auto& sector) { return sector.segment_id == segment_id; });
  return OkStatus();
}

Status MemoryStorage::create_segment(uint64_t segment_id, uint64_t size_bytes, const std::atomic<bool>&) {
  if (size_bytes > *get_free_bytes()) return make_error(StatusCode::kResourceExhausted, "the disk is full");
  segments[segment_id] = std::string(size_bytes, '\0');
  return OkStatus();
}

Status MemoryStorage::rename_segment(uint64_t segment_id, uint64_t new_segment_id) {
  ASSIGN_OR_RETURN(std::string * segment, find_segment(segment_id));
  segments[new_segment_id] = std::move(*segment);
  return remove_segment(segment_id);
}

Status MemoryStorage::remove_segment(uint64_t segment_id) {
  segments.erase(segment_id);
  summaries.erase(segment_id);
  sector_tables.erase(segment_id);
  std::erase_if(unsynced_sectors_, [&](const auto& sector) { return sector.segment_id == segment_id; });
  return OkStatus();
}

Status MemoryStorage::write_summary(uint64_t segment_id, std::string_view bytes) {
  summaries[segment_id] = bytes;
  return OkStatus();
}

StatusOr<std::string> MemoryStorage::read_summary(uint64_t segment_id) {
  if (!summaries.contains(segment_id))
    return make_error(StatusCode::kNotFound, "segment {} has no summary", segment_id);
  return summaries[segment_id];
}

Status MemoryStorage::write_sector_table(uint64_t segment_id, std::string_view bytes) {
  sector_tables[segment_id] = bytes;
  return OkStatus();
}

StatusOr<std::string> MemoryStorage::read_sector_table(uint64_t segment_id) {
  if (!sector_tables.contains(segment_id))
    return make_error(StatusCode::kNotFound, "segment {} has no sector table", segment_id);
  return sector_tables[segment_id];
}

StatusOr<uint64_t> MemoryStorage::get_free_bytes() {
  return capacity_bytes - std::min(capacity_bytes, get_used_bytes());
}

void MemoryStorage::lose_power(std::mt19937_64& random) {
  for (; !unsynced_sectors_.empty(); unsynced_sectors_.pop_back()) {
    const OverwrittenSector& sector = unsynced_sectors_.back();
    if (random() % 2 == 0) segments[sector.segment_id].replace(sector.offset, kSectorBytes, sector.bytes);
  }
}

size_t MemoryStorage::corrupt(std::string_view bytes) {
  size_t match_count = 0;
  for (auto& [segment_id, segment] : segments) {
    for (size_t offset = segment.find(bytes); offset != std::string::npos;
         offset = segment.find(bytes, offset)) {
      segment[offset] ^= 1;
      ++match_count;
    }
  }
  return match_count;
}

uint64_t MemoryStorage::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [segment_id, bytes] : segments) used_bytes += bytes.size();
  return used_bytes;
}

StatusOr<std::string*> MemoryStorage::find_segment(uint64_t segment_id) {
  const auto position = segments.find(segment_id);
  if (position == segments.end())
    return make_error(StatusCode::kNotFound, "segment {} does not exist", segment_id);
  return &position->second;
}

}  // namespace baton::keeper

#include "keeper/store/wal_cache.h"

#include <algorithm>

#include "common/units.h"
#include "consensus/term_history.h"

namespace baton::keeper {
namespace {

// Chunks double in size, so that a quiet log takes little memory and a busy one few allocations.
constexpr uint64_t kMinChunkBytes = 4 * kKiB;
constexpr uint64_t kMaxChunkBytes = 256 * kKiB;

}  // namespace

void WalCache::append(TimelineId timeline, Lsn start_lsn, std::string_view wal) {
  uint64_t capacity_bytes = kMinChunkBytes;
  if (const auto last = find_last_chunk(timeline); last != chunks_.end()) {
    Chunk& chunk = last->second;
    if (last->first.second + chunk.size_bytes == start_lsn) {
      const std::string_view prefix = wal.substr(0, chunk.capacity_bytes - chunk.size_bytes);
      prefix.copy(chunk.memory.get() + chunk.size_bytes, prefix.size());
      chunk.size_bytes += prefix.size();
      start_lsn = start_lsn + prefix.size();
      wal.remove_prefix(prefix.size());
    }
    capacity_bytes = std::min(2 * chunk.capacity_bytes, kMaxChunkBytes);
  }
  if (wal.empty()) return;

  capacity_bytes = std::max<uint64_t>(capacity_bytes, wal.size());
  Chunk chunk{std::make_shared_for_overwrite<char[]>(capacity_bytes), capacity_bytes, wal.size(),
              ++last_serial_number_};
  wal.copy(chunk.memory.get(), wal.size());
  const Key key(timeline, start_lsn);
  chunks_.emplace(key, std::move(chunk));
  keys_by_serial_number_.emplace(last_serial_number_, key);
  size_bytes_ += capacity_bytes;
  while (size_bytes_ > capacity_bytes_) erase_chunk(chunks_.find(keys_by_serial_number_.begin()->second));
}

void WalCache::truncate(TimelineId timeline, Lsn lsn) {
  for (auto last = find_last_chunk(timeline);
       last != chunks_.end() && last->first.second + last->second.size_bytes > lsn;
       last = find_last_chunk(timeline)) {
    erase_chunk(last);
  }
}

void WalCache::trim(TimelineId timeline, Lsn lsn) {
  while (true) {
    const auto first = chunks_.lower_bound(Key(timeline, Lsn()));
    if (first == chunks_.end() || first->first.first != timeline) return;
    if (first->first.second + first->second.size_bytes > lsn) return;
    erase_chunk(first);
  }
}

std::optional<SharedBytes> WalCache::find(TimelineId timeline, Lsn lsn) const {
  auto position = chunks_.upper_bound(Key(timeline, lsn));
  if (position == chunks_.begin() || (--position)->first.first != timeline) return std::nullopt;
  const Chunk& chunk = position->second;
  const uint64_t offset = lsn - position->first.second;
  if (offset >= chunk.size_bytes) return std::nullopt;
  return SharedBytes{chunk.memory, {chunk.memory.get() + offset, chunk.size_bytes - offset}};
}

WalCache::Chunks::iterator WalCache::find_last_chunk(TimelineId timeline) {
  auto position = chunks_.upper_bound(Key(timeline, consensus::kMaxLsn));
  if (position == chunks_.begin() || (--position)->first.first != timeline) return chunks_.end();
  return position;
}

void WalCache::erase_chunk(Chunks::iterator position) {
  size_bytes_ -= position->second.capacity_bytes;
  keys_by_serial_number_.erase(position->second.serial_number);
  chunks_.erase(position);
}

}  // namespace baton::keeper

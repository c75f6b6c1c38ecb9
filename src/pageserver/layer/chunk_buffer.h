#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <mutex>
#include <string>

#include "common/units.h"

namespace baton::pageserver {

/// The admission filter of a full disk cache. It holds the newest downloads in memory, where the requests for
/// adjacent pages find them, and remembers the ids of older ones. Thread-safe.
class ChunkBuffer {
 public:
  /// A layer id and an offset.
  using ChunkId = std::pair<uint64_t, uint64_t>;
  using ChunkPtr = std::shared_ptr<const std::string>;

  ChunkBuffer(uint64_t capacity_bytes, size_t max_remembered_count)
      : capacity_bytes_(capacity_bytes), max_remembered_count_(max_remembered_count) {}

  /// Returns null if the chunk is not in memory.
  ChunkPtr find_chunk(ChunkId id) {
    const std::lock_guard lock(mutex_);
    const auto entry = chunks_.find(id);
    return entry == chunks_.end() ? nullptr : entry->second;
  }

  /// Returns whether the chunk had been downloaded before, and so deserves disk space.
  bool add_chunk(ChunkId id, ChunkPtr chunk) {
    const std::lock_guard lock(mutex_);
    size_bytes_ += chunk->size();
    if (const ChunkPtr previous = std::exchange(chunks_[id], std::move(chunk))) {
      size_bytes_ -= previous->size();
    } else {
      chunk_order_.push_back(id);
    }
    for (; size_bytes_ > capacity_bytes_; chunk_order_.pop_front())
      size_bytes_ -= chunks_.extract(chunk_order_.front()).mapped()->size();

    if (!remembered_ids_.insert(id).second) return true;
    remembered_order_.push_back(id);
    for (; remembered_order_.size() > max_remembered_count_; remembered_order_.pop_front())
      remembered_ids_.erase(remembered_order_.front());
    return false;
  }

 private:
  const uint64_t capacity_bytes_;
  const size_t max_remembered_count_;
  std::mutex mutex_;
  uint64_t size_bytes_ = 0;
  absl::flat_hash_map<ChunkId, ChunkPtr> chunks_;
  absl::flat_hash_set<ChunkId> remembered_ids_;
  /// Both are oldest first.
  std::deque<ChunkId> chunk_order_;
  std::deque<ChunkId> remembered_order_;
};

}  // namespace baton::pageserver

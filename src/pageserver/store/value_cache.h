#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "pageserver/layer/format.h"

namespace baton::pageserver {

/// Pages and relation sizes that were expensive to read, in a direct-mapped table. A timeline's history
/// never changes, so entries need no invalidation. Thread-safe.
class ValueCache {
 public:
  /// The value was written at `version_lsn` and had not changed by `verified_lsn`.
  struct Validity {
    Lsn version_lsn;
    Lsn verified_lsn;
  };

  explicit ValueCache(uint64_t size_bytes) : slots_(size_bytes / kPageSize + 1), tags_(slots_.size()) {}

  /// Copies the cached value to `value` if it was written at or below `lsn`.
  std::optional<Validity> find(TimelineId timeline, const PageKey& key, Lsn lsn, std::string& value) {
    const auto [index, tag] = locate_slot(timeline, key);
    if (tags_[index].load(std::memory_order_relaxed) != tag) return std::nullopt;
    const std::lock_guard lock(mutexes_[index % mutexes_.size()].mutex);
    const Slot& slot = slots_[index];
    if (slot.timeline != timeline || slot.key != key || slot.validity.version_lsn > lsn) return std::nullopt;
    value = slot.value;
    return slot.validity;
  }

  void insert(TimelineId timeline, const PageKey& key, Validity validity, std::string_view value) {
    const auto [index, tag] = locate_slot(timeline, key);
    const std::lock_guard lock(mutexes_[index % mutexes_.size()].mutex);
    Slot& slot = slots_[index];
    const bool is_same_key = slot.timeline == timeline && slot.key == key;
    if (is_same_key && slot.validity.verified_lsn >= validity.verified_lsn) return;
    if (!is_same_key || slot.validity.version_lsn != validity.version_lsn) slot.value = value;
    slot.timeline = timeline;
    slot.key = key;
    slot.validity = validity;
    tags_[index].store(tag, std::memory_order_relaxed);
  }

 private:
  struct Slot {
    TimelineId timeline;
    PageKey key;
    Validity validity;
    std::string value;
  };
  struct alignas(64) PaddedMutex {
    std::mutex mutex;
  };

  /// Returns the slot's index and the key's tag.
  [[nodiscard]] std::pair<size_t, uint8_t> locate_slot(TimelineId timeline, const PageKey& key) const {
    const uint64_t hash = hash_key(key) ^ timeline.value;
    return {hash % slots_.size(), hash >> 56};
  }

  std::vector<Slot> slots_;
  /// One byte of each slot's hash, so that most misses need no lock and no access to the slot.
  std::vector<std::atomic<uint8_t>> tags_;
  std::array<PaddedMutex, 256> mutexes_;
};

}  // namespace baton::pageserver

#pragma once

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "common/units.h"

namespace baton::pageserver {

/// Remembers about as many downloads as a full disk cache has blocks, so that it stores only those that are
/// repeated. Not thread-safe.
class AdmissionFilter {
 public:
  explicit AdmissionFilter(uint64_t cache_bytes)
      : slot_count_(std::clamp<uint64_t>(cache_bytes / (16 * kKiB), 1024, 16 * kMiB)) {}

  /// Returns whether the same download is remembered.
  bool record_download(std::pair<uint64_t, uint64_t> layer_id_and_offset) {
    // Most caches never fill.
    tags_.resize(slot_count_);
    const uint64_t hash = absl::HashOf(layer_id_and_offset);
    const auto tag = static_cast<uint8_t>(hash >> 56 | 1);
    return std::exchange(tags_[hash % slot_count_], tag) == tag;
  }

 private:
  size_t slot_count_;
  std::vector<uint8_t> tags_;
};

}  // namespace baton::pageserver

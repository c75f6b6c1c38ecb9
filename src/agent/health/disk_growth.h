#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "common/units.h"

namespace baton::agent {

/// Returns how much the computes in `computes_directory` can add before their statements fail. It includes
/// their file caches, which shrink by themselves. Blocks.
uint64_t measure_usable_disk_bytes(const std::filesystem::path& computes_directory, uint64_t min_free_bytes);

/// Finds the compute whose files have used up the agent's disk. The largest one may have had its size for
/// long, so the sizes are compared with a baseline from before the shortage. One thread at a time calls it.
class DiskGrowthTracker {
 public:
  DiskGrowthTracker(std::filesystem::path computes_directory, uint64_t min_free_bytes)
      : computes_directory_(std::move(computes_directory)), min_free_bytes_(min_free_bytes) {}

  /// Call it periodically. With less than `min_free_bytes` available, returns the data directory that has
  /// grown most, unless other files account for the shortage. Blocks.
  std::optional<std::filesystem::path> find_cause_of_shortage();

 private:
  using Sizes = std::map<std::filesystem::path, uint64_t>;

  [[nodiscard]] Sizes measure_directories() const;

  std::filesystem::path computes_directory_;
  uint64_t min_free_bytes_;
  Sizes baseline_sizes_;
  uint64_t baseline_available_bytes_ = 0;
  TimePoint baseline_time_;
};

}  // namespace baton::agent

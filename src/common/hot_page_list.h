#pragma once

#include <cstdint>
#include <tuple>

namespace baton {

inline constexpr uint32_t kHotPageListVersion = 2;
/// In the data directory of a spare compute.
inline constexpr const char* kWarmCachePlanFile = "baton_warm_cache";

/// A list of hot pages is kHotPageListVersion followed by these, in loading order.
struct HotPageExtent {
  uint32_t tablespace;
  uint32_t database;
  uint32_t relation;
  uint16_t fork;
  /// Always 0. Release 0.1.0 also listed pages that were not reused, at the end and with 1.
  uint16_t tier;
  uint32_t first_block;
  /// How many pages of this fork and tier the list has.
  uint32_t fork_page_count;
  /// Bit i stands for first_block + i.
  uint64_t block_mask;

  [[nodiscard]] auto get_fork_key() const { return std::tuple(tier, database, tablespace, relation, fork); }
};

}  // namespace baton

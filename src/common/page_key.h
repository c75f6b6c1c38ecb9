#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

namespace baton {

inline constexpr size_t kPageSize = 8192;

/// The first four values are PostgreSQL's fork numbers.
enum class KeyKind : uint32_t {
  kMainFork = 0,
  kFreeSpaceMapFork = 1,
  kVisibilityMapFork = 2,
  kInitFork = 3,
  /// The size of a fork; `block` is the fork number.
  kRelationSize = 4,
  /// SLRU pages; `block` is the page number and the other fields are 0.
  kCommitLog = 5,
  kMultiXactOffsets = 6,
  kMultiXactMembers = 7,
};

/// Names one versioned value of a timeline. The member order is the sort order of layer files.
struct PageKey {
  KeyKind kind = KeyKind::kMainFork;
  uint32_t tablespace = 0;
  uint32_t database = 0;
  uint32_t relation = 0;
  uint32_t block = 0;

  friend constexpr auto operator<=>(const PageKey&, const PageKey&) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const PageKey& key) {
    return Hash::combine(std::move(hash), key.kind, key.tablespace, key.database, key.relation, key.block);
  }
};

std::string to_string(const PageKey& key);

/// Consecutive blocks of one stripe (16 MiB) belong to one shard.
inline constexpr uint32_t kStripeBlockCount = 2048;

/// Shard `index` of `count`, a power of two. Doubling the count splits shard i into i and i + count.
struct ShardId {
  uint32_t index = 0;
  uint32_t count = 1;

  friend constexpr auto operator<=>(const ShardId&, const ShardId&) = default;

  /// Every shard stores relation sizes.
  [[nodiscard]] bool stores_key(const PageKey& key) const;
};

/// Returns the shard that serves `key`. Only main forks are striped; the rest is on shard 0.
uint32_t get_shard_index(const PageKey& key, uint32_t shard_count);

}  // namespace baton

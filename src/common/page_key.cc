#include "common/page_key.h"

#include <fmt/format.h>

namespace baton {

std::string to_string(const PageKey& key) {
  return fmt::format("kind={} relation={}/{}/{} block={}", static_cast<uint32_t>(key.kind), key.tablespace,
                     key.database, key.relation, key.block);
}

bool ShardId::stores_key(const PageKey& key) const {
  return key.kind == KeyKind::kRelationSize || get_shard_index(key, count) == index;
}

uint32_t get_shard_index(const PageKey& key, uint32_t shard_count) {
  if (shard_count <= 1 || key.kind != KeyKind::kMainFork) return 0;
  // Stored data depends on this function. A relation's stripes rotate over the shards from a hashed start.
  const auto first_shard = static_cast<uint32_t>((key.relation * uint64_t{0x9E3779B97F4A7C15}) >> 32);
  return (first_shard + key.block / kStripeBlockCount) & (shard_count - 1);
}

}  // namespace baton

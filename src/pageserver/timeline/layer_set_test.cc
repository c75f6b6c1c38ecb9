#include "pageserver/timeline/layer_set.h"

#include <gtest/gtest.h>

#include "pageserver/testing/test_shard.h"

namespace baton::pageserver {
namespace {

/// Exceeds the sweeps after which the cache evicts unused history.
constexpr int kSweepCount = 40;

TEST(LayerSetTest, KeepsHistoryFilesUntilReplicasStartAboveTheBaseRun) {
  TestNode node(std::make_shared<object_store::MemoryStore>());
  TestShard shard(node, {TimelineId(1), {0, 1}});
  shard.set_size(1);
  shard.write_page(make_page_key(0));
  ASSERT_TRUE(shard.flush().ok());
  shard.layers.set_replica_start_lsn(shard.lsn);
  const LayerPtr old_layer = shard.layers.get_remote_runs().back()->layers.front();
  shard.write_page(make_page_key(0));
  ASSERT_TRUE(shard.flush().ok());
  shard.compact(/*is_base=*/true);

  for (int sweep = 0; sweep < kSweepCount; ++sweep) node.cache.sweep();
  EXPECT_TRUE(LayerStore::is_downloaded(*old_layer));

  shard.layers.set_replica_start_lsn(shard.lsn);
  for (int sweep = 0; sweep < kSweepCount; ++sweep) node.cache.sweep();
  EXPECT_FALSE(LayerStore::is_downloaded(*old_layer));
}

}  // namespace
}  // namespace baton::pageserver

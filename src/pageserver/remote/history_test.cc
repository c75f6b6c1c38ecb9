#include "pageserver/remote/branch.h"
#include "pageserver/testing/test_family.h"

namespace baton::pageserver {
namespace {

using testing::IsEmpty;

class HistoryTest : public FamilyTest {
 protected:
  HistoryTest() { shard_.set_size(kPageCount); }

  /// Writes a delta run and a base run, offloads the earlier runs, and returns a position among those.
  Lsn write_history_object() {
    shard_.write_page(make_page_key(0));
    const Lsn lsn = shard_.lsn;
    for (uint32_t block = 0; block < kPageCount; ++block) shard_.write_page(make_page_key(block));
    BATON_CHECK(shard_.flush().ok());
    shard_.compact(true);
    shard_.offload_history();
    return lsn;
  }

  static constexpr uint32_t kPageCount = 4;
};

TEST_F(HistoryTest, ManifestSizeIsBoundedAndEveryPositionCanBeBranched) {
  std::vector<Lsn> lsns;
  size_t full_size_bytes = 0;
  while (lsns.size() < size_t{4} * kMaxHistoryObjectCount) {
    lsns.push_back(write_history_object());
    ASSERT_OK(shard_.delete_unlinked_objects());
    if (lsns.size() == kMaxHistoryObjectCount) full_size_bytes = shard_.stored.manifest.ByteSizeLong();
  }

  EXPECT_LE(shard_.stored.manifest.ByteSizeLong(), full_size_bytes + full_size_bytes / 20);
  EXPECT_EQ(list_objects(to_string(kKey) + "/history-").size(), kMaxHistoryObjectCount);
  for (const Lsn lsn : lsns) {
    const ShardKey branch{TimelineId(lsn.value), {}};
    create_branch(kKey, branch, lsn);
    expect_cold_content(branch, lsn);
  }
}

TEST_F(HistoryTest, ExpiryDeletesHistoryObjectsWithTheirLayers) {
  for (int round = 0; round < 3; ++round) write_history_object();

  ASSERT_OK(shard_.collect_garbage());

  EXPECT_THAT(list_objects(to_string(kKey) + "/history-"), IsEmpty());
  EXPECT_THAT(list_objects(to_string(kKey) + "/layer-"),
              testing::UnorderedElementsAreArray(get_object_keys(shard_.stored.manifest)));
}

TEST_F(HistoryTest, SourceKeepsLayersThatOnlyABranchsHistoryObjectLists) {
  write_history_object();
  // The branch ends within a run, so its layers are named after a later position than its history has.
  const Lsn branch_lsn = write_history_object();
  create_branch(kKey, kBranchKey, branch_lsn);
  TestShard branch(node_, kBranchKey);
  branch.acquire();
  branch.compact(true);
  branch.offload_history();
  ASSERT_EQ(branch.stored.manifest.history_size(), 1);
  const proto::History history =
      get_value(read_history(*bucket_, branch.stored.manifest.history(0).object_key()));

  ASSERT_OK(shard_.collect_garbage());
  ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline));

  EXPECT_THAT(list_objects(to_string(kKey)),
              testing::UnorderedElementsAreArray(get_layer_keys(history.runs())));
  ASSERT_OK(delete_shards(*bucket_, accept_members, kBranchKey.timeline));
  EXPECT_THAT(list_objects(), IsEmpty());
}

TEST_F(HistoryTest, UnreadableHistoryOfAMemberPostponesDeletion) {
  write_history_object();
  const std::string history_key = shard_.stored.manifest.history(0).object_key();
  const auto keys = get_layer_keys(get_value(read_history(*bucket_, history_key)).runs());
  ASSERT_OK(bucket_->put(history_key, "damaged"));
  const auto objects = list_objects();

  EXPECT_EQ(
      remove_unreferenced_objects(*bucket_, accept_members, kKey.timeline, {keys.begin(), keys.end()}).code(),
      StatusCode::kUnavailable);
  EXPECT_EQ(list_objects(), objects);
}

TEST_F(HistoryTest, SplitShardsInheritHistoryObjectsAndTheLastDeletesThem) {
  const Lsn old_lsn = write_history_object();
  write_history_object();
  const ShardKey child_key{kKey.timeline, {get_shard_index(make_page_key(0), 2), 2}};
  for (const uint32_t index : {0, 1}) ASSERT_OK(create_split_shard(*bucket_, {kKey.timeline, {index, 2}}));

  ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline, 1));

  create_branch(child_key, kBranchKey, old_lsn);
  expect_cold_content(kBranchKey, old_lsn);
  for (const ShardKey& key : {kKey, kBranchKey})
    ASSERT_OK(delete_shards(*bucket_, accept_members, key.timeline));
  EXPECT_THAT(list_objects(), IsEmpty());
}

TEST_F(HistoryTest, OrphanSearchSparesTheLayersOfHistoryObjects) {
  for (int round = 0; round < 3; ++round) write_history_object();
  const ObjectOrigin origin{shard_.lsn + 8, shard_.stored.manifest.generation()};
  const std::vector orphans{make_layer_key(to_string(kKey), origin, 1),
                            make_history_key(to_string(kKey), origin, 1),
                            make_layer_key(to_string(kKey), {Lsn(1), origin.generation}, 1)};
  for (const std::string& key : orphans) ASSERT_OK(bucket_->put(key, ""));
  shard_.acquire();

  EXPECT_THAT(get_value(list_orphaned_objects(*bucket_, kKey, shard_.stored.manifest)),
              testing::UnorderedElementsAreArray(orphans));
}

}  // namespace
}  // namespace baton::pageserver

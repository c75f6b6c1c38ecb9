#include "pageserver/remote/restoration.h"

#include <random>

#include "common/file.h"
#include "pageserver/remote/branch.h"
#include "pageserver/testing/test_family.h"

namespace baton::pageserver {
namespace {

class RestorationTest : public FamilyTest {
 protected:
  void copy_bucket() {
    for (const std::string& key : list_objects()) copy_[key] = get_value(bucket_->get(key)).content;
  }
  void roll_back_bucket() {
    ASSERT_OK(bucket_->remove(list_objects()));
    for (const auto& [key, content] : copy_) ASSERT_OK(bucket_->put(key, content));
  }
  Status read_stored_manifest() {
    return read_active_manifest(*bucket_, kKey, get_version(shard_.stored.manifest)).status();
  }
  Status restore() { return restore_manifest(node_.layers, kKey, shard_.stored.manifest).status(); }

  std::map<std::string, std::string> copy_;
};

TEST_F(RestorationTest, RestoresCurrentRunsAndKeepsTheCopysHistory) {
  write_run();
  const Lsn old_lsn = shard_.lsn;
  write_run();
  copy_bucket();
  replace_all_runs();
  write_run();
  roll_back_bucket();
  ASSERT_TRUE(is_rollback(read_stored_manifest()));

  ASSERT_OK(restore());

  EXPECT_OK(read_stored_manifest());
  expect_cold_content(kKey, shard_.lsn);
  create_branch(kKey, kBranchKey, old_lsn);
  expect_cold_content(kBranchKey, old_lsn);
  shard_.acquire();
  replace_all_runs();
  expect_cold_content(kKey, shard_.lsn);
}

TEST_F(RestorationTest, DeletionThatSpansTheRollbackDeletesNothing) {
  write_run();
  copy_bucket();
  const std::vector<std::string> copied_keys = list_objects();
  const auto roll_back = [&](TimelineId, const std::set<ShardKey>&) {
    roll_back_bucket();
    return OkStatus();
  };
  const auto layer_keys = get_layer_keys(shard_.stored.manifest.runs());
  proto::Manifest manifest = shard_.stored.manifest;
  unlink_runs(manifest, 0, manifest.runs_size(), 0);
  ASSERT_OK(write_manifest(*bucket_, to_string(kKey), manifest, shard_.stored.etag));

  EXPECT_TRUE(absl::IsUnavailable(remove_unreferenced_objects(*bucket_, roll_back, kKey.timeline,
                                                              {layer_keys.begin(), layer_keys.end()})));
  EXPECT_EQ(list_objects(), copied_keys);
  EXPECT_TRUE(absl::IsUnavailable(delete_shards(*bucket_, roll_back, kKey.timeline)));
  EXPECT_EQ(list_objects(), copied_keys);
}

TEST_F(RestorationTest, RestoresAShardThatTheCopyLacks) {
  write_run();
  roll_back_bucket();
  ASSERT_TRUE(is_rollback(read_stored_manifest()));

  ASSERT_OK(restore());

  expect_cold_content(kKey, shard_.lsn);
  ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline));
  EXPECT_THAT(list_objects(), testing::IsEmpty());
}

TEST_F(RestorationTest, KeepsHistoryObjectsThatTheStoredManifestDoesNotList) {
  const std::string manifest_key = get_manifest_key(to_string(kKey));
  uint64_t branch_id = 0x100;
  for (const bool is_manifest_missing : {false, true}) {
    const std::string older_manifest = get_value(bucket_->get(manifest_key)).content;
    std::vector<Lsn> lsns;
    for (int round = 0; round < 3; ++round) {
      write_run();
      lsns.push_back(shard_.lsn);
      write_run();
      shard_.compact(true);
      shard_.offload_history();
    }
    ASSERT_OK(is_manifest_missing ? bucket_->remove({manifest_key})
                                  : bucket_->put(manifest_key, older_manifest));

    ASSERT_OK(restore());

    shard_.acquire();
    ASSERT_OK(shard_.delete_unlinked_objects());
    EXPECT_OK(restore_history_layers(node_.layers, kKey));
    for (const Lsn lsn : lsns) {
      const ShardKey branch{TimelineId(++branch_id), {}};
      create_branch(kKey, branch, lsn);
      expect_cold_content(branch, lsn);
    }
  }
}

TEST_F(RestorationTest, SiblingKeepsTheAncestorsLayersForAShardThatWasCreatedAgain) {
  write_run();
  const ShardKey missing_key{kKey.timeline, {0, 2}};
  const ShardKey sibling_key{kKey.timeline, {1, 2}};
  const auto layer_keys = get_layer_keys(shard_.stored.manifest.runs());
  for (const ShardKey& key : {missing_key, sibling_key}) ASSERT_OK(create_split_shard(*bucket_, key));
  ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline, 1));
  for (const ShardKey& key : {missing_key, sibling_key}) {
    StoredManifest stored = get_value(read_active_manifest(*bucket_, key));
    stored.manifest.clear_runs();
    if (key == missing_key)
      stored.manifest.set_generation(get_value(find_new_generation_series(*bucket_, key)));
    ASSERT_OK(write_manifest(*bucket_, to_string(key), stored.manifest, stored.etag));
  }

  ASSERT_OK(remove_unreferenced_objects(*bucket_, accept_members, kKey.timeline,
                                        {layer_keys.begin(), layer_keys.end()}));

  EXPECT_THAT(list_objects(), testing::IsSupersetOf(std::vector(layer_keys.begin(), layer_keys.end())));
}

TEST_F(RestorationTest, RestoresAManifestWhoseSnapshotIsMissing) {
  for (const bool knows_stored_manifest : {true, false}) {
    write_run();
    write_run();
    const StoredManifest edit =
        get_value(commit_manifest(*bucket_, kKey, shard_.stored.manifest, shard_.stored, 1, 0));
    if (knows_stored_manifest) shard_.stored = edit;
    ASSERT_OK(bucket_->remove({edit.manifest.snapshot_key()}));
    ASSERT_TRUE(is_rollback(read_stored_manifest()));

    ASSERT_OK(restore());

    EXPECT_OK(read_stored_manifest());
    expect_cold_content(kKey, shard_.lsn);
    shard_.acquire();
  }
}

class SnapshotRebuildTest : public RestorationTest {
 protected:
  /// Returns the manifest, which is stored as an edit of a snapshot that does not exist.
  proto::Manifest lose_snapshot() {
    write_run();
    replace_all_runs();
    write_run();
    shard_.stored = get_value(commit_manifest(*bucket_, kKey, shard_.stored.manifest, shard_.stored, 1, 0));
    const proto::Manifest manifest = shard_.stored.manifest;
    EXPECT_OK(bucket_->remove({manifest.snapshot_key()}));
    return manifest;
  }
};

TEST_F(SnapshotRebuildTest, ReaderWithoutLocalStateRebuildsTheManifestFromItsLayers) {
  proto::Manifest expected = lose_snapshot();

  const StoredManifest stored = get_value(read_active_manifest(*bucket_, kKey));

  expected.clear_snapshot_key();
  expected.set_sequence(expected.sequence() + 1);
  expected.set_nonce(stored.manifest.nonce());
  EXPECT_EQ(stored.manifest.DebugString(), expected.DebugString());
  EXPECT_OK(read_stored_manifest());
  expect_cold_content(kKey, shard_.lsn);
}

TEST_F(SnapshotRebuildTest, DamagedOrMissingLayerLeavesTheManifestUnchanged) {
  const std::string layer_key = lose_snapshot().runs().rbegin()->layers(0).object_key();
  const std::string content = get_value(bucket_->get(layer_key)).content;
  std::vector<std::string> damaged_contents = {"", content.substr(0, 10), content.substr(1), content + "x"};
  for (size_t distance = 1; distance < 200; distance += 3)
    damaged_contents.emplace_back(content)[content.size() - distance] ^= 0x40;
  for (const std::string& damaged_content : damaged_contents) {
    ASSERT_OK(bucket_->put(layer_key, damaged_content));
    ASSERT_TRUE(is_snapshot_missing(read_active_manifest(*bucket_, kKey).status()));
  }
  ASSERT_OK(bucket_->remove({layer_key}));
  EXPECT_THAT(std::string(read_active_manifest(*bucket_, kKey).status().message()),
              testing::HasSubstr(layer_key + " is missing"));
  EXPECT_EQ(get_value(bucket_->get(get_manifest_key(to_string(kKey)))).etag, shard_.stored.etag);

  ASSERT_OK(bucket_->put(layer_key, content));
  expect_cold_content(kKey, shard_.lsn);
}

class BranchRestorationTest : public RestorationTest {
 protected:
  /// Creates a branch that the bucket then lacks, and that `empty_node_` has no file of.
  void lose_branch() {
    write_run();
    copy_bucket();
    branch_lsn_ = shard_.lsn;
    create_branch(kKey, kBranchKey, branch_lsn_);
    known_ = get_value(read_active_manifest(*bucket_, kBranchKey)).manifest;
    roll_back_bucket();
  }
  Status restore_branch() { return restore_manifest(empty_node_.layers, kBranchKey, known_).status(); }

  TestNode empty_node_{bucket_};
  proto::Manifest known_;
  Lsn branch_lsn_;
};

TEST_F(BranchRestorationTest, KeepsInheritedLayersThatTheSourceLists) {
  lose_branch();

  ASSERT_OK(restore_branch());

  ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline));
  expect_cold_content(kBranchKey, branch_lsn_);
}

TEST_F(BranchRestorationTest, ContinuesAfterItsCreationWasAborted) {
  lose_branch();
  ASSERT_OK(join_family(*bucket_, kKey.timeline, kBranchKey));
  ASSERT_OK(remove_unreferenced_objects(*bucket_, accept_members, kKey.timeline, {"unused"}, INT64_MAX));
  ASSERT_TRUE(is_rollback(read_active_manifest(*bucket_, kBranchKey, get_version(known_)).status()));

  ASSERT_OK(restore_branch());

  expect_cold_content(kBranchKey, branch_lsn_);
}

TEST_F(BranchRestorationTest, CopiesInheritedLayersThatAreBeingDeleted) {
  lose_branch();
  ASSERT_OK(bucket_->remove({get_manifest_key(to_string(kKey))}));

  ASSERT_OK(restore_branch());

  ASSERT_OK(bucket_->remove(list_objects(to_string(kKey) + "/")));
  expect_cold_content(kBranchKey, branch_lsn_);
}

TEST_F(BranchRestorationTest, RefusesDamagedCopies) {
  lose_branch();
  ASSERT_OK(bucket_->remove({get_manifest_key(to_string(kKey))}));
  ASSERT_OK(bucket_->put(list_objects(to_string(kKey) + "/layer-").back(), "damaged"));

  EXPECT_EQ(restore_branch().code(), StatusCode::kDataLoss);

  EXPECT_EQ(read_manifest(*bucket_, to_string(kBranchKey)).status().code(), StatusCode::kNotFound);
}

TEST_F(RestorationTest, FlushRestoresAMissingMemberObject) {
  write_run();
  create_branch(kKey, kBranchKey, shard_.lsn);
  ASSERT_OK(bucket_->remove(list_objects(fmt::format("{}/family/{}", kKey.timeline, kBranchKey.timeline))));

  ASSERT_OK(restore_missing_layers(node_.layers, kBranchKey));

  ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline));
  expect_cold_content(kBranchKey, shard_.lsn);
}

TEST_F(RestorationTest, CombinesThePartialCachesOfTwoNodes) {
  write_run();
  copy_bucket();
  write_run();
  TestNode other_node(bucket_);
  TestShard other_shard(other_node, kKey);
  other_shard.history = shard_.history;
  other_shard.write_page(make_page_key(0), 1, /*should_initialize=*/true);
  ASSERT_OK(other_shard.flush());
  const proto::Manifest known = other_shard.stored.manifest;
  roll_back_bucket();
  for (TestNode* node : {&node_, &other_node})
    ASSERT_EQ(restore_manifest(node->layers, kKey, known).status().code(), StatusCode::kDataLoss);

  ASSERT_OK(upload_cached_layers(node_.layers, kKey, known));
  ASSERT_OK(restore_manifest(other_node.layers, kKey, known));

  shard_.history = other_shard.history;
  expect_cold_content(kKey, other_shard.lsn);
}

PageKey find_stored_page(ShardId shard) {
  PageKey page = make_page_key(0);
  while (!is_stored_by_shard(page, shard)) ++page.block;
  return page;
}

/// A relative, which is another shard or a branch, continues with random writes and base runs. Only its disk
/// survives.
class SharedRunsTest : public RestorationTest, public testing::WithParamInterface<int> {};

TEST_P(SharedRunsTest, RestoreAShardExactlyUpToItsSeparationFromARelative) {
  std::mt19937 random(GetParam());
  const bool is_split = GetParam() % 2 == 0;
  const ShardKey lost_key = is_split ? ShardKey{kKey.timeline, {GetParam() / 2 % 2U, 2}} : kKey;
  const ShardKey relative_key =
      is_split ? ShardKey{kKey.timeline, {1 - lost_key.shard.index, 2}} : kBranchKey;
  const auto split_shard = [&] {
    for (const ShardKey& key : {lost_key, relative_key}) ASSERT_OK(create_split_shard(*bucket_, key));
    ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline, 1));
  };
  write_run();
  copy_bucket();
  const Lsn copied_lsn = shard_.lsn;
  for (size_t count = 1 + random() % 3; count > 0; --count) {
    write_run();
    if (random() % 2 == 0) shard_.compact(/*is_base=*/random() % 2 == 0);
  }
  is_split ? split_shard() : create_branch(kKey, kBranchKey, shard_.lsn);
  TestShard relative(node_, relative_key);
  relative.history = shard_.history;
  relative.acquire();
  for (size_t count = random() % 4; count > 0; --count) {
    if (random() % 2 == 0) relative.compact(/*is_base=*/true);
    write_all_pages(relative);
    relative.write_page(find_stored_page(lost_key.shard));
    ASSERT_OK(relative.flush());
  }
  roll_back_bucket();
  if (is_split) split_shard();
  TestNode empty_node(bucket_);
  ASSERT_EQ(restore_shared_runs(empty_node.layers, lost_key, copied_lsn), StatusOr<bool>(false));
  ASSERT_OK(restore_manifest(node_.layers, relative_key, relative.stored.manifest));

  ASSERT_EQ(restore_shared_runs(empty_node.layers, lost_key, copied_lsn), StatusOr<bool>(true));

  EXPECT_EQ(restore_shared_runs(empty_node.layers, lost_key, shard_.lsn), StatusOr<bool>(false));
  EXPECT_EQ(get_uploaded_lsn(get_value(read_active_manifest(*bucket_, lost_key)).manifest), shard_.lsn);
  ASSERT_OK(bucket_->remove(list_objects(to_string(relative_key) + "/")));
  expect_cold_content(lost_key, shard_.lsn);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedRunsTest, testing::Range(0, 40));

TEST_F(RestorationTest, CopiesAnotherShardsRunsUntilOneHasIgnoredAPage) {
  const ShardKey lost_key{kKey.timeline, {1, 2}};
  const ShardKey other_key{kKey.timeline, {0, 2}};
  write_run();
  for (const ShardKey& key : {lost_key, other_key}) ASSERT_OK(create_split_shard(*bucket_, key));
  TestShard other_shard(node_, other_key);
  other_shard.set_size(kBlockCount + 1);
  ASSERT_OK(other_shard.flush());
  const Lsn shared_lsn = other_shard.lsn;
  other_shard.write_page(find_stored_page(lost_key.shard));
  ASSERT_OK(other_shard.flush());
  other_shard.set_size(kBlockCount + 2);
  ASSERT_OK(other_shard.flush());

  ASSERT_EQ(restore_shared_runs(node_.layers, lost_key, shard_.lsn), StatusOr<bool>(true));

  EXPECT_EQ(get_uploaded_lsn(get_value(read_active_manifest(*bucket_, lost_key)).manifest), shared_lsn);
  expect_cold_content(lost_key, shared_lsn);
}

TEST_F(RestorationTest, NeitherReadsNorReplacesAManifestOfAnotherPostgresVersion) {
  write_run();
  proto::Manifest manifest = shard_.stored.manifest;
  EXPECT_EQ(manifest.postgres_major_version(), 17);
  const auto store_version = [&](uint32_t version) {
    manifest.set_postgres_major_version(version);
    ASSERT_OK(bucket_->put(get_manifest_key(to_string(kKey)), encode_stored_message(manifest)));
  };
  store_version(0);
  EXPECT_OK(read_stored_manifest());

  store_version(18);

  for (const Status& status :
       {read_stored_manifest(), restore(), delete_shards(*bucket_, accept_members, kKey.timeline)})
    EXPECT_THAT(status.ToString(), testing::HasSubstr("holds data of PostgreSQL 18"));
}

TEST_F(RestorationTest, DetectsAnOldManifestThatAnotherOwnerHasRewritten) {
  write_run();
  copy_bucket();
  write_run();
  roll_back_bucket();
  for (int count = 0; count < 5; ++count) ASSERT_OK(acquire_manifest(*bucket_, kKey, 2));

  EXPECT_FALSE(shard_.layers.adopt_manifest(get_value(read_active_manifest(*bucket_, kKey)).manifest));
  ASSERT_TRUE(is_rollback(read_stored_manifest()));
  ASSERT_OK(restore());
  expect_cold_content(kKey, shard_.lsn);
  EXPECT_EQ(acquire_manifest(*bucket_, kKey, 1).status().code(), StatusCode::kPermissionDenied);
}

TEST_F(RestorationTest, ChangesNothingIfALayerIsNotCached) {
  write_run();
  copy_bucket();
  write_run();
  roll_back_bucket();
  node_.cache.evict(*shard_.layers.get_remote_runs().back()->layers.front()->file);

  EXPECT_EQ(restore().code(), StatusCode::kDataLoss);

  EXPECT_EQ(list_objects().size(), copy_.size());
  EXPECT_TRUE(is_rollback(read_stored_manifest()));
}

TEST_F(RestorationTest, KeepsANewerCopyThatHasALowerSequence) {
  write_run();
  const proto::Manifest old_manifest = shard_.stored.manifest;
  write_run();
  proto::Manifest known = old_manifest;
  known.set_sequence(100);

  const proto::Manifest restored = get_value(restore_manifest(node_.layers, kKey, known));

  EXPECT_GT(restored.sequence(), known.sequence());
  expect_cold_content(kKey, shard_.lsn);
}

}  // namespace
}  // namespace baton::pageserver

#include "pageserver/remote/restoration.h"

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

TEST_F(RestorationTest, RestoresAShardThatTheCopyLacks) {
  write_run();
  roll_back_bucket();
  ASSERT_TRUE(is_rollback(read_stored_manifest()));

  ASSERT_OK(restore());

  expect_cold_content(kKey, shard_.lsn);
  ASSERT_OK(delete_shards(*bucket_, kKey.timeline));
  EXPECT_THAT(list_objects(), testing::IsEmpty());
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

  ASSERT_OK(delete_shards(*bucket_, kKey.timeline));
  expect_cold_content(kBranchKey, branch_lsn_);
}

TEST_F(BranchRestorationTest, ContinuesAfterItsCreationWasAborted) {
  lose_branch();
  ASSERT_OK(join_family(*bucket_, kKey.timeline, kBranchKey));
  ASSERT_OK(remove_unreferenced_objects(*bucket_, kKey.timeline, {"unused"}, INT64_MAX));
  ASSERT_TRUE(is_rollback(read_active_manifest(*bucket_, kBranchKey, get_version(known_)).status()));

  ASSERT_OK(restore_branch());

  expect_cold_content(kBranchKey, branch_lsn_);
}

TEST_F(BranchRestorationTest, RefusesInheritedLayersThatAreBeingDeleted) {
  lose_branch();
  ASSERT_OK(bucket_->remove({get_manifest_key(to_string(kKey))}));

  EXPECT_EQ(restore_branch().code(), StatusCode::kDataLoss);

  EXPECT_EQ(read_manifest(*bucket_, to_string(kBranchKey)).status().code(), StatusCode::kNotFound);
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

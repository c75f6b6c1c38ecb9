#include "pageserver/remote/branch.h"
#include "pageserver/testing/test_family.h"

namespace baton::pageserver {
namespace {

using testing::IsEmpty;

using ManifestTest = FamilyTest;

TEST_F(ManifestTest, FormerOwnerCannotCommit) {
  write_run();
  const Lsn uploaded_lsn = shard_.lsn;
  TestNode node(bucket_);
  TestShard(node, kKey).acquire(2);

  write_all_pages(shard_);

  EXPECT_EQ(shard_.flush().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(shard_.collect_garbage().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_uploaded_lsn(get_value(read_active_manifest(*bucket_, kKey)).manifest), uploaded_lsn);
}

TEST_F(ManifestTest, ObsoleteEpochCannotAcquire) {
  shard_.acquire(5);

  EXPECT_EQ(acquire_manifest(*bucket_, kKey, 4).status().code(), StatusCode::kPermissionDenied);
  EXPECT_OK(shard_.flush());
}

TEST_F(ManifestTest, DelayedDeletionCannotHitALayerUploadedAgain) {
  shard_.acquire();
  write_all_pages(shard_);
  ASSERT_OK(acquire_manifest(*bucket_, kKey, 1));
  ASSERT_FALSE(shard_.flush().ok());
  shard_.acquire();
  const auto orphans = get_value(list_orphaned_objects(*bucket_, kKey, shard_.stored.manifest));
  ASSERT_THAT(orphans, testing::Not(IsEmpty()));

  ASSERT_OK(shard_.flush());
  ASSERT_OK(bucket_->remove(orphans));

  expect_cold_content(kKey, shard_.lsn);
}

TEST_F(ManifestTest, FormerOwnerSeesNoOrphansAmongItsSuccessorsLayers) {
  write_run();
  TestNode node(bucket_);
  TestShard successor(node, kKey);
  successor.acquire(2);
  successor.history = shard_.history;
  write_all_pages(successor);
  ASSERT_OK(successor.flush());

  EXPECT_THAT(get_value(list_orphaned_objects(*bucket_, kKey, shard_.stored.manifest)), IsEmpty());
}

TEST_F(ManifestTest, ExpiryLeavesOnlyTheNewestBase) {
  for (int round = 0; round < 3; ++round) replace_all_runs();

  EXPECT_EQ(shard_.stored.manifest.runs_size(), 1);
  EXPECT_THAT(list_objects(to_string(kKey) + "/layer-"),
              testing::UnorderedElementsAreArray(get_object_keys(shard_.stored.manifest)));
  EXPECT_EQ(get_next_expiry_time(shard_.stored.manifest, shard_.now_us, TestShard::kRetentionUs, shard_.lsn),
            std::nullopt);
  expect_cold_content(kKey, shard_.lsn);
}

TEST_F(ManifestTest, ExpiryKeepsTheRetentionPeriod) {
  write_run();
  const Lsn old_lsn = shard_.lsn;
  shard_.now_us += 1;
  write_run();
  shard_.compact(true);
  proto::Manifest manifest = shard_.stored.manifest;

  expire_history(manifest, TestShard::kRetentionUs, TestShard::kRetentionUs, shard_.lsn);

  EXPECT_EQ(Lsn(manifest.cutoff_lsn()), old_lsn);
  EXPECT_EQ(manifest.runs_size(), shard_.stored.manifest.runs_size());
}

TEST_F(ManifestTest, ExpiryKeepsWhatAReplicaReads) {
  write_run();
  const Lsn replica_lsn = shard_.lsn;
  write_run();
  shard_.compact(true);

  ASSERT_OK(shard_.collect_garbage(replica_lsn));

  expect_cold_content(kKey, replica_lsn);
  EXPECT_EQ(Lsn(shard_.stored.manifest.reclaimed_lsn()), replica_lsn);
  EXPECT_EQ(get_next_expiry_time(shard_.stored.manifest, shard_.now_us, TestShard::kRetentionUs, shard_.lsn),
            0);
}

TEST(HistoryMarkTest, OnlyAMarkInTheFutureExpiresWithALaterOne) {
  constexpr int64_t kRetentionUs = 640;
  proto::Manifest manifest;
  uint64_t lsn = 0;
  // The clocks of the first and the last upload are wrong.
  for (const int64_t time_us : {1'000'000, 5'000, 5'100, 1}) {
    append_run(manifest, pageserver::Run{Lsn(lsn), Lsn(lsn + 1)}.encode(), time_us, kRetentionUs);
    ++lsn;
  }
  EXPECT_EQ(get_next_expiry_time(manifest, 5'200, kRetentionUs, Lsn()), 5'640);

  expire_history(manifest, 5'639, kRetentionUs, Lsn());
  EXPECT_EQ(manifest.cutoff_lsn(), 0);
  expire_history(manifest, 5'640, kRetentionUs, Lsn());
  EXPECT_EQ(manifest.cutoff_lsn(), 2);
  EXPECT_EQ(get_next_expiry_time(manifest, 5'640, kRetentionUs, Lsn()), 5'740);
}

TEST(HistoryMarkTest, CountIsBoundedByTheRetentionPeriod) {
  proto::Manifest manifest;
  for (uint64_t lsn = 0; lsn < 10'000; ++lsn) {
    append_run(manifest, pageserver::Run{Lsn(lsn), Lsn(lsn + 1)}.encode(), static_cast<int64_t>(lsn), 10'000);
  }

  EXPECT_LE(manifest.marks_size(), 66);
  EXPECT_EQ(manifest.marks().rbegin()->lsn(), 10'000);
}

TEST_F(ManifestTest, BranchSeesNoNewerVersionOrImageOfItsSource) {
  write_run();
  write_all_pages(shard_);
  const Lsn branch_lsn = shard_.lsn;
  write_run(2 * kImageChainLength);
  shard_.compact(false);
  shard_.compact(true);
  create_branch(kKey, kBranchKey, branch_lsn);

  TestShard branch(node_, kBranchKey);
  branch.history = shard_.history;
  for (auto& [page, digests] : branch.history) digests.erase(digests.upper_bound(branch_lsn), digests.end());
  for (uint32_t block = 0; block < kBlockCount; block += 2) branch.write_page(make_page_key(block), 5);

  branch.expect_all_pages(branch.lsn);
  ASSERT_OK(branch.flush());
  for (const bool is_base : {false, true}) {
    branch.compact(is_base);
    branch.expect_all_pages(branch.lsn);
  }
}

TEST_F(ManifestTest, BranchOutlivesExpiryAndDeletionOfItsAncestors) {
  write_run();
  const Lsn branch_lsn = shard_.lsn;
  create_branch(kKey, kBranchKey, branch_lsn);
  create_branch(kBranchKey, kSecondBranchKey, branch_lsn);

  replace_all_runs();
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline));
    ASSERT_OK(delete_shards(*bucket_, accept_members, kBranchKey.timeline));
  }

  expect_cold_content(kSecondBranchKey, branch_lsn);
  ASSERT_OK(delete_shards(*bucket_, accept_members, kSecondBranchKey.timeline));
  EXPECT_THAT(list_objects(), IsEmpty());
}

TEST_F(ManifestTest, BranchKeepsTheCachedFilesThatItsSourceDrops) {
  write_run();
  const Lsn branch_lsn = shard_.lsn;
  create_branch(kKey, kBranchKey, branch_lsn);
  const proto::LocalTimeline detached_branch = TestShard(node_, kBranchKey).layers.encode();

  replace_all_runs();
  for (int sweep = 0; sweep < 100; ++sweep) node_.cache.sweep();

  bucket_->has_outage = true;
  LayerSet branch_layers(node_.cache, kBranchKey);
  branch_layers.load(detached_branch);
  shard_.expect_all_pages(branch_lsn, branch_layers.make_view());
}

TEST_F(ManifestTest, BranchCreationPostponesDeletions) {
  write_run();
  write_run();
  const StoredManifest stored = get_value(join_family(*bucket_, kKey.timeline, kBranchKey));
  shard_.compact(true);
  const auto objects = list_objects();

  EXPECT_EQ(shard_.collect_garbage().code(), StatusCode::kUnavailable);
  EXPECT_EQ(list_objects(), objects);

  ASSERT_OK(delete_shards(*bucket_, accept_members, kBranchKey.timeline));
  EXPECT_OK(shard_.collect_garbage());
  EXPECT_FALSE(write_manifest(*bucket_, to_string(kBranchKey), stored.manifest, stored.etag).ok());
}

TEST_F(ManifestTest, ExpiredCreationIsAbortedAndCanStartAgain) {
  write_run();
  write_run();
  const StoredManifest stored = get_value(join_family(*bucket_, kKey.timeline, kBranchKey));
  const std::string orphan_key = make_layer_key(to_string(kKey), {}, 1);
  ASSERT_OK(bucket_->put(orphan_key, ""));

  ASSERT_OK(remove_unreferenced_objects(*bucket_, accept_members, kKey.timeline, {orphan_key}, INT64_MAX));

  EXPECT_EQ(bucket_->get(orphan_key).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(activate_manifest(*bucket_, kBranchKey, stored).status().code(), StatusCode::kNotFound);
  ASSERT_OK(join_family(*bucket_, kKey.timeline, kBranchKey).status());
  shard_.compact(true);
  EXPECT_EQ(shard_.collect_garbage().code(), StatusCode::kUnavailable);
}

TEST_F(ManifestTest, DeletionFencesTheOwnerWhichRemovesItsLateUploads) {
  write_run();
  ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline));

  write_all_pages(shard_);
  EXPECT_FALSE(shard_.flush().ok());
  EXPECT_EQ(acquire_manifest(*bucket_, kKey, 9).status().code(), StatusCode::kNotFound);
  ASSERT_OK(remove_late_uploads(*bucket_, accept_members, kKey.timeline, kKey));

  EXPECT_THAT(list_objects(), IsEmpty());
}

TEST_F(ManifestTest, SplitShardsShareFilesUntilBothHaveRewrittenThem) {
  shard_.set_size(8 * kStripeBlockCount, 20000);
  for (uint32_t stripe = 0; stripe < 8; ++stripe)
    shard_.write_page(make_page_key(stripe * kStripeBlockCount, 20000));
  write_run();
  const std::array keys{ShardKey{kKey.timeline, {0, 2}}, ShardKey{kKey.timeline, {1, 2}}};
  for (const ShardKey& key : keys) ASSERT_OK(create_split_shard(*bucket_, key));
  ASSERT_OK(delete_shards(*bucket_, accept_members, kKey.timeline, 1));

  uint64_t page_count = 0;
  for (const ShardKey& key : keys) {
    EXPECT_THAT(list_objects(to_string(kKey) + "/"), testing::Not(IsEmpty()));
    TestShard child(node_, key);
    child.acquire();
    child.compact(true);
    ASSERT_OK(child.collect_garbage());
    page_count += child.layers.get_remote_runs().back()->get_raw_bytes() / kPageSize;
    for (const ShardKey& other_key : keys) expect_cold_content(other_key, shard_.lsn);
  }

  EXPECT_EQ(page_count, shard_.history.size());
  EXPECT_THAT(list_objects(to_string(kKey) + "/"), IsEmpty());
}

/// Runs `interleave` once, after a listing was taken and before its caller receives it.
class InterleavingStore : public object_store::MemoryStore {
 public:
  StatusOr<std::vector<object_store::ObjectInfo>> list(const std::string& prefix,
                                                       const std::string& start_after,
                                                       size_t max_count) override {
    auto listing = MemoryStore::list(prefix, start_after, max_count);
    if (interleave) std::exchange(interleave, nullptr)();
    return listing;
  }

  std::function<void()> interleave;
};

TEST(ReclaimedLsnTest, CoversAShardThatASplitCreatesAfterTheListing) {
  constexpr ShardKey kParent{TimelineId(0xa), {}};
  InterleavingStore objects;
  StoredManifest parent = get_value(join_family(objects, kParent.timeline, kParent));
  parent.manifest.set_state(proto::Manifest::ACTIVE);
  parent.manifest.add_runs()->set_is_base(true);
  const auto set_reclaimed_lsn = [&](uint64_t lsn) {
    parent.manifest.set_reclaimed_lsn(lsn);
    parent = get_value(write_manifest(objects, to_string(kParent), parent.manifest, parent.etag));
  };
  set_reclaimed_lsn(100);
  objects.interleave = [&] {
    EXPECT_OK(create_split_shard(objects, {kParent.timeline, {0, 2}}));
    set_reclaimed_lsn(200);
  };

  EXPECT_EQ(get_value(find_reclaimed_lsn(objects, kParent.timeline, kParent.timeline)), Lsn(100));
}

}  // namespace
}  // namespace baton::pageserver

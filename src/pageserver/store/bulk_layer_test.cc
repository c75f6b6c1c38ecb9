#include "pageserver/remote/branch.h"
#include "pageserver/store/compaction_policy.h"
#include "pageserver/testing/test_family.h"

namespace baton::pageserver {
namespace {

class BulkLayerTest : public FamilyTest {
 protected:
  /// Appends pages to a relation of its own, and changes its previous last page.
  void append_pages(TestShard& shard, uint32_t page_count) {
    if (size_ > 0) shard.write_page(make_page_key(size_ - 1, kRelation));
    shard.set_size(size_ + page_count, kRelation);
    while (page_count-- > 0) shard.write_page(make_page_key(size_++, kRelation), 20, true);
  }
  void write_appending_runs(int run_count) {
    for (int run = 0; run < run_count; ++run) {
      append_pages(shard_, 100);
      write_run(1);
    }
  }
  static absl::flat_hash_set<std::string> get_bulk_keys(const TestShard& shard) {
    absl::flat_hash_set<std::string> keys;
    for (const RunPtr& run : shard.layers.get_remote_runs()) {
      for (const LayerPtr& layer : run->get_bulk_layers()) keys.insert(layer->info.object_key());
    }
    return keys;
  }

  static constexpr uint32_t kRelation = 20000;
  uint32_t size_ = 0;
};

TEST_F(BulkLayerTest, MergeDoesNotRewriteAppendedPages) {
  write_appending_runs(4);
  const auto bulk_keys = get_bulk_keys(shard_);

  shard_.compact(false);
  ASSERT_OK(shard_.delete_unlinked_objects());

  const pageserver::Run& run = *shard_.layers.get_remote_runs().back();
  EXPECT_EQ(get_bulk_keys(shard_), bulk_keys);
  EXPECT_LT(sum_raw_bytes(run.get_merged_layers()), run.get_raw_bytes() / 8);
  for (Lsn lsn = TestShard::kStartLsn + 8; lsn < shard_.lsn; lsn = lsn + 4099) expect_cold_content(kKey, lsn);
  shard_.compact(true);
  expect_cold_content(kKey, shard_.lsn);
}

TEST_F(BulkLayerTest, PagesThatFillAnEarlierExtensionAreNotRewritten) {
  shard_.set_size(400, kRelation);
  for (uint32_t block = 0; block < 400; ++block) shard_.write_zero_page(make_page_key(block, kRelation));
  for (uint32_t block = 0; block < 400; block += 64) shard_.write_page(make_page_key(block, kRelation));
  ASSERT_OK(shard_.flush());
  for (uint32_t block = 0; block < 400; ++block) {
    shard_.write_page(make_page_key(block, kRelation), 20);
    if (block % 100 == 99) ASSERT_OK(shard_.flush());
  }

  shard_.compact(false);

  const pageserver::Run& run = *shard_.layers.get_remote_runs().back();
  EXPECT_LT(sum_raw_bytes(run.get_merged_layers()), run.get_raw_bytes() / 20);
  expect_cold_content(kKey, shard_.lsn);
}

TEST_F(BulkLayerTest, MergeRewritesBulkLayersThatOverlap) {
  write_appending_runs(2);
  const Lsn old_lsn = shard_.lsn;
  shard_.set_size(size_ += 100, kRelation);
  for (uint32_t block = size_ - 100; block < size_; ++block)
    shard_.write_page(make_page_key(block, kRelation));
  shard_.set_size(size_ -= 50, kRelation);
  shard_.freeze();
  append_pages(shard_, 100);
  shard_.freeze();
  // A seal that is concurrent with the one before a truncation does not see its bulk layers.
  const ViewPtr view = shard_.layers.make_view();
  for (const MemtablePtr& memtable : std::span(view->memtables).first(2))
    shard_.layers.add_local_run(
        get_value(seal_memtable({node_.storage, *view, make_syncer(node_.layers)}, *memtable)));
  ASSERT_OK(shard_.flush());

  shard_.compact(false);

  EXPECT_THAT(get_bulk_keys(shard_), testing::IsEmpty());
  expect_cold_content(kKey, old_lsn);
  expect_cold_content(kKey, shard_.lsn);
}

TEST_F(BulkLayerTest, VersionsBelowAndAboveABulkLayerKeepTheirOrder) {
  append_pages(shard_, 2);
  ASSERT_OK(shard_.flush());
  shard_.set_size(size_ = 0, kRelation);
  ASSERT_OK(shard_.flush());
  write_appending_runs(1);
  shard_.write_page(make_page_key(0, kRelation), 3);
  ASSERT_OK(shard_.flush());

  for (const bool is_base : {false, true}) {
    shard_.compact(is_base);
    expect_cold_content(kKey, shard_.lsn);
  }
}

TEST_F(BulkLayerTest, BranchIgnoresLaterVersionsOfAnInheritedBulkLayer) {
  write_appending_runs(1);
  append_pages(shard_, 50);
  const Lsn branch_lsn = shard_.lsn;
  const auto history = shard_.history;
  const uint32_t branch_size = size_;
  shard_.write_page(make_page_key(size_ - 10, kRelation), 5);
  write_appending_runs(2);
  shard_.compact(false);
  create_branch(kKey, kBranchKey, branch_lsn);
  TestShard branch(node_, kBranchKey);
  branch.history = history;
  for (uint32_t block = 0; block < branch_size; block += 3)
    branch.write_page(make_page_key(block, kRelation), 300);
  ASSERT_OK(branch.flush());

  for (const bool is_base : {false, true}) {
    branch.compact(is_base);
    branch.expect_all_pages(branch.lsn);
  }
}

class KeptLayerTest : public FamilyTest {
 protected:
  static constexpr uint32_t kPageCount = 4 * kStripeBlockCount;

  KeptLayerTest() {
    node_.storage.max_layer_bytes = 16 * kKiB;
    node_.storage.min_bulk_page_count = SIZE_MAX;
    shard_.set_size(kPageCount);
    write_base(0, kPageCount, 1);
  }

  /// Returns the bytes that the new base run has written.
  uint64_t write_base(uint32_t first_block, uint32_t end_block, size_t record_count) {
    for (uint32_t block = first_block; block < end_block; ++block)
      shard_.write_page(make_page_key(block), record_count);
    BATON_CHECK(shard_.flush().ok());
    shard_.compact(true);
    return sum_raw_bytes(shard_.layers.get_remote_runs().back()->get_merged_layers());
  }
};

TEST_F(KeptLayerTest, BaseRunRewritesOnlyTheChangedRanges) {
  for (uint32_t first_block = 0; first_block < 6000; first_block += 1000) {
    for (uint32_t block = 0; block < kPageCount; block += 50) shard_.write_page(make_page_key(block));

    EXPECT_LT(write_base(first_block, first_block + 300, 40), 1200 * kPageSize);
  }

  ASSERT_OK(shard_.collect_garbage());
  EXPECT_LT(shard_.layers.get_remote_runs().back()->get_raw_bytes(), kPageCount * kPageSize * 9 / 8);
  expect_cold_content(kKey, shard_.lsn);
}

TEST_F(KeptLayerTest, ChildOfASplitShedsTheOtherChildsPages) {
  const ShardKey child_key{kKey.timeline, {1, 2}};
  shard_.write_page(make_page_key(0));
  ASSERT_OK(shard_.flush());
  ASSERT_OK(create_split_shard(*bucket_, child_key));
  TestShard child(node_, child_key);
  child.acquire();
  const auto assess = [&] {
    return assess_base_need(get_current_runs(child.layers.get_remote_runs()), {2, kMiB});
  };
  ASSERT_NE(assess(), BaseNeed::kNone);

  child.compact(true);

  EXPECT_LT(child.layers.get_remote_runs().back()->get_raw_bytes(), kPageCount * kPageSize * 51 / 100);
  expect_cold_content(child_key, shard_.lsn);
  child.set_size(kPageCount);
  ASSERT_OK(child.flush());
  EXPECT_EQ(assess(), BaseNeed::kNone);
}

TEST_F(KeptLayerTest, HistoryOmitsBaseRunsThatAreLargerThanItsDeltaRuns) {
  std::vector<Lsn> lsns;
  for (int round = 0; round < 8; ++round) {
    ASSERT_GT(write_base(0, 1000, 25), 900 * kPageSize);
    lsns.push_back(shard_.lsn);
    shard_.offload_history();
    ASSERT_OK(shard_.delete_unlinked_objects());
  }

  auto expected_keys = get_layer_keys(shard_.stored.manifest.runs());
  int64_t base_count = 0;
  for (const proto::HistoryInfo& info : shard_.stored.manifest.history()) {
    const proto::History history = get_value(read_history(*bucket_, info.object_key()));
    base_count += std::ranges::count_if(history.runs(), &proto::RunInfo::is_base);
    expected_keys.merge(get_layer_keys(history.runs()));
  }
  EXPECT_LE(base_count, 3);
  EXPECT_THAT(list_objects(to_string(kKey) + "/layer-"), testing::UnorderedElementsAreArray(expected_keys));
  for (const Lsn lsn : {lsns[2], lsns[6]}) {
    create_branch(kKey, {TimelineId(lsn.value), {}}, lsn);
    expect_cold_content({TimelineId(lsn.value), {}}, lsn);
  }
}

class CompactionStepTest : public BulkLayerTest, public testing::WithParamInterface<bool> {};

TEST_P(CompactionStepTest, AnotherOwnerContinuesAfterEachStep) {
  constexpr uint64_t kStepBytes = 40 * kKiB;
  write_appending_runs(3);
  write_run(10);
  int step_count = 0;

  for (bool is_pending = true; is_pending; ++step_count) {
    TestNode node(bucket_);
    TestShard owner(node, kKey);
    owner.acquire();
    ASSERT_THAT(get_value(list_orphaned_objects(*bucket_, kKey, owner.stored.manifest)), testing::IsEmpty());
    is_pending = owner.run_compaction_step(GetParam(), kStepBytes);
    ASSERT_OK(owner.delete_unlinked_objects());
    expect_cold_content(kKey, shard_.lsn);
  }

  shard_.refresh();
  EXPECT_GE(step_count, 4);
  EXPECT_EQ(get_current_runs(shard_.layers.get_remote_runs()).size(), GetParam() ? 1 : 2);
  EXPECT_THAT(shard_.layers.get_pending_runs(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(MergeAndBase, CompactionStepTest, testing::Bool());

TEST_F(BulkLayerTest, StepThatDoesNotContinueThePendingRunIsRefused) {
  write_appending_runs(2);
  ASSERT_TRUE(shard_.run_compaction_step(true, 1));
  proto::Manifest manifest = shard_.stored.manifest;
  const proto::RunInfo run = manifest.pending_runs(0).run();

  EXPECT_FALSE(apply_compaction(manifest, run, 0));
  EXPECT_FALSE(apply_compaction(manifest, run, 0, make_page_key(77)));
}

}  // namespace
}  // namespace baton::pageserver

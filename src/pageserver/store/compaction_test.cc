#include <malloc.h>

#include <random>

#include "pageserver/store/compaction_policy.h"
#include "pageserver/testing/test_shard.h"

namespace baton::pageserver {
namespace {

class CompactionTest : public ShardTest {
 protected:
  size_t get_longest_chain(Lsn lsn) {
    node_.redo.max_chain_length = 0;
    shard_.expect_all_pages(lsn);
    return node_.redo.max_chain_length;
  }
};

TEST_F(CompactionTest, SealingBoundsTheChainsOfAHotPage) {
  write_run();
  const Lsn start_lsn = shard_.lsn;
  shard_.write_page(make_page_key(0), 20'000);
  shard_.seal();

  EXPECT_LE(get_longest_chain(shard_.lsn), 3);
  for (Lsn lsn = start_lsn; lsn < shard_.lsn; lsn = lsn + 9973) {
    EXPECT_LE(get_longest_chain(lsn), kHistoryImageChainLength + 3);
  }
}

TEST_F(CompactionTest, MergingBoundsChainsThatSpanRuns) {
  write_run();
  shard_.compact(true);
  for (int run = 0; run < 4; ++run) write_run(kImageChainLength / 2);
  ASSERT_GT(get_longest_chain(shard_.lsn), 2 * kImageChainLength);

  shard_.compact(false);

  EXPECT_EQ(get_longest_chain(shard_.lsn), 0);
  shard_.expect_all_pages(Lsn(shard_.lsn.value - 4000));
}

TEST_F(CompactionTest, SparseGrowthHidesEarlierVersionsInEverySource) {
  TestNode caching_node(bucket_, {}, 16 * kMiB);
  TestShard shard(caching_node, {TimelineId(0xb), {}});
  shard.set_size(kBlockCount);
  write_all_pages(shard, 10);
  ASSERT_OK(shard.flush());
  shard.compact(true);
  std::vector<Lsn> lsns = {shard.lsn};
  const auto expect_history = [&] {
    for (const Lsn lsn : lsns) shard.expect_all_pages(lsn);
  };

  for (const uint32_t first_block : {50, 150, 100}) {
    shard.grow_sparsely(first_block);
    lsns.push_back(shard.lsn);
    shard.write_page(make_page_key(first_block + 10), 10, /*should_initialize=*/true);
    lsns.push_back(shard.lsn);
    expect_history();
    ASSERT_OK(shard.flush());
    expect_history();
  }
  for (const bool is_base : {false, true}) {
    shard.compact(is_base);
    expect_history();
    TestShard uncached_shard(node_, shard.key);
    uncached_shard.history = shard.history;
    uncached_shard.expect_all_pages(shard.lsn);
  }
}

TEST_F(CompactionTest, RedoFailureBlocksNeitherSealingNorCompaction) {
  node_.redo.failing_key = make_page_key(3);
  write_run(300);
  write_run(100);
  shard_.compact(false);
  shard_.compact(true);
  ASSERT_OK(shard_.collect_garbage());
  EXPECT_EQ(shard_.read_digest(make_page_key(3), shard_.lsn).status().code(), StatusCode::kDataLoss);

  node_.redo.failing_key.reset();

  shard_.expect_all_pages(shard_.lsn);
}

TEST_F(CompactionTest, BaseRunOmitsDroppedAndTruncatedPages) {
  shard_.set_size(kBlockCount, 20000);
  for (uint32_t block = 0; block < kBlockCount; ++block) shard_.write_page(make_page_key(block, 20000));
  write_run();
  shard_.drop_relation(20000);
  shard_.set_size(5);
  ASSERT_OK(shard_.flush());

  shard_.compact(true);

  EXPECT_EQ(shard_.layers.get_remote_runs().back()->get_raw_bytes() / kPageSize, 5);
  EXPECT_EQ(get_value(shard_.read_digest(make_page_key(4), shard_.lsn)),
            shard_.get_expected_digest(make_page_key(4), shard_.lsn));
}

TEST_F(CompactionTest, MergeMemoryDoesNotGrowWithAKeysHistory) {
  for (int run = 0; run < 2; ++run) {
    shard_.write_page(make_page_key(0), 200'000);
    ASSERT_OK(shard_.flush());
  }
  const auto get_heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t initial_bytes = get_heap_bytes();
  size_t peak_bytes = initial_bytes;
  const ViewPtr view = shard_.layers.make_view();
  const RunJob job{node_.storage, *view, [&](const LayerPtr& layer) {
                     peak_bytes = std::max(peak_bytes, get_heap_bytes());
                     return layer;
                   }};

  const RunPtr run = get_value(merge_runs(job, std::span(view->runs).subspan(1))).run;

  EXPECT_GT(run->get_raw_bytes(), 400'000 * 64);
  EXPECT_LT(peak_bytes - initial_bytes, 4 * kMiB);
}

TEST_F(CompactionTest, FailedSealsLeaveNoFiles) {
  write_all_pages(shard_, 20);
  shard_.freeze();
  const ViewPtr view = shard_.layers.make_view();
  int layer_count = 0;
  const RunJob job{node_.storage, *view, [&](const LayerPtr& layer) -> StatusOr<LayerPtr> {
                     if (++layer_count % 3 == 0) return absl::ResourceExhaustedError("injected full disk");
                     return layer;
                   }};

  for (int attempt = 0; attempt < 5; ++attempt)
    EXPECT_FALSE(seal_memtable(job, *view->memtables.front()).ok());
  node_.cache.sweep();

  EXPECT_THAT(node_.list_files(), testing::IsEmpty());
  EXPECT_EQ(node_.cache.get_disk_bytes(), 0);
}

TEST_F(CompactionTest, OtherShardsIgnoreCommitLogPages) {
  const PageKey commit_log_page{.kind = KeyKind::kCommitLog, .block = 3};
  Memtable memtable({1, 2}, TestShard::kStartLsn);

  memtable.add_version(commit_log_page, {Lsn(2000), VersionKind::kImage, {}});
  memtable.freeze({Lsn(2000), "snapshot"});

  EXPECT_EQ(memtable.find(commit_log_page), nullptr);
  EXPECT_NE(memtable.find(kSnapshotKey), nullptr);
}

RunPtr make_run(uint64_t start_lsn, uint64_t end_lsn, uint64_t logical_bytes = 0) {
  proto::LayerInfo info;
  info.set_first_key(std::string(sizeof(PageKey), '\0'));
  info.set_last_key(info.first_key());
  info.set_raw_bytes(end_lsn - start_lsn);
  return std::make_shared<Run>(
      Run{Lsn(start_lsn), Lsn(end_lsn), false, logical_bytes, {std::make_shared<Layer>(info, nullptr)}});
}

struct MergeCosts {
  size_t max_run_count = 0;
  double write_amplification = 0;
};

MergeCosts simulate_merges(int seal_count, const std::function<uint64_t()>& get_seal_bytes) {
  RunList runs;
  MergeCosts costs;
  uint64_t lsn = 0;
  uint64_t merged_bytes = 0;
  for (int seal = 0; seal < seal_count; ++seal) {
    const uint64_t start_lsn = std::exchange(lsn, lsn + get_seal_bytes());
    runs.push_back(make_run(start_lsn, lsn));
    for (RunList inputs; !(inputs = choose_merge(runs, {})).empty();) {
      const auto first = std::ranges::find(runs, inputs.front());
      *first = make_run(inputs.front()->start_lsn.value, inputs.back()->end_lsn.value);
      merged_bytes += (*first)->get_raw_bytes();
      runs.erase(first + 1, first + std::ssize(inputs));
    }
    costs.max_run_count = std::max(costs.max_run_count, runs.size());
  }
  costs.write_amplification = static_cast<double>(merged_bytes) / static_cast<double>(lsn);
  testing::Test::RecordProperty("max_run_count", static_cast<int>(costs.max_run_count));
  return costs;
}

TEST(CompactionPolicyTest, EqualRunsCostOneWritePerTier) {
  const MergeCosts costs = simulate_merges(4096, [] { return 32 * kMiB; });

  EXPECT_LE(costs.max_run_count, 4 * kMergeWidth);
  EXPECT_LE(costs.write_amplification, 4);
}

TEST(CompactionPolicyTest, UnevenRunsKeepTheRunCountBounded) {
  std::mt19937_64 random(1);
  const MergeCosts costs = simulate_merges(4096, [&] { return 32 * kMiB >> (random() % 12); });

  EXPECT_LE(costs.max_run_count, 5 * kMergeWidth);
  EXPECT_LE(costs.write_amplification, 5);
}

TEST(CompactionPolicyTest, BuildsABaseForGarbageButNotForGrowth) {
  const auto should_build = [](const RunPtr& delta) {
    return assess_base_need(RunList{make_run(0, 1000, 1000), delta}, {1, 100}) != BaseNeed::kNone;
  };

  EXPECT_FALSE(should_build(make_run(1000, 50'000, 45'000)));
  EXPECT_FALSE(should_build(make_run(1000, 1240, 1000)));
  EXPECT_TRUE(should_build(make_run(1000, 1250, 1000)));
  EXPECT_TRUE(should_build(make_run(1000, 1001, 300)));
}

TEST(CompactionPolicyTest, BaseLargerThanItsRelationsIsNotRebuiltForEverySeal) {
  EXPECT_EQ(assess_base_need(RunList{make_run(0, 1000, 10), make_run(1000, 1200, 10)}, {1, 100}),
            BaseNeed::kNone);
}

TEST(CompactionPolicyTest, ReadsCauseABaseOnceTheyHaveCostAsMuch) {
  const auto assess = [](uint64_t delta_bytes, uint64_t excess_read_count) {
    return assess_base_need(RunList{make_run(0, kGiB, kGiB), make_run(kGiB, kGiB + delta_bytes, kGiB)},
                            {1, kMiB, excess_read_count});
  };

  EXPECT_EQ(assess(8 * kMiB, 1000), BaseNeed::kNone);
  EXPECT_EQ(assess(8 * kMiB, 20'000), BaseNeed::kUrgent);
  EXPECT_EQ(assess(kKiB, 1'000'000), BaseNeed::kNone);
}

TEST(CompactionPolicyTest, SkipsBusyRuns) {
  RunList runs;
  for (uint64_t index = 0; index < 2 * kMergeWidth; ++index)
    runs.push_back(make_run(index * 100, index * 100 + 100));

  EXPECT_EQ(choose_merge(runs, {runs[kMergeWidth - 1]->end_lsn}),
            RunList(runs.begin() + kMergeWidth, runs.end()));
}

}  // namespace
}  // namespace baton::pageserver

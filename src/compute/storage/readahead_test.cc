#include "compute/storage/readahead.h"

#include <gtest/gtest.h>

#include <random>
#include <utility>

namespace baton::compute {
namespace {

constexpr ForkId kTable = {1663, 5, 100, 0};
constexpr ForkId kIndex = {1663, 5, 101, 0};

TEST(ReadaheadPlannerTest, IgnoresRandomReads) {
  ReadaheadPlanner planner;
  std::mt19937 random(1);
  uint64_t requested_count = 0;
  for (int index = 0; index < 10000; ++index) {
    const auto block = static_cast<uint32_t>(random() % 100000);
    requested_count += planner.plan_readahead(kTable, {block, 1}, 128).count;
  }
  EXPECT_EQ(requested_count, 0);
}

TEST(ReadaheadPlannerTest, RequestsEachBlockOfInterleavedScanOnceInLargeRanges) {
  ReadaheadPlanner planner;
  uint32_t requested_end = 4;
  int range_count = 0;
  for (uint32_t block = 0; block < 10000; ++block) {
    planner.plan_readahead(kIndex, {block * 7919 % 5000, 1}, 128);
    const BlockRange range = planner.plan_readahead(kTable, {block, 1}, 128);
    if (range.count == 0) continue;
    ASSERT_EQ(range.first, requested_end);
    requested_end += range.count;
    ASSERT_LE(requested_end, block + 1 + 128);
    ++range_count;
  }
  EXPECT_GE(requested_end, 10000);
  EXPECT_LT(range_count, 10000 / 25);
}

TEST(ReadaheadPlannerTest, RequestsExactlyTheAnnouncedBlocks) {
  ReadaheadPlanner planner;
  for (const uint32_t first : {1000, 1500, 4000}) {
    planner.announce_scan(kTable, {first, 500});
    uint32_t requested_end = first + 10;
    for (uint32_t block = first; block < first + 500; block += 10) {
      ASSERT_GE(requested_end, block + 10);
      const BlockRange range = planner.plan_readahead(kTable, {block, 10}, 128);
      if (range.count > 0) ASSERT_EQ(range.first, std::exchange(requested_end, range.first + range.count));
    }
    EXPECT_EQ(requested_end, first + 500);
  }
}

TEST(ReadaheadPlannerTest, ZeroDistanceDisablesReadahead) {
  ReadaheadPlanner planner;
  for (uint32_t block = 0; block < 1000; block += 16) {
    EXPECT_EQ(planner.plan_readahead(kTable, {block, 16}, 0).count, 0);
  }
}

}  // namespace
}  // namespace baton::compute

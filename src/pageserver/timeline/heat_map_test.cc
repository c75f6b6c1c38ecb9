#include "pageserver/timeline/heat_map.h"

#include <gtest/gtest.h>

#include <array>

namespace baton::pageserver {
namespace {

TEST(HeatMapTest, ScanOfManyRangesDoesNotDisplaceAHotOne) {
  HeatMap heat;
  for (uint32_t range = 1; range < 5 * HeatMap::kMaxRangeCount; ++range) {
    heat.record_reads(std::array{PageKey{.block = range * HeatMap::kRangePageCount}});
    if (range % 1000 == 0) heat.record_reads(std::array{PageKey{.block = range % HeatMap::kRangePageCount}});
  }

  const std::vector<HeatMap::Range> ranges = heat.list_hot_ranges(Clock::now());

  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].first_key, PageKey());
}

TEST(HeatMapTest, BatchCountsEveryPageOfEveryRange) {
  HeatMap heat;
  std::vector<PageKey> keys(40);
  for (uint32_t block = 0; block < keys.size(); ++block) keys[block].block = block;

  heat.record_reads(keys);

  const std::vector<HeatMap::Range> ranges = heat.list_hot_ranges(Clock::now());
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_EQ(ranges[0].read_count, 32);
  EXPECT_EQ(ranges[1].read_count, 8);
}

TEST(HeatMapTest, RangesThatTwoServersExchangeExpire) {
  HeatMap first;
  HeatMap second;
  first.merge_ranges({{{.block = 0}, 5}, {{.block = 32}, UINT32_MAX}});
  TimePoint now = Clock::now();
  ASSERT_EQ(first.list_hot_ranges(now).front().first_key.block, 32);

  for (int round = 0; round < 24; ++round, now += HeatMap::kHalfLife) {
    second.merge_ranges(first.list_hot_ranges(now));
    first.merge_ranges(second.list_hot_ranges(now));
  }

  EXPECT_TRUE(first.list_hot_ranges(now).empty());
}

}  // namespace
}  // namespace baton::pageserver

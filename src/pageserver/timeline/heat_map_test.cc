#include "pageserver/timeline/heat_map.h"

#include <gtest/gtest.h>

namespace baton::pageserver {
namespace {

TEST(HeatMapTest, ScanOfManyRangesDoesNotDisplaceAHotOne) {
  HeatMap heat;
  for (uint32_t range = 1; range < 5 * HeatMap::kMaxRangeCount; ++range) {
    heat.record_read({.block = range * HeatMap::kRangePageCount});
    if (range % 1000 == 0) heat.record_read({.block = range % HeatMap::kRangePageCount});
  }

  const std::vector<HeatMap::Range> ranges = heat.list_hot_ranges(Clock::now());

  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].first_key, PageKey());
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

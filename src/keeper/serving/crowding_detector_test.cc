#include "keeper/serving/crowding_detector.h"

#include <gtest/gtest.h>

namespace baton::keeper {
namespace {

TEST(CrowdingDetectorTest, CountsDistinctLogsThatWereWrittenRecently) {
  CrowdingDetector detector;
  const TimePoint now = TimePoint() + 1h;
  for (uint64_t index = 0; index < 100; ++index)
    detector.record_wal(TimelineId(index % (CrowdingDetector::kMinLogCount - 1)), now);
  EXPECT_FALSE(detector.is_crowded(now));
  detector.record_wal(TimelineId(100), now);
  EXPECT_TRUE(detector.is_crowded(now + 1500ms));
  EXPECT_FALSE(detector.is_crowded(now + 2s));
}

}  // namespace
}  // namespace baton::keeper

#include "common/cluster_time.h"

#include "common/testing.h"

namespace baton {
namespace {

constexpr int64_t kSecondUs = 1'000'000;
constexpr int64_t kClusterTimeUs = 1'800'000'000 * kSecondUs;

TEST(ClusterTimeTest, TransactionTimeIsLocalOnlyWithinTolerance) {
  const TimePoint start_time = Clock::now();
  const ClockOffset offset = ClockOffset::from_reading(kClusterTimeUs, start_time - 1h, start_time);
  for (const int64_t local_time_us : {kClusterTimeUs + 600 * kSecondUs, kClusterTimeUs + 3604 * kSecondUs})
    EXPECT_EQ(offset.select_transaction_time_us(local_time_us), local_time_us);
  for (const int64_t local_time_us : {kClusterTimeUs - 6 * kSecondUs, kClusterTimeUs + 86400 * kSecondUs}) {
    const int64_t time_us = offset.select_transaction_time_us(local_time_us);
    EXPECT_GE(time_us, kClusterTimeUs);
    EXPECT_LE(time_us, kClusterTimeUs + (Clock::now() - start_time) / 1us + 1);
  }
}

TEST(ClusterTimeTest, NodesThatReportNoTimeCountTowardTheMajority) {
  const TimePoint now = Clock::now();
  const int64_t local_time_us = get_unix_time_us();
  const auto measure_error_us = [&](size_t wrong_count, size_t correct_count, size_t unknown_count) {
    std::vector offsets(wrong_count, ClockOffset::from_reading(local_time_us + 3600 * kSecondUs, now, now));
    offsets.insert(offsets.end(), correct_count, ClockOffset::from_reading(local_time_us, now, now));
    offsets.insert(offsets.end(), unknown_count, ClockOffset::from_reading(0, now, now));
    set_node_clocks(std::move(offsets));
    const int64_t error_us = std::abs(get_cluster_time_us() - get_unix_time_us());
    set_node_clocks({});
    return error_us;
  };
  EXPECT_LT(measure_error_us(3, 2, 4), 60 * kSecondUs);
  EXPECT_LT(measure_error_us(1, 1, 7), 60 * kSecondUs);
  EXPECT_GT(measure_error_us(5, 2, 2), 3000 * kSecondUs);
}

TEST(ClusterTimeTest, OffsetsDifferOnlyBeyondTheErrorOfAReading) {
  const ClockOffset offset{.min_us = 0, .max_us = 1000};
  EXPECT_FALSE(offset.differs_from({.min_us = -900'000, .max_us = 2000}));
  EXPECT_FALSE(offset.differs_from({.min_us = 50'000, .max_us = 51'000}));
  EXPECT_TRUE(offset.differs_from({.min_us = 200'000, .max_us = 201'000}));
  EXPECT_TRUE(offset.differs_from({.min_us = 0, .max_us = 3600 * kSecondUs}));
}

}  // namespace
}  // namespace baton

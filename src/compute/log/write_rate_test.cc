#include "compute/log/write_rate.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace baton::compute {
namespace {

constexpr uint64_t kMaxLagBytes = 512 * kMiB;

TEST(WriteRateTest, IsUnlimitedBelowBothThresholds) {
  EXPECT_EQ(compute_write_rate_limit(kMaxLagBytes / 2, kMaxLagBytes, 0.79), 0);
}

TEST(WriteRateTest, FollowsTheMoreSevereCause) {
  EXPECT_EQ(compute_write_rate_limit(kMaxLagBytes, kMaxLagBytes, 0.85), 4 * kMiB);
  EXPECT_EQ(compute_write_rate_limit(kMaxLagBytes * 3 / 4, kMaxLagBytes, 1), 4 * kMiB);
}

TEST(WriteRateTest, FollowsTheSlowestPageServerWhileItCannotSkipItsLag) {
  const auto get_small_limit = [](uint64_t replay_bytes) {
    return compute_write_rate_limits({.max_ingest_lag_bytes = kMaxLagBytes,
                                      .replay_bytes = replay_bytes,
                                      .replay_bytes_per_second = 10 * kMiB})
        .small;
  };
  EXPECT_EQ(get_small_limit(64 * kMiB), 0);
  EXPECT_EQ(get_small_limit(80 * kMiB), 8 * kMiB);
  EXPECT_EQ(get_small_limit(72 * kGiB), 5 * kMiB);
}

TEST(WriteRateTest, NeverReachesZero) {
  EXPECT_EQ(compute_write_rate_limit(UINT64_MAX, kMaxLagBytes, 100), 128 * kKiB);
}

}  // namespace
}  // namespace baton::compute

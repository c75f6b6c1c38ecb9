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

TEST(WriteRateTest, NeverReachesZero) {
  EXPECT_EQ(compute_write_rate_limit(UINT64_MAX, kMaxLagBytes, 100), 128 * kKiB);
}

}  // namespace
}  // namespace baton::compute

#include "common/background_rate.h"

#include <gtest/gtest.h>

#include <random>

namespace baton {
namespace {

/// Commits and background work share a link, which queues whatever exceeds its spare capacity.
class BackgroundRateTest : public testing::Test {
 protected:
  static constexpr uint64_t kMinRateBytes = 8 * kMiB;
  static constexpr uint64_t kMaxRateBytes = 512 * kMiB;

  /// Returns the mean rate.
  uint64_t run_commits(Duration duration, uint64_t spare_rate_bytes, Duration base_latency = 2ms) {
    uint64_t rate_sum = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 5ms) {
      detector_.record_latency(rate_.get_rate_bytes() > spare_rate_bytes ? 3 * base_latency : base_latency,
                               now_);
      if (const auto verdict = detector_.get_verdict(now_)) rate_.record_verdict(*verdict);
      rate_.update_rate(now_);
      rate_sum += rate_.get_rate_bytes();
    }
    return rate_sum / (duration / 5ms);
  }

  TimePoint now_ = TimePoint() + 1h;
  CongestionDetector detector_;
  BackgroundRate rate_{kMinRateBytes, kMaxRateBytes};
};

TEST_F(BackgroundRateTest, UsesMostOfSpareCapacityWithoutDrifting) {
  run_commits(10min, 100 * kMiB);
  const uint64_t rate_bytes = run_commits(10s, 100 * kMiB);
  EXPECT_GT(rate_bytes, 40 * kMiB);
  EXPECT_LT(rate_bytes, 100 * kMiB);
}

TEST_F(BackgroundRateTest, YieldsWithinOneSecondButKeepsMinimum) {
  run_commits(10s, kGiB);
  EXPECT_EQ(rate_.get_rate_bytes(), kMaxRateBytes);
  run_commits(1s, 0);
  EXPECT_EQ(run_commits(10s, 0), kMinRateBytes);
}

TEST_F(BackgroundRateTest, AcceptsLastingLatencyChangeAsBaseline) {
  run_commits(10s, kGiB);
  run_commits(90s, kGiB, 6ms);
  EXPECT_EQ(rate_.get_rate_bytes(), kMaxRateBytes);
}

TEST_F(BackgroundRateTest, ReachesMaximumOnceCommitsStop) {
  run_commits(1s, kGiB);
  run_commits(1s, 0);
  for (int index = 0; index < 10; ++index) rate_.update_rate(now_ += kCongestionWindow);
  EXPECT_EQ(detector_.get_verdict(now_), std::nullopt);
  EXPECT_EQ(rate_.get_rate_bytes(), kMaxRateBytes);
}

TEST_F(BackgroundRateTest, JitterAndSingleStallsAreNoCongestion) {
  std::mt19937 generator(1);
  std::lognormal_distribution<double> jitter(0, 0.4);
  int congested_count = 0;
  for (int index = 1; index <= 10'000; ++index) {
    const auto latency =
        index % 200 == 0 ? 50ms : std::chrono::duration_cast<Duration>(3ms * jitter(generator));
    detector_.record_latency(latency, now_ += 4ms);
    congested_count += detector_.get_verdict(now_).value_or(false) ? 1 : 0;
  }
  EXPECT_LT(congested_count, 500);
}

}  // namespace
}  // namespace baton

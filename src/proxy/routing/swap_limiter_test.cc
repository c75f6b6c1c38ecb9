#include "proxy/routing/swap_limiter.h"

#include <gtest/gtest.h>

namespace baton::proxy {
namespace {

/// Returns the number of swaps by a proxy that reaches none of three agents for `duration`.
int count_swaps(SwapLimiter& limiter, Duration duration) {
  int swap_count = 0;
  for (TimePoint now; now < TimePoint(duration); now += 4s) {
    if (limiter.admit_request(std::to_string(swap_count % 3), swap_count, now)) ++swap_count;
  }
  return swap_count;
}

TEST(SwapLimiterTest, EachUnreachableAgentIsLeftOnce) {
  SwapLimiter limiter;
  EXPECT_EQ(count_swaps(limiter, 30s), 3);
}

TEST(SwapLimiterTest, IntervalGrowsUntilAComputeResponds) {
  constexpr Duration kDuration = 1000s;
  SwapLimiter limiter;
  EXPECT_EQ(count_swaps(limiter, kDuration), 8);
  const TimePoint now(kDuration + SwapLimiter::kMinInterval);
  EXPECT_FALSE(limiter.admit_request("0", 8, now));
  limiter.record_response("1");
  EXPECT_TRUE(limiter.admit_request("0", 8, now));
}

TEST(SwapLimiterTest, RequestWithoutEffectIsNoSwap) {
  SwapLimiter limiter;
  for (TimePoint now; now < TimePoint(100s); now += SwapLimiter::kRetryInterval) {
    EXPECT_TRUE(limiter.admit_request("agent", 1, now));
    EXPECT_FALSE(limiter.admit_request("agent", 1, now + 1s));
  }
}

TEST(SwapLimiterTest, AgentThatHasRespondedIsLeftAtOnce) {
  SwapLimiter limiter;
  EXPECT_TRUE(limiter.admit_request("agent", 1, TimePoint()));
  EXPECT_FALSE(limiter.admit_request("agent", 2, TimePoint(1s)));
  limiter.record_response("agent");
  EXPECT_TRUE(limiter.admit_request("agent", 2, TimePoint(1s)));
}

}  // namespace
}  // namespace baton::proxy

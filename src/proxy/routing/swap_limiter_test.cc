#include "proxy/routing/swap_limiter.h"

#include <gtest/gtest.h>

namespace baton::proxy {
namespace {

/// Returns the number of swaps by a proxy that reaches none of three agents for `duration`.
int count_swaps(SwapLimiter& limiter, Duration duration) {
  int swap_count = 0;
  for (TimePoint now; now < TimePoint(duration); now += 4s) {
    const std::string agent_id = std::to_string(swap_count % 3);
    if (!limiter.can_leave_agent(agent_id, now)) continue;
    limiter.record_swap(agent_id, now);
    ++swap_count;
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
  EXPECT_FALSE(limiter.can_leave_agent("0", now));
  limiter.record_response("1");
  EXPECT_TRUE(limiter.can_leave_agent("0", now));
}

TEST(SwapLimiterTest, AgentThatHasRespondedIsLeftAtOnce) {
  SwapLimiter limiter;
  limiter.record_swap("agent", TimePoint());
  EXPECT_FALSE(limiter.can_leave_agent("agent", TimePoint(1s)));
  limiter.record_response("agent");
  EXPECT_TRUE(limiter.can_leave_agent("agent", TimePoint(1s)));
}

}  // namespace
}  // namespace baton::proxy

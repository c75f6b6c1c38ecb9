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

using AgentIds = std::vector<std::string>;

AgentIds report_unreachable(SwapLimiter& limiter, const std::string& agent_id, uint64_t term, Duration time) {
  limiter.record_writer(agent_id, term);
  return limiter.select_successors({"a", "b", "c"}, agent_id, term, TimePoint(time));
}

TEST(SwapLimiterTest, AgentThatThePrimaryHasJustLeftIsAskedLater) {
  SwapLimiter limiter;
  limiter.record_writer("a", 1);
  EXPECT_EQ(report_unreachable(limiter, "b", 2, 0s), AgentIds({"c", "a", "b"}));
}

TEST(SwapLimiterTest, OnlyUntriedAndRecoveredAgentsAreExemptFromTheLimit) {
  SwapLimiter limiter;
  EXPECT_EQ(report_unreachable(limiter, "a", 1, 0s), AgentIds({"b", "c", "a"}));
  limiter.record_writer("b", 2);
  EXPECT_EQ(report_unreachable(limiter, "a", 3, 8s), AgentIds({"c"}));
  EXPECT_EQ(report_unreachable(limiter, "a", 3, 9s), AgentIds());
  limiter.record_writer("c", 4);
  EXPECT_EQ(report_unreachable(limiter, "a", 5, 16s), AgentIds());
  limiter.record_recovery("b");
  EXPECT_EQ(report_unreachable(limiter, "a", 5, 17s), AgentIds({"b"}));
}

TEST(SwapLimiterTest, RecoveryCountsOnceUntilTheAgentResponds) {
  SwapLimiter limiter;
  report_unreachable(limiter, "a", 1, 0s);
  report_unreachable(limiter, "b", 2, 4s);
  report_unreachable(limiter, "c", 3, 8s);
  EXPECT_EQ(report_unreachable(limiter, "a", 4, 12s), AgentIds());
  limiter.record_recovery("b");
  EXPECT_EQ(report_unreachable(limiter, "a", 4, 13s), AgentIds({"b"}));
  report_unreachable(limiter, "b", 5, 17s);
  EXPECT_EQ(report_unreachable(limiter, "a", 6, 21s), AgentIds());
  limiter.record_recovery("b");
  EXPECT_EQ(report_unreachable(limiter, "a", 6, 22s), AgentIds());
  limiter.record_response("b");
  limiter.record_recovery("b");
  EXPECT_EQ(report_unreachable(limiter, "a", 6, 23s), AgentIds({"b"}));
}

}  // namespace
}  // namespace baton::proxy

#include "proxy/ping_pacer.h"

#include <gtest/gtest.h>

namespace baton::proxy {
namespace {

constexpr Duration kMinInterval = 200us;
constexpr size_t kRelayCount = 1000;

class PingPacerTest : public testing::Test {
 protected:
  Duration run_ticks(int tick_count, int held_count, Duration min_interval = kMinInterval) {
    Duration interval{};
    for (int tick = 0; tick < tick_count; ++tick) {
      for (int index = 0; index < held_count; ++index) pacer_.record_held_reply();
      interval = pacer_.update_interval(min_interval, kRelayCount);
    }
    return interval;
  }

  PingPacer pacer_;
};

TEST_F(PingPacerTest, GrowsToTheMaximumWhileNoReplyWaits) {
  EXPECT_EQ(run_ticks(30, 0), PingPacer::kMaxInterval);
}

TEST_F(PingPacerTest, ShrinksWhileAFewRepliesWait) {
  run_ticks(30, 0);
  EXPECT_EQ(run_ticks(1, 10), PingPacer::kMaxInterval / 2);
  EXPECT_EQ(run_ticks(10, 10), kMinInterval);
}

TEST_F(PingPacerTest, ReturnsToTheMinimumAtOnceWhenReadsBegin) {
  run_ticks(30, 0);
  EXPECT_EQ(run_ticks(1, 200), kMinInterval);
}

TEST_F(PingPacerTest, NeverDelaysPingsWithAMinimumOfZero) { EXPECT_EQ(run_ticks(30, 0, 0us), 0us); }

}  // namespace
}  // namespace baton::proxy

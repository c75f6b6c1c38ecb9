#include "consensus/degradation_policy.h"

#include <gtest/gtest.h>

namespace baton::consensus {
namespace {

constexpr MachineLatency kHealthy{2ms, 1ms};
constexpr MachineLatency kSlowNetwork{100ms, 1ms};
constexpr MachineLatency kSlowDisk{2ms, 200ms};

class DegradationPolicyTest : public ::testing::Test {
 protected:
  /// Returns the time until a verdict.
  std::optional<Duration> send_reports(MachineLatency primary, std::optional<MachineLatency> own,
                                       Duration duration = 1min, size_t rank = 0) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms, now_ += 250ms) {
      if (policy_.handle_report(term_, primary, own, rank, now_)) return elapsed;
    }
    return std::nullopt;
  }

  DegradationPolicy policy_;
  Term term_{1};
  TimePoint now_;
};

TEST_F(DegradationPolicyTest, ReplacesAPrimaryWithASlowNetwork) {
  EXPECT_EQ(send_reports(kSlowNetwork, kHealthy), 2s);
}

TEST_F(DegradationPolicyTest, ReplacesAPrimaryWithASlowDiskAfterBetterRanks) {
  EXPECT_EQ(send_reports(kSlowDisk, kHealthy, 1min, 1), 2750ms);
}

TEST_F(DegradationPolicyTest, IgnoresCommonCausesAndMissingMeasurements) {
  EXPECT_FALSE(send_reports(kSlowNetwork, MachineLatency{60ms, 1ms}));
  EXPECT_FALSE(send_reports(kSlowDisk, kSlowDisk));
  EXPECT_FALSE(send_reports(kSlowNetwork, std::nullopt));
}

TEST_F(DegradationPolicyTest, IgnoresShortStallsAndAlternatingLatencies) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(send_reports(kSlowNetwork, kHealthy, 1750ms));
    EXPECT_FALSE(send_reports(kHealthy, kHealthy, 250ms));
  }
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(send_reports(kSlowNetwork, kSlowNetwork, 250ms));
    EXPECT_FALSE(send_reports(kSlowNetwork, kHealthy, 4s));
  }
}

TEST_F(DegradationPolicyTest, DoesNotExchangeASlowDiskForASlowNetwork) {
  EXPECT_FALSE(send_reports(kSlowDisk, kSlowNetwork));
}

TEST_F(DegradationPolicyTest, DelaysRepeatedTakeovers) {
  for (const Duration expected : {2s, 2s, 8s, 32s}) {
    EXPECT_EQ(send_reports(kSlowNetwork, kHealthy), expected);
    policy_.handle_capacity_result(true, now_);
    now_ += 10s;
    term_ = Term(term_.value + 2);
  }
}

TEST(LatencyWindowTest, IgnoresOneOutlierButNotTwoOrAnUnansweredProbe) {
  LatencyWindow window;
  TimePoint now;
  const auto add_probe = [&](Duration latency, Duration excluded = {}) {
    window.begin_probe(now);
    window.end_probe(now += latency, excluded);
    return window.get_latency(now);
  };
  EXPECT_FALSE(window.get_latency(now));
  for (int index = 0; index < 10; ++index) EXPECT_EQ(add_probe(31ms, 30ms), 1ms);
  EXPECT_EQ(add_probe(40ms), 1ms);
  EXPECT_EQ(add_probe(20ms), 20ms);
  window.begin_probe(now);
  EXPECT_EQ(window.get_latency(now + 300ms), 300ms);
  now += 2s;
  EXPECT_EQ(add_probe(2ms), 2ms);
}

}  // namespace
}  // namespace baton::consensus

#include "compute/gateway/drain.h"

#include <gtest/gtest.h>

namespace baton::compute::gateway {
namespace {

using enum Drain::Action;

constexpr TimePoint kStartTime = TimePoint() + 1h;
constexpr Duration kTimeout = 5s;
constexpr TimePoint kDeadline = kStartTime + kTimeout;

TEST(DrainTest, PausesBeforeHandoverEvenWithoutTransactions) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/false);
  EXPECT_EQ(drain.choose_action(kStartTime, std::nullopt, false), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 1ms, kStartTime, false), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 2ms, std::nullopt, false), kHandOver);
}

TEST(DrainTest, LongTransactionDelaysSwapInsteadOfOtherSessions) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/true);
  EXPECT_EQ(drain.choose_action(kStartTime, kStartTime, false), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + Drain::kLongTransactionTime, kStartTime, false), kDispatch);
  EXPECT_EQ(drain.choose_action(kStartTime + 2s, kStartTime, false), kDispatch);
  EXPECT_EQ(drain.choose_action(kStartTime + 3s, std::nullopt, false), kPause);
}

TEST(DrainTest, OverlappingLongerTransactionsGetLongerPause) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/false);
  EXPECT_EQ(drain.choose_action(kStartTime, kStartTime - 300ms, false), kDispatch);
  EXPECT_EQ(drain.choose_action(kStartTime + 1s, kStartTime + 700ms, false), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 1300ms, std::nullopt, false), kHandOver);
}

TEST(DrainTest, ForcedDrainLetsShortTransactionsFinishAfterDeadline) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/true);
  EXPECT_EQ(drain.choose_action(kDeadline, kStartTime, true), kPause);
  EXPECT_EQ(drain.choose_action(kDeadline + 1ms, kStartTime, true), kPause);
  EXPECT_EQ(drain.choose_action(kDeadline + Drain::kLongTransactionTime, kStartTime, true), kHandOver);
}

TEST(DrainTest, OptionalDrainNeverEndsImmovableSession) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/false);
  EXPECT_EQ(drain.choose_action(kStartTime, kStartTime, false), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 1ms, std::nullopt, true), kDispatch);
  EXPECT_EQ(drain.choose_action(kDeadline, std::nullopt, true), kAbandon);
}

}  // namespace
}  // namespace baton::compute::gateway

#include "compute/gateway/drain.h"

#include <gtest/gtest.h>

namespace baton::compute::gateway {
namespace {

using enum Drain::Action;

constexpr TimePoint kStartTime = TimePoint() + 1h;
constexpr Duration kTimeout = 5s;
constexpr TimePoint kDeadline = kStartTime + kTimeout;
constexpr Drain::Activity kOnlyLockWaiters{.has_lock_waiter = true};
constexpr Drain::Activity kImmovableSession{.has_immovable_session = true};

Drain::Activity make_activity(std::initializer_list<Duration> run_times, Drain::Activity activity = {}) {
  for (const Duration run_time : run_times) activity.add_running_transaction(run_time);
  return activity;
}

TEST(RunTimeClockTest, OnlyFirstLockWaitRestartsTheClock) {
  RunTimeClock clock(kStartTime);
  EXPECT_EQ(clock.sample_run_time(kStartTime + 2s), 2s);
  clock.record_lock_wait(kStartTime + 3s);
  EXPECT_EQ(clock.sample_run_time(kStartTime + 4s), 1s);
  clock.record_lock_wait(kStartTime + 5s);
  clock.record_lock_wait(kStartTime + 6s);
  EXPECT_EQ(clock.sample_run_time(kStartTime + 7s), 2s);
}

TEST(DrainTest, PausesBeforeHandoverEvenWithoutTransactions) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/false);
  EXPECT_EQ(drain.choose_action(kStartTime, {}), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 1ms, make_activity({1ms})), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 2ms, {}), kHandOver);
}

TEST(DrainTest, ArrivingListenerEndsThePauseUntilTheDeadline) {
  constexpr Drain::Activity kArrivingListener{.has_arriving_listener = true};
  Drain drain(kStartTime, kTimeout, /*is_forced=*/true);
  EXPECT_EQ(drain.choose_action(kStartTime, {}), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 1ms, kArrivingListener), kDispatch);
  EXPECT_EQ(drain.choose_action(kDeadline, kArrivingListener), kPause);
  EXPECT_EQ(drain.choose_action(kDeadline + 1ms, kArrivingListener), kHandOver);
}

TEST(DrainTest, LongTransactionDelaysSwapInsteadOfOtherSessions) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/true);
  EXPECT_EQ(drain.choose_action(kStartTime, make_activity({0ms})), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 100ms, make_activity({100ms})), kDispatch);
  EXPECT_EQ(drain.choose_action(kStartTime + 2s, make_activity({1ms, 2s})), kDispatch);
  EXPECT_EQ(drain.choose_action(kStartTime + 3s, {}), kPause);
}

TEST(DrainTest, OverlappingLongerTransactionsGetLongerPause) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/false);
  EXPECT_EQ(drain.choose_action(kStartTime, make_activity({300ms})), kDispatch);
  EXPECT_EQ(drain.choose_action(kStartTime + 1s, make_activity({300ms})), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 1300ms, {}), kHandOver);
}

TEST(DrainTest, OnlyForcedDrainPausesUntilLongLockQueueIsEmpty) {
  for (const bool is_forced : {true, false}) {
    Drain drain(kStartTime, kTimeout, is_forced);
    const Drain::Activity queue = make_activity({40ms}, kOnlyLockWaiters);
    EXPECT_EQ(drain.choose_action(kStartTime, queue), kPause);
    EXPECT_EQ(drain.choose_action(kStartTime + 900ms, queue), kPause);
    EXPECT_EQ(drain.choose_action(kStartTime + 901ms, kOnlyLockWaiters), kPause);
    EXPECT_EQ(drain.choose_action(kStartTime + 2s, queue), is_forced ? kPause : kDispatch);
    EXPECT_EQ(drain.choose_action(kStartTime + 3s, {}), is_forced ? kHandOver : kDispatch);
  }
}

TEST(DrainTest, WaiterForLockWithoutRunningHolderDelaysSwapInsteadOfOtherSessions) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/true);
  EXPECT_EQ(drain.choose_action(kStartTime, make_activity({0ms}, kOnlyLockWaiters)), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 100ms, kOnlyLockWaiters), kDispatch);
  EXPECT_EQ(drain.choose_action(kStartTime + 2s, kOnlyLockWaiters), kDispatch);
  EXPECT_EQ(drain.choose_action(kDeadline, kOnlyLockWaiters), kPause);
  EXPECT_EQ(drain.choose_action(kDeadline + 100ms, kOnlyLockWaiters), kHandOver);
}

TEST(DrainTest, ForcedDrainWaitsOnlyForShortTransactionsAfterDeadline) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/true);
  EXPECT_EQ(drain.choose_action(kDeadline, make_activity({5s}, kImmovableSession)), kPause);
  EXPECT_EQ(drain.choose_action(kDeadline + 1s, make_activity({6s, 40ms}, kOnlyLockWaiters)), kPause);
  EXPECT_EQ(drain.choose_action(kDeadline + 2s, make_activity({7s, 40ms})), kPause);
  EXPECT_EQ(drain.choose_action(kDeadline + 2001ms, make_activity({7s}, kImmovableSession)), kHandOver);
}

TEST(DrainTest, ForcedDrainEndsAlthoughLockQueueIsNotEmpty) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/true);
  const Drain::Activity queue = make_activity({40ms}, kOnlyLockWaiters);
  EXPECT_EQ(drain.choose_action(kDeadline, queue), kPause);
  EXPECT_EQ(drain.choose_action(kDeadline + kTimeout / 2, queue), kHandOver);
}

TEST(DrainTest, OptionalDrainNeverEndsImmovableSession) {
  Drain drain(kStartTime, kTimeout, /*is_forced=*/false);
  EXPECT_EQ(drain.choose_action(kStartTime, make_activity({0ms})), kPause);
  EXPECT_EQ(drain.choose_action(kStartTime + 1ms, kImmovableSession), kDispatch);
  EXPECT_EQ(drain.choose_action(kDeadline, kImmovableSession), kAbandon);
}

}  // namespace
}  // namespace baton::compute::gateway

#include "compute/gateway/scheduler.h"

#include <gmock/gmock.h>

#include <set>

namespace baton::compute::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

constexpr size_t kSessionCount = 1000;
constexpr Scheduler::Limits kLimits = {.core_count = 2, .max_backend_count = 6, .max_page_waiter_count = 4};
constexpr Duration kTimeout = 5s;

/// Plays the gateway and the backends.
class SchedulerTest : public testing::Test, public Scheduler::Host {
 protected:
  explicit SchedulerTest(Scheduler::Limits limits = kLimits)
      : scheduler(*this, {&gateway, sessions, pools, backends}, limits) {}

  bool start_backend(uint32_t backend_index) override {
    starting_backends.push_back(backend_index);
    return true;
  }
  void send_command(uint32_t backend_index, Command command) override { commands[backend_index] = command; }
  BackendWait get_backend_wait(uint32_t backend_index) override {
    return blocked_backends.contains(backend_index) ? blocked_wait : BackendWait::kNone;
  }
  std::string_view find_statement_text(uint32_t /*session_index*/, std::string_view /*name*/) override {
    return {};
  }
  std::vector<uint32_t> list_deadlocked_backends() override { return deadlocked_backends; }
  void abort_lock_wait(uint32_t backend_index) override { aborted_backends.push_back(backend_index); }
  void reject_session(uint32_t session_index, std::string_view error_response) override {
    rejections[session_index] = error_response;
  }
  void expire_session(uint32_t session_index, bool are_backends_busy) override {
    rejections[session_index] = are_backends_busy ? "busy" : "not started";
  }

  void enqueue_sessions(uint32_t pool_index, size_t session_count) {
    for (size_t count = 0; count < session_count; ++count) {
      scheduler.enqueue_session(pool_index, next_session_index++, now, kTimeout);
    }
  }

  std::optional<uint32_t> claim_session(uint32_t backend_index) {
    const auto session_index = pools[backends[backend_index].pool_index].run_queue.pop_index();
    session_index ? scheduler.handle_progress(backend_index, now) : scheduler.handle_idle(backend_index, now);
    return session_index;
  }

  /// Dispatches after `delay`. Each backend that this starts claims a session.
  TimePoint advance_time(Duration delay = 1ms) {
    now += delay;
    const TimePoint next_time = scheduler.dispatch_sessions(now);
    for (const uint32_t index : std::exchange(starting_backends, {})) claim_session(index);
    return next_time;
  }

  void grow_to_backend_limit() {
    for (uint32_t index = 0; index < kLimits.max_backend_count; ++index) blocked_backends.insert(index);
    for (size_t count = 0; count < kLimits.max_backend_count; ++count) advance_time();
    ASSERT_EQ(get_backend_count(), kLimits.max_backend_count);
  }

  size_t get_backend_count() { return scheduler.get_backend_indexes().size(); }

  GatewaySlot gateway{};
  std::vector<SessionSlot> sessions{kSessionCount};
  std::vector<PoolSlot> pools{8};
  std::vector<BackendSlot> backends{kLimits.max_backend_count};
  Scheduler scheduler;
  uint32_t pool = scheduler.acquire_pool({"main", "app", 16384});
  TimePoint now = TimePoint() + 1h;
  uint32_t next_session_index = 0;
  std::vector<uint32_t> starting_backends;
  std::set<uint32_t> blocked_backends;
  std::vector<uint32_t> deadlocked_backends;
  std::vector<uint32_t> aborted_backends;
  BackendWait blocked_wait = BackendWait::kOther;
  std::map<uint32_t, Command> commands;
  std::map<uint32_t, std::string> rejections;
};

TEST_F(SchedulerTest, ServesLongQueueInOrderWithOneBackendPerCore) {
  enqueue_sessions(pool, kSessionCount);
  advance_time();
  EXPECT_TRUE(scheduler.dispatch_sessions(now) > now && scheduler.is_saturated());
  for (uint32_t index = kLimits.core_count; index < kSessionCount; ++index) {
    ASSERT_EQ(claim_session(index % kLimits.core_count), index);
    advance_time(50us);
  }
  EXPECT_EQ(get_backend_count(), kLimits.core_count);
  EXPECT_THAT(commands, IsEmpty());
}

TEST_F(SchedulerTest, WakesMostRecentlyUsedBackendAtOnce) {
  enqueue_sessions(pool, 2);
  advance_time();
  claim_session(1);
  claim_session(0);
  enqueue_sessions(pool, 1);
  advance_time(0ms);
  EXPECT_THAT(commands, ElementsAre(Pair(0, Command::kRun)));
}

TEST_F(SchedulerTest, TimeoutWithoutBusyBackendsBlamesTheStart) {
  enqueue_sessions(pool, 1);
  scheduler.dispatch_sessions(now);
  scheduler.dispatch_sessions(now + kTimeout);
  EXPECT_THAT(rejections, ElementsAre(Pair(0, "not started")));
}

TEST_F(SchedulerTest, TimeoutReportsThePermanentErrorOfTheLastStart) {
  enqueue_sessions(pool, 1);
  advance_time();
  blocked_backends = {0};
  enqueue_sessions(pool, 1);
  scheduler.dispatch_sessions(now);
  scheduler.handle_exit(1, "the role does not exist", now);
  EXPECT_THAT(rejections, IsEmpty());
  scheduler.dispatch_sessions(now + kTimeout);
  EXPECT_THAT(rejections, ElementsAre(Pair(1, "the role does not exist")));
}

TEST_F(SchedulerTest, RepeatsRefusedStartOnlyAfterLongDelay) {
  enqueue_sessions(pool, 1);
  advance_time();
  blocked_backends = {0};
  scheduler.enqueue_session(pool, 1, now, 1min);
  scheduler.dispatch_sessions(now);
  starting_backends.clear();
  scheduler.handle_exit(1, std::string_view("E\0\0\0\0SFATAL\0C53300\0", 19), now);
  advance_time(Scheduler::kRefusalRetryDelay / 2);
  EXPECT_EQ(get_backend_count(), 1);
  advance_time(Scheduler::kRefusalRetryDelay / 2);
  EXPECT_EQ(get_backend_count(), 2);
}

TEST_F(SchedulerTest, LimitsPageWaitersUntilTheirTimeout) {
  blocked_wait = BackendWait::kPage;
  blocked_backends = {0, 1, 2, 3, 4, 5};
  enqueue_sessions(pool, 10);
  for (int count = 0; count < 10; ++count) advance_time();
  EXPECT_EQ(get_backend_count(), kLimits.max_page_waiter_count);
  advance_time(Scheduler::kPageWaiterTimeout);
  EXPECT_EQ(get_backend_count(), kLimits.max_backend_count);
}

/// Backend 0 of a large machine serves a high rate, and the other backends sleep.
class PolledPoolTest : public SchedulerTest {
 protected:
  explicit PolledPoolTest(size_t core_count = PollingPolicy::kMinCoreCount)
      : SchedulerTest({core_count, kLimits.max_backend_count}) {
    enqueue_sessions(pool, kLimits.max_backend_count);
    advance_time();
    for (const TimePoint end_time = now + PollingPolicy::kRateWindow; now <= end_time;) {
      enqueue_sessions(pool, 1);
      advance_time(25us);
      claim_session(0);
    }
    for (uint32_t index = 1; index < kLimits.max_backend_count; ++index) claim_session(index);
    enqueue_sessions(pool, 10);
  }
};

TEST_F(PolledPoolTest, WakesFewBackendsAfterDelay) {
  advance_time(Scheduler::kPolledWakeDelay / 2);
  EXPECT_TRUE(pools[pool].is_polled);
  EXPECT_THAT(commands, IsEmpty());
  advance_time(Scheduler::kPolledWakeDelay / 2);
  EXPECT_THAT(commands, SizeIs(Scheduler::kPolledWakeCount));
}

TEST_F(PolledPoolTest, WakesAtOnceWithoutRunningBackend) {
  scheduler.handle_idle(0, now);
  advance_time(0us);
  EXPECT_THAT(commands, SizeIs(Scheduler::kPolledWakeCount));
}

TEST_F(PolledPoolTest, StopsPollingWhenMostBackendsAreBlocked) {
  blocked_backends = {0};
  advance_time(0us);
  EXPECT_FALSE(pools[pool].is_polled);
  EXPECT_THAT(commands, SizeIs(kLimits.max_backend_count - 1));
}

TEST_F(PolledPoolTest, StopsPollingAtLowClaimRate) {
  advance_time(PollingPolicy::kRateWindow);
  EXPECT_FALSE(pools[pool].is_polled);
}

class SmallMachineTest : public PolledPoolTest {
 protected:
  SmallMachineTest() : PolledPoolTest(PollingPolicy::kMinCoreCount - 1) {}
};

TEST_F(SmallMachineTest, NeverPolls) {
  advance_time(0us);
  EXPECT_FALSE(pools[pool].is_polled);
}

TEST(PollBudgetTest, LimitsPollingToTheTimeWorked) {
  PollBudget budget;
  const TimePoint start_time = TimePoint() + 1h;
  const TimePoint deadline = budget.start_polling(start_time);
  EXPECT_EQ(deadline, start_time + PollBudget::kMaxBalance);
  budget.stop_polling(deadline + 5ms);
  EXPECT_EQ(budget.start_polling(deadline + 5ms + 50us), deadline + 5ms + 100us);
}

TEST_F(SchedulerTest, ReplacesBlockedBackend) {
  enqueue_sessions(pool, 10);
  advance_time();
  blocked_backends = {0};
  advance_time();
  EXPECT_EQ(get_backend_count(), 3);
}

TEST_F(SchedulerTest, WakesOneMoreBackendPerBlockedBackend) {
  enqueue_sessions(pool, kLimits.max_backend_count);
  grow_to_backend_limit();
  for (uint32_t index = 1; index < kLimits.max_backend_count; ++index) claim_session(index);
  enqueue_sessions(pool, 10);
  advance_time();
  EXPECT_THAT(commands, SizeIs(kLimits.core_count + 1));
}

TEST_F(SchedulerTest, ShortRequestDoesNotWaitForLongOnes) {
  enqueue_sessions(pool, 2);
  advance_time();
  advance_time(Scheduler::kLongRequestTime);
  enqueue_sessions(pool, 1);
  advance_time(0ms);
  EXPECT_EQ(get_backend_count(), 3);
}

TEST_F(SchedulerTest, SurplusBackendsYieldWhenTheyRunAgain) {
  enqueue_sessions(pool, 20);
  grow_to_backend_limit();
  blocked_backends.clear();
  advance_time();
  EXPECT_THAT(commands, ElementsAre(Pair(4, Command::kYield), Pair(5, Command::kYield)));
}

TEST_F(SchedulerTest, RejectsOnlyExpiredSessionsAtBackendLimit) {
  enqueue_sessions(pool, 7);
  grow_to_backend_limit();
  advance_time(kTimeout / 2);
  enqueue_sessions(pool, 1);
  advance_time(kTimeout / 2);
  EXPECT_THAT(rejections, ElementsAre(Pair(6, "busy")));
  EXPECT_EQ(claim_session(0), 7);
}

TEST_F(SchedulerTest, BusyPoolGivesBackendUpForStarvedPool) {
  enqueue_sessions(pool, 20);
  grow_to_backend_limit();
  const uint32_t other_pool = scheduler.acquire_pool({"main", "admin", 10});
  enqueue_sessions(other_pool, 1);
  advance_time();
  ASSERT_EQ(commands[3], Command::kYield);
  scheduler.handle_idle(3, now);
  ASSERT_EQ(commands[3], Command::kExit);
  scheduler.handle_exit(3, "", now);
  advance_time();
  EXPECT_EQ(backends[3].pool_index, other_pool);
}

TEST_F(SchedulerTest, PoolWithoutBackendsGetsLastBackendOfSaturatedPool) {
  // The backends of the largest pool never finish their transactions.
  enqueue_sessions(pool, kLimits.max_backend_count - 1);
  const uint32_t saturated_pool = scheduler.acquire_pool({"main", "batch", 16385});
  enqueue_sessions(saturated_pool, 1);
  grow_to_backend_limit();
  const auto index = static_cast<uint32_t>(
      std::ranges::find(backends, saturated_pool, &BackendSlot::pool_index) - backends.begin());
  enqueue_sessions(saturated_pool, 20);
  const uint32_t starved_pool = scheduler.acquire_pool({"main", "admin", 10});
  enqueue_sessions(starved_pool, 1);
  advance_time();
  ASSERT_EQ(commands[index], Command::kNone);
  advance_time(Scheduler::kStarvationTimeout);
  ASSERT_EQ(commands[index], Command::kYield);
  scheduler.handle_idle(index, now);
  ASSERT_EQ(commands[index], Command::kExit);
  scheduler.handle_exit(index, "", now);
  advance_time();
  EXPECT_EQ(backends[index].pool_index, starved_pool);
}

TEST_F(SchedulerTest, RetriesTemporaryStartFailureAndReportsPermanentOne) {
  enqueue_sessions(pool, 1);
  scheduler.dispatch_sessions(now);
  scheduler.handle_exit(0, "", now);
  scheduler.dispatch_sessions(now + 1ms);
  EXPECT_THAT(starting_backends, SizeIs(1));
  now += Scheduler::kStartRetryDelay;
  scheduler.dispatch_sessions(now);
  EXPECT_THAT(starting_backends, SizeIs(2));
  scheduler.handle_exit(0, "the database does not exist", now);
  EXPECT_THAT(rejections, ElementsAre(Pair(0, "the database does not exist")));
}

TEST_F(SchedulerTest, FailedGrowthEndsNoSession) {
  enqueue_sessions(pool, 5);
  scheduler.dispatch_sessions(now);
  claim_session(0);
  scheduler.handle_exit(1, "out of memory", now);
  EXPECT_THAT(rejections, IsEmpty());
  EXPECT_EQ(claim_session(0), 1);
}

TEST_F(SchedulerTest, AbortsYoungestLockWaiterOnlyForDeadlockedRestoration) {
  enqueue_sessions(pool, 10);
  grow_to_backend_limit();
  const auto wait_for_deadlock_check = [&] {
    for (const TimePoint deadline = now + Scheduler::kDeadlockTimeout + 10ms; now < deadline;) advance_time();
  };
  deadlocked_backends = {0, 5, 2};
  const uint32_t listener_index = next_session_index;
  sessions[listener_index].task = SessionTask::kOpen;
  sessions[listener_index].has_moved = true;
  enqueue_sessions(pool, 1);
  wait_for_deadlock_check();
  EXPECT_THAT(aborted_backends, IsEmpty());

  sessions[listener_index].received_input_bytes = 30;
  deadlocked_backends.clear();
  advance_time(Scheduler::kDeadlockCheckInterval);
  EXPECT_THAT(aborted_backends, IsEmpty());

  deadlocked_backends = {0, 5, 2};
  advance_time(Scheduler::kDeadlockCheckInterval);
  EXPECT_EQ(claim_session(5), listener_index);
  advance_time(Scheduler::kDeadlockCheckInterval);
  EXPECT_THAT(aborted_backends, ElementsAre(5));
}

TEST_F(SchedulerTest, PauseWithdrawsExactlyTheUnclaimedSessions) {
  enqueue_sessions(pool, 4);
  advance_time();
  scheduler.set_paused(true);
  EXPECT_FALSE(scheduler.is_withdrawn(1));
  EXPECT_TRUE(scheduler.is_withdrawn(2));
  advance_time();
  EXPECT_EQ(claim_session(0), std::nullopt);
  scheduler.set_paused(false);
  advance_time();
  EXPECT_EQ(claim_session(0), 2);
  EXPECT_EQ(claim_session(0), 3);
}

TEST_F(SchedulerTest, DequeuesOnlyUnclaimedSession) {
  enqueue_sessions(pool, 5);
  advance_time();
  EXPECT_FALSE(scheduler.withdraw_session(1));
  ASSERT_TRUE(scheduler.withdraw_session(3));
  scheduler.dequeue_session(3);
  advance_time();
  EXPECT_EQ(claim_session(0), 2);
  EXPECT_EQ(claim_session(0), 4);
}

TEST_F(SchedulerTest, IdlePoolShrinksToOneBackendAndNeedsNoTimer) {
  enqueue_sessions(pool, 2);
  advance_time();
  claim_session(0);
  claim_session(1);
  EXPECT_EQ(advance_time(Scheduler::kIdleTimeout), TimePoint::max());
  EXPECT_THAT(commands, ElementsAre(Pair(0, Command::kExit)));
  scheduler.release_pool(pool);
  advance_time();
  EXPECT_EQ(commands[1], Command::kExit);
}

TEST(SessionSlotTest, CancelWithARequestNumberSparesOtherRequests) {
  const auto slot = std::make_unique<SessionSlot>();
  slot->task = SessionTask::kServe;
  slot->request_number = slot->canceled_request_number = 7;
  EXPECT_TRUE(can_cancel_current_request(*slot));
  slot->request_number = 8;
  EXPECT_FALSE(can_cancel_current_request(*slot));
  slot->canceled_request_number = kNoRequest;
  EXPECT_TRUE(can_cancel_current_request(*slot));
  slot->task = SessionTask::kOpen;
  EXPECT_FALSE(can_cancel_current_request(*slot));
}

}  // namespace
}  // namespace baton::compute::gateway

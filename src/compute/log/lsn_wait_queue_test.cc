#include "compute/log/lsn_wait_queue.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace baton::compute {
namespace {

TEST(LsnWaitQueueTest, ReportsWhetherThePositionWasReached) {
  LsnWaitQueue queue;
  queue.advance(Lsn(100));
  queue.advance(Lsn(50));

  EXPECT_TRUE(queue.wait(Lsn(100), 0, 1h));
  EXPECT_FALSE(queue.wait(Lsn(101), 0, 1ms));
}

TEST(LsnWaitQueueTest, LosesNoWakeUpWhenWaitersShareGroups) {
  constexpr uint64_t kThreadCount = 8;
  constexpr uint64_t kLastLsn = 40'000;
  constexpr Duration kTimeout = 60s;
  // Each thread waits for its turn and then advances, so one lost wake-up stalls all of them.
  LsnWaitQueue queue;
  const TimePoint start_time = Clock::now();
  {
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (uint64_t index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([&, index] {
        for (Lsn lsn(index); lsn.value < kLastLsn; lsn = lsn + kThreadCount) {
          while (!queue.wait(lsn, index % 3, kTimeout)) {
          }
          queue.advance(lsn + 1);
        }
      });
    }
  }
  EXPECT_EQ(queue.get_lsn(), Lsn(kLastLsn));
  EXPECT_LT(Clock::now() - start_time, kTimeout);
}

}  // namespace
}  // namespace baton::compute

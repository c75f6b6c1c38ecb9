#include "proxy/routing/balance_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace baton::proxy {
namespace {

constexpr size_t kLoopCount = 8;
constexpr Duration kTickInterval = 100ms;

/// Relay loops whose utilization is proportional to their sessions, until they are backlogged.
class BalancePolicyTest : public testing::Test {
 protected:
  void add_tenant(uint64_t first_loop_index, size_t session_count) {
    for (size_t index = 0; index < kLoopCount; ++index)
      links_.push_back({index, first_loop_index, index == first_loop_index % kLoopCount ? session_count : 0});
  }

  /// `session_load` is the utilization that each session would cause.
  void run_load(double session_load, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += BalancePolicy::kPlanInterval) {
      for (size_t index = 0; index < kLoopCount && now_.time_since_epoch() % kTickInterval == 0ms; ++index) {
        const double load = session_load * static_cast<double>(count_sessions(index));
        loops_[index] = {(loops_[index].utilization + std::min(load, 1.0)) / 2, load > 1};
      }
      if (!policy_.record_load(loops_, now_)) continue;
      for (const auto& [link_index, loop_index, session_count] :
           policy_.plan_transfers(loops_, links_, now_)) {
        ASSERT_LE(session_count, links_[link_index].active_session_count);
        links_[link_index].active_session_count -= session_count;
        links_[link_index / kLoopCount * kLoopCount + loop_index].active_session_count += session_count;
        ++transfer_count_;
      }
    }
  }

  [[nodiscard]] size_t count_sessions(size_t loop_index) const {
    return std::accumulate(links_.begin(), links_.end(), size_t{0}, [&](size_t count, const auto& link) {
      return count + (link.loop_index == loop_index ? link.active_session_count : 0);
    });
  }
  [[nodiscard]] size_t count_used_loops() const {
    size_t count = 0;
    for (size_t index = 0; index < kLoopCount; ++index) count += count_sessions(index) > 0;
    return count;
  }

  BalancePolicy policy_{kLoopCount, 0.9};
  std::vector<BalancePolicy::Loop> loops_{kLoopCount};
  std::vector<BalancePolicy::Link> links_;
  TimePoint now_ = TimePoint() + 1h;
  size_t transfer_count_ = 0;
};

TEST_F(BalancePolicyTest, BurstDoublesTheLoopsUntilTheySuffice) {
  add_tenant(5, 512);
  run_load(3.2 / 512, 300ms);
  EXPECT_EQ(count_used_loops(), 4);
  run_load(3.2 / 512, 60s);
  EXPECT_EQ(transfer_count_, 3);
}

TEST_F(BalancePolicyTest, StallKeepsTheDistributionAndLowLoadEndsIt) {
  add_tenant(5, 512);
  run_load(3.2 / 512, 7s);
  run_load(0, 4s);
  EXPECT_EQ(count_used_loops(), 4);
  run_load(0.5 / 512, 30s);
  EXPECT_EQ(count_sessions(5), 512);
}

TEST_F(BalancePolicyTest, GeneratedTenantsSettleWithoutOverload) {
  std::mt19937_64 generator(1);
  for (int tenant_count = 1; tenant_count <= 200; ++tenant_count) {
    add_tenant(generator(), 20 + generator() % (tenant_count % 10 == 0 ? 2000 : 50));
    size_t session_count = 0;
    for (size_t index = 0; index < kLoopCount; ++index) session_count += count_sessions(index);
    const double total_load = std::uniform_real_distribution(0.1, 4.5)(generator);
    const double session_load = total_load / static_cast<double>(session_count);
    run_load(session_load, 60s);
    transfer_count_ = 0;
    run_load(session_load, 20s);
    EXPECT_EQ(transfer_count_, 0) << "tenant_count=" << tenant_count;
    for (const auto& loop : loops_) EXPECT_LE(loop.utilization, 0.9) << "tenant_count=" << tenant_count;
  }
}

}  // namespace
}  // namespace baton::proxy

#include "compute/log/ingest_rate.h"

#include <gtest/gtest.h>

#include "compute/log/write_rate.h"

namespace baton::compute {
namespace {

struct LoadResult {
  uint64_t written_bytes = 0;
  uint64_t max_lag_bytes = 0;
  uint64_t final_lag_bytes = 0;
  bool are_small_writers_throttled = false;
};

/// After an idle second, a bulk writer offers 300 MiB/s for 20 s. Progress is reported every 100 ms, 50 ms
/// late.
LoadResult simulate_load(uint64_t ingest_bytes_per_second) {
  constexpr int kStepsPerSecond = 100;
  IngestRateEstimator estimator;
  LoadResult result;
  Lsn commit_lsn;
  Lsn ingested_lsn;
  Lsn sent_lsn;
  Lsn reported_lsn;
  for (int step = 0; step < 21 * kStepsPerSecond; ++step) {
    if (step % 10 == 0) sent_lsn = ingested_lsn;
    if (step % 10 == 5) reported_lsn = sent_lsn;
    estimator.record_positions(commit_lsn, reported_lsn, TimePoint() + step * 10ms);
    const WriteRateLimits limits =
        compute_write_rate_limits({.ingest_lag_bytes = commit_lsn - reported_lsn,
                                   .max_ingest_lag_bytes = 512 * kMiB,
                                   .ingest_bytes_per_second = estimator.get_bytes_per_second(),
                                   .has_live_page_server = true});
    const uint64_t offered_rate = step < kStepsPerSecond ? 0 : 300 * kMiB;
    commit_lsn =
        commit_lsn + std::min(offered_rate, limits.bulk != 0 ? limits.bulk : UINT64_MAX) / kStepsPerSecond;
    ingested_lsn = std::min(commit_lsn, ingested_lsn + ingest_bytes_per_second / kStepsPerSecond);
    result = {commit_lsn.value, std::max(result.max_lag_bytes, commit_lsn - ingested_lsn),
              commit_lsn - ingested_lsn, limits.small != 0};
  }
  return result;
}

TEST(IngestRateTest, BoundsTheLagInSecondsAndKeepsThePageServerBusy) {
  for (const uint64_t rate : {5 * kMiB, 20 * kMiB, 100 * kMiB}) {
    const LoadResult result = simulate_load(rate);

    EXPECT_LT(result.max_lag_bytes, 2 * rate);
    EXPECT_LT(result.final_lag_bytes, rate);
    EXPECT_GT(result.written_bytes, 20 * rate);
    EXPECT_FALSE(result.are_small_writers_throttled);
  }
}

TEST(IngestRateTest, RecentBytesFallDuringAStall) {
  IngestRateEstimator estimator;
  const auto record_steps = [&](int first_step, int last_step) {
    for (int step = first_step; step <= last_step; ++step)
      estimator.record_positions(Lsn(step * kMiB), Lsn(std::min(step, 20) * kMiB), TimePoint() + step * 50ms);
    return estimator.get_recent_bytes();
  };

  EXPECT_EQ(record_steps(0, 20), 8 * kMiB);
  EXPECT_EQ(record_steps(21, 24), 4 * kMiB);
  EXPECT_EQ(record_steps(25, 28), 0U);
}

TEST(IngestRateTest, FastPageServerCostsALoadLessThanHalfASecond) {
  EXPECT_GT(simulate_load(kGiB).written_bytes, 19.5 * 300 * kMiB);
}

}  // namespace
}  // namespace baton::compute

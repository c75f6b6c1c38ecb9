#include "keeper/journal/write_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace baton::keeper {
namespace {

constexpr Duration kWriteDuration = 150us;

class WritePacerTest : public testing::Test {
 protected:
  /// Writes continuously and returns the fraction of the time in stalls. `get_admission_time` models the
  /// disk.
  double write_for(Duration duration, const std::function<TimePoint()>& get_admission_time) {
    Duration stall_duration{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const TimePoint start_time = now_ = std::max(now_, pacer_.get_next_write_time());
      now_ = get_admission_time() + kWriteDuration;
      stall_duration += now_ - start_time - kWriteDuration;
      pacer_.record_write(start_time, now_, 8 * kKiB);
    }
    return to_seconds(stall_duration) / to_seconds(duration);
  }

  /// Admits 150 writes per 100 ms.
  TimePoint admit_limited_write() {
    if (now_ >= period_end_time_ || remaining_write_count_ == 0) {
      now_ = std::max(now_, period_end_time_);
      period_end_time_ = now_ + 100ms;
      remaining_write_count_ = 150;
    }
    --remaining_write_count_;
    return now_;
  }

  WritePacer pacer_;
  TimePoint now_ = TimePoint() + 1h;
  TimePoint period_end_time_;
  int remaining_write_count_ = 0;
};

TEST_F(WritePacerTest, AvoidsStallsOfIopsLimitAndEndsWithoutIt) {
  const auto admit_write = [this] { return admit_limited_write(); };
  EXPECT_GT(write_for(500ms, admit_write), 0.5);
  write_for(1s, admit_write);
  EXPECT_LT(write_for(60s, admit_write), 0.01);
  EXPECT_LT(pacer_.get_interval(), 1ms);

  write_for(30s, [this] { return now_; });
  EXPECT_EQ(pacer_.get_interval(), Duration::zero());
}

TEST_F(WritePacerTest, IgnoresIsolatedStalls) {
  for (int round = 0; round < 100; ++round) {
    write_for(700ms, [this] { return now_; });
    write_for(1ms, [this] { return now_ + 50ms; });
    ASSERT_EQ(pacer_.get_interval(), Duration::zero());
  }
}

TEST_F(WritePacerTest, IgnoresFrequentShortStalls) {
  int write_count = 0;
  write_for(10s, [&] { return now_ + (++write_count % 50 == 0 ? 10ms : 0ms); });
  EXPECT_EQ(pacer_.get_interval(), Duration::zero());
}

TEST_F(WritePacerTest, IgnoresUniformlySlowDisk) {
  write_for(10s, [this] { return now_ + 8ms; });
  EXPECT_EQ(pacer_.get_interval(), Duration::zero());
}

}  // namespace
}  // namespace baton::keeper

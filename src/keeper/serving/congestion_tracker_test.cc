#include "keeper/serving/congestion_tracker.h"

#include "common/testing.h"

namespace baton::keeper {
namespace {

constexpr TimelineId kSmallTimeline(1);
constexpr TimelineId kBulkTimeline(2);

class CongestionTrackerTest : public ::testing::Test {
 protected:
  void send_verdict(TimelineId timeline, bool is_congested) {
    proto::Append append;
    append.set_timeline(timeline.value);
    append.set_is_congested(is_congested);
    append.set_has_bulk_writer(timeline != kSmallTimeline);
    tracker_.record_append(append, now_);
  }

  TimePoint now_ = TimePoint() + 1h;
  BackgroundRate rate_{kMiB, kGiB};
  CongestionTracker tracker_{rate_};
};

TEST_F(CongestionTrackerTest, OnlyAnotherLogWithoutBulkWriterIsNeighbor) {
  send_verdict(kSmallTimeline, false);
  send_verdict(kSmallTimeline, false);
  send_verdict(kBulkTimeline, false);
  EXPECT_TRUE(tracker_.has_active_neighbor(kBulkTimeline, now_));
  EXPECT_FALSE(tracker_.has_active_neighbor(kSmallTimeline, now_));
  EXPECT_FALSE(tracker_.has_active_neighbor(kBulkTimeline, now_ + kVerdictLifetime));
  EXPECT_EQ(tracker_.get_rate_limit_bytes(now_ + kVerdictLifetime), 0);
}

TEST_F(CongestionTrackerTest, BulkWriterCannotOutvoteNeighbor) {
  for (int window = 0; window < 10; ++window) {
    send_verdict(kSmallTimeline, true);
    for (int index = 0; index < 100; ++index) send_verdict(kBulkTimeline, false);
    rate_.update_rate(now_ += kCongestionWindow);
  }
  EXPECT_EQ(tracker_.get_rate_limit_bytes(now_), kMiB);
}

TEST_F(CongestionTrackerTest, NewConsumersShareTheMinimumRate) {
  for (int window = 0; window < 100; ++window) {
    send_verdict(kSmallTimeline, false);
    tracker_.update_rate(now_ += kCongestionWindow);
  }
  EXPECT_EQ(tracker_.get_rate_limit_bytes(now_), kGiB);
  for (const uint64_t timeline : {2, 3, 4}) send_verdict(TimelineId(timeline), false);
  tracker_.record_fetch(now_);
  tracker_.update_rate(now_);
  EXPECT_EQ(tracker_.get_rate_limit_bytes(now_), kMiB / 4);
}

}  // namespace
}  // namespace baton::keeper

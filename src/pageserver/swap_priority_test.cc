#include "pageserver/swap_priority.h"

#include <random>

#include "common/testing.h"

namespace baton::pageserver {
namespace {

constexpr TimelineId kSwappedTimeline{1};
constexpr TimelineId kOtherTimeline{2};
constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(IngestPauseTest, PausesOnlyLaggingShardsOfOtherTimelines) {
  SwapList swaps;
  IngestPause swapped(swaps, kSwappedTimeline);
  IngestPause lagging(swaps, kOtherTimeline);
  IngestPause current(swaps, kOtherTimeline);
  for (IngestPause* pause : {&swapped, &lagging, &current}) pause->record_backlog(kMiB, kStartTime);
  const TimePoint now = kStartTime + IngestPause::kMinLagDuration;
  current.record_backlog(0, now);
  current.record_backlog(kMiB, now);
  EXPECT_FALSE(lagging.should_pause(false, now));

  swaps.record_notice(kSwappedTimeline, now);

  EXPECT_FALSE(swapped.should_pause(false, now));
  EXPECT_FALSE(current.should_pause(false, now));
  EXPECT_TRUE(lagging.should_pause(false, now));
  EXPECT_FALSE(lagging.should_pause(false, now + SwapList::kNoticeLifetime));
}

TEST(IngestPauseTest, NoSequenceOfSwapsTakesOverHalfOfTheTime) {
  constexpr Duration kStep = 100ms;
  for (uint32_t seed = 1; seed <= 50; ++seed) {
    std::minstd_rand random(seed);
    SwapList swaps;
    IngestPause pause(swaps, kOtherTimeline);
    pause.record_backlog(kMiB, kStartTime);
    Duration paused_duration{};
    for (TimePoint now = kStartTime; now < kStartTime + 5min; now += kStep) {
      if (random() % seed == 0) swaps.record_notice(kSwappedTimeline, now);
      if (pause.should_pause(random() % 100 == 0, now)) paused_duration += kStep;
      ASSERT_LE(paused_duration, (now - kStartTime + IngestPause::kMaxDuration) / 2) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace baton::pageserver

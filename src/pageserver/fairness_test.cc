#include <latch>

#include "common/testing.h"
#include "pageserver/admission_control.h"
#include "pageserver/fair_pool.h"

namespace baton::pageserver {
namespace {

TEST(FairPoolTest, BacklogOfOneTimelineDoesNotDelayAnother) {
  asio::io_context loop;
  FairPool pool("test", 1);
  std::latch all_queued(1);
  std::vector<uint64_t> order;
  std::vector<Task<bool>> jobs;
  for (const uint64_t timeline : {1, 1, 1, 1, 1, 1, 2}) {
    jobs.push_back(pool.run(TimelineId(timeline), [&, timeline] {
      all_queued.wait();
      order.push_back(timeline);
      return true;
    }));
  }
  jobs.push_back([](std::latch* latch) -> Task<bool> {
    latch->count_down();
    co_return true;
  }(&all_queued));

  run_until_complete(loop, await_all(std::move(jobs)));

  EXPECT_LE(std::ranges::find(order, 2) - order.begin(), 2);
}

size_t admit_until_refused(AdmissionControl& control, uint64_t timeline, bool is_prefetch) {
  size_t page_count = 0;
  while (control.try_admit(TimelineId(timeline), 16, is_prefetch)) page_count += 16;
  return page_count;
}

TEST(AdmissionControlTest, FloodingTimelinesLeaveRoomForAnother) {
  AdmissionControl control;
  size_t page_count = 0;
  for (uint64_t timeline = 1; timeline <= 20; ++timeline)
    page_count += admit_until_refused(control, timeline, false);

  EXPECT_LT(page_count, AdmissionControl::kMaxPageCount);
  EXPECT_GT(admit_until_refused(control, 21, false), 1000);
}

TEST(AdmissionControlTest, RefusesPrefetchesFirstAndAdmitsAgainAfterRelease) {
  AdmissionControl control;
  const size_t prefetched_count = admit_until_refused(control, 1, true);
  const size_t demanded_count = admit_until_refused(control, 1, false);
  EXPECT_GT(demanded_count, prefetched_count / 2);

  control.release(TimelineId(1), prefetched_count + demanded_count);

  EXPECT_EQ(admit_until_refused(control, 1, true), prefetched_count);
}

}  // namespace
}  // namespace baton::pageserver

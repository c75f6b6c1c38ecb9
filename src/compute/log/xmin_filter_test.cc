#include "compute/log/xmin_filter.h"

#include <gtest/gtest.h>

namespace baton::compute {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(XminFilterTest, NewTermWaitsForAReportOrTheGracePeriod) {
  XminFilter filter;
  EXPECT_EQ(filter.select_xmin(0, kStartTime), std::nullopt);
  EXPECT_EQ(filter.select_xmin(0, kStartTime + XminFilter::kGracePeriod), 0);
  EXPECT_EQ(XminFilter().select_xmin(700, kStartTime), 700);
}

TEST(XminFilterTest, RestartedKeepersCannotAdvanceTheXminAtOnce) {
  XminFilter filter;
  ASSERT_EQ(filter.select_xmin(700, kStartTime), 700);

  filter.handle_quorum_loss();

  const TimePoint attach_time = kStartTime + 1min;
  EXPECT_EQ(filter.select_xmin(0, attach_time), 700);
  EXPECT_EQ(filter.select_xmin(900, attach_time + 1ms), 700);
  EXPECT_EQ(filter.select_xmin(900, attach_time + XminFilter::kGracePeriod), 900);
}

TEST(XminFilterTest, MissingReportReleasesTheXminAfterTheGracePeriod) {
  XminFilter filter;
  ASSERT_EQ(filter.select_xmin(700, kStartTime), 700);

  EXPECT_EQ(filter.select_xmin(0, kStartTime + 1min), 700);
  EXPECT_EQ(filter.select_xmin(0, kStartTime + 1min + XminFilter::kGracePeriod), 0);
}

}  // namespace
}  // namespace baton::compute

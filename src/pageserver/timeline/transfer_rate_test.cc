#include "pageserver/timeline/transfer_rate.h"

#include "common/testing.h"

namespace baton::pageserver {
namespace {

TEST(TransferRateTest, ExceedsIngestRateAndEndsWithoutFeedback) {
  TransferRate rate;
  TimePoint now = TimePoint() + 1h;
  for (int index = 0; index < 30; ++index) rate.record_read(4 * kMiB, 16 * kMiB, now += 100ms);
  EXPECT_EQ(rate.get_limit_bytes(now), 96 * kMiB);
  EXPECT_EQ(rate.get_limit_bytes(now, /*other_transfer_count=*/3), 84 * kMiB);
  EXPECT_EQ(rate.get_limit_bytes(now + kVerdictLifetime), 0);
  rate.record_read(4 * kMiB, 0, now);
  EXPECT_EQ(rate.get_limit_bytes(now), 0);
}

}  // namespace
}  // namespace baton::pageserver

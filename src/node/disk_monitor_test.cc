#include "node/disk_monitor.h"

#include "common/testing.h"

namespace baton::node {
namespace {

class DiskClassifierTest : public testing::Test {
 protected:
  void record_results(int count, Duration latency, const Status& status = OkStatus()) {
    for (int index = 0; index < count; ++index) classifier.record_result(status, latency);
  }

  DiskClassifier classifier;
};

TEST_F(DiskClassifierTest, SingleProbesChangeNoVerdict) {
  record_results(2, 1min);
  record_results(1, 1ms);
  record_results(2, 1min);
  EXPECT_EQ(classifier.get_slow_reason(), "");
  record_results(1, 300ms);
  record_results(4, 1ms);
  EXPECT_NE(classifier.get_slow_reason(), "");
  EXPECT_OK(classifier.check_health());
  record_results(1, 1ms);
  EXPECT_EQ(classifier.get_slow_reason(), "");
}

TEST_F(DiskClassifierTest, HungDiskFailsUntilItsProbeEnds) {
  classifier.record_wait(DiskClassifier::kEvidenceDuration);
  EXPECT_FALSE(classifier.check_health().ok());
  record_results(1, 1min);
  EXPECT_OK(classifier.check_health());
}

TEST_F(DiskClassifierTest, RepeatedErrorsFailADiskUnlessItIsFull) {
  record_results(5, 1ms, make_errno_error(ENOSPC, "write"));
  record_results(2, 1ms, make_errno_error(EIO, "read"));
  EXPECT_OK(classifier.check_health());
  record_results(1, 1ms, make_errno_error(EIO, "read"));
  EXPECT_FALSE(classifier.check_health().ok());
}

}  // namespace
}  // namespace baton::node

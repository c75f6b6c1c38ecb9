#include "compute/log/batch_pacer.h"

#include <gtest/gtest.h>

namespace baton::compute {
namespace {

class BatchPacerTest : public testing::Test {
 protected:
  static constexpr Duration kBaseLatency = 2400us;

  /// Flushes a batch over a link of 250 MB/s, and returns its latency.
  Duration flush_batch(uint64_t size_bytes) {
    const Duration latency = kBaseLatency + size_bytes * 4ns;
    end_lsn_ = end_lsn_ + size_bytes;
    pacer_.record_batch(end_lsn_, now_);
    pacer_.record_commit(end_lsn_, now_ += latency);
    return latency;
  }

  BatchPacer pacer_;
  Lsn end_lsn_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(BatchPacerTest, DelaysABatchOnlyWhileAnotherIsInFlight) {
  flush_batch(0);
  EXPECT_LE(pacer_.get_next_batch_time(), now_);
  pacer_.record_batch(end_lsn_ + 100, now_);
  EXPECT_EQ(pacer_.get_next_batch_time(), now_ + 100us);
}

TEST_F(BatchPacerTest, BulkWindowYieldsToSmallTransactions) {
  flush_batch(100);
  for (int index = 0; index < 10; ++index) flush_batch(pacer_.get_bulk_window_bytes());
  EXPECT_GT(pacer_.get_bulk_window_bytes(), 3 * kMiB);

  for (int index = 0; index < 100; ++index) {
    pacer_.record_small_transaction(now_);
    const Duration latency = flush_batch(pacer_.get_bulk_window_bytes());
    if (index >= 20) EXPECT_LT(latency, 2 * kBaseLatency);
  }
}

}  // namespace
}  // namespace baton::compute

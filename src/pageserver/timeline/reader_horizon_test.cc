#include "pageserver/timeline/reader_horizon.h"

#include "common/testing.h"

namespace baton::pageserver {
namespace {

TEST(ReaderHorizonTest, KeepsThePreviousCheckpointUntilAStartingReplicaHasReported) {
  ReaderHorizon horizon(10s);
  const TimePoint start_time = TimePoint() + 1h;

  EXPECT_EQ(horizon.record_oldest_reader(Lsn(100), start_time), Lsn());
  EXPECT_EQ(horizon.record_oldest_reader(Lsn(900), start_time + 60s), Lsn(100));
  EXPECT_EQ(horizon.record_oldest_reader(Lsn(150), start_time + 65s), Lsn(100));
  EXPECT_EQ(horizon.record_oldest_reader(Lsn(900), start_time + 76s), Lsn(150));
  EXPECT_EQ(horizon.record_oldest_reader(Lsn(950), start_time + 86s), Lsn(900));
}

}  // namespace
}  // namespace baton::pageserver

// A bulk writer beside a small one.

#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {
namespace {

constexpr TimelineId kSmallTimeline{4};
constexpr uint64_t kFrameBytes = 4 * kKiB;
constexpr uint64_t kFrameCount = 16;

class AppendSchedulerTest : public ClusterTest {
 protected:
  AppendSchedulerTest() {
    change_options([](Options& options) { options.max_batch_share_bytes = 2 * kFrameBytes; });
    create_log(kSmallTimeline);
    connection_ = hosts[0].connect([this](const google::protobuf::Message& message) {
      if (const auto* ack = dynamic_cast<const proto::AppendAck*>(&message)) acks_.push_back(*ack);
    });
    BATON_CHECK(attach(0, connection_, make_attach({{1, 0}})).ok());
  }

  void write_small_log() { ASSERT_TRUE(commit_frames(elect_writer(kSmallTimeline), 1)); }

  void send_bulk_appends() {
    acks_.clear();
    for (uint64_t index = 0; index < kFrameCount; ++index)
      send_append(0, connection_, 1, index * kFrameBytes, (index + 1) * kFrameBytes);
  }

  ConnectionId connection_ = 0;
  std::vector<proto::AppendAck> acks_;
};

TEST_F(AppendSchedulerTest, LogThatWritesAloneFillsOneBatch) {
  send_bulk_appends();
  cluster.run_for(100ms);
  std::erase_if(acks_, [](const proto::AppendAck& ack) { return ack.flush_lsn() == kStartLsn.value; });
  ASSERT_FALSE(acks_.empty());
  EXPECT_EQ(acks_[0].flush_lsn(), kStartLsn.value + kFrameCount * kFrameBytes);
}

TEST_F(AppendSchedulerTest, ContendedLogAdvancesByItsSharePerBatchWithoutRetransmission) {
  write_small_log();
  send_bulk_appends();
  send_append(0, connection_, 1, kFrameCount * kFrameBytes, kFrameCount * kFrameBytes);
  cluster.run_for(100ms);
  uint64_t flush_lsn = kStartLsn.value;
  for (const proto::AppendAck& ack : acks_) {
    EXPECT_FALSE(ack.has_gap());
    EXPECT_LE(ack.flush_lsn() - std::exchange(flush_lsn, ack.flush_lsn()), 2 * kFrameBytes);
  }
  EXPECT_EQ(flush_lsn, kStartLsn.value + kFrameCount * kFrameBytes);
}

TEST_F(AppendSchedulerTest, VoteDiscardsDeferredAppends) {
  write_small_log();
  send_bulk_appends();
  const proto::VoteReply reply = cluster.call(0, &Keeper::handle_vote, make_vote(2, 2)).value();
  cluster.run_for(1s);
  ASSERT_TRUE(reply.is_granted());
  EXPECT_LT(reply.state().flush_lsn(), kStartLsn.value + kFrameCount * kFrameBytes);
  EXPECT_EQ(get_state(0).flush_lsn(), reply.state().flush_lsn());
}

TEST_F(AppendSchedulerTest, BurstLargerThanPreparedSegmentsIsNotDropped) {
  const uint64_t frame_count = 10 * hosts[0].options.segment_bytes / kFrameBytes;
  for (uint64_t index = 0; index < frame_count; ++index)
    send_append(0, connection_, 1, index * kFrameBytes, (index + 1) * kFrameBytes);
  cluster.run_for(100ms);
  EXPECT_EQ(acks_.back().flush_lsn(), kStartLsn.value + frame_count * kFrameBytes);
  EXPECT_EQ(hosts[0].get_keeper().get_statistics().dropped_append_count, 0);
}

}  // namespace
}  // namespace baton::keeper

#include "consensus/proposer.h"

#include <gmock/gmock.h>

#include "consensus/writer_testing.h"

namespace baton::consensus {
namespace {

using namespace writer_testing;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr uint64_t kTerm = 5;
constexpr uint64_t kTermStart = 1000;

class ProposerTest : public ::testing::Test {
 protected:
  static proto::AttachRequest make_attach_request() {
    proto::AttachRequest attach;
    *attach.mutable_configuration() = make_configuration();
    *attach.mutable_history() = make_state("a", kTerm, 0, {{3, 100}, {kTerm, kTermStart}}).history();
    attach.mutable_writer()->set_term(kTerm);
    attach.mutable_writer()->set_phase(proto::Writer::STARTING);
    return attach;
  }

  proto::LogState make_attached_state(size_t index, uint64_t flush_lsn = kTermStart) {
    proto::LogState state =
        make_state(proposer_.get_keeper(index).id(), kTerm, flush_lsn, {{kTerm, kTermStart}});
    *state.mutable_configuration() = proposer_.get_attach_request().configuration();
    return state;
  }

  void attach_keeper(size_t index, uint64_t flush_lsn = kTermStart) {
    proposer_.handle_connect(index);
    ASSERT_NE(proposer_.take_attach_request(index, now_), nullptr);
    proposer_.handle_attach_reply(index, make_attached_state(index, flush_lsn), now_);
  }

  void attach_all_keepers() {
    for (size_t index = 0; index < proposer_.get_keeper_count(); ++index) attach_keeper(index);
    for (size_t index = 0; index < proposer_.get_keeper_count(); ++index) take_frames(index);
  }

  void acknowledge(size_t index, uint64_t flush_lsn) {
    const uint64_t generation = proposer_.get_attach_request().configuration().generation();
    proposer_.handle_ack(index, make_ack(kTerm, flush_lsn, generation), now_);
  }

  std::vector<std::pair<uint64_t, uint64_t>> take_frames(size_t index) {
    std::vector<std::pair<uint64_t, uint64_t>> frames;
    while (const auto append = proposer_.take_append(index, now_)) {
      frames.emplace_back(append->start_lsn.value, append->end_lsn.value);
    }
    return frames;
  }

  TimePoint now_ = kStartTime;
  Proposer proposer_{make_attach_request(),
                     Lsn(kTermStart),
                     Lsn(),
                     {.frame_size_bytes = 100, .window_size_bytes = 300, .catch_up_window_size_bytes = 100}};
};

TEST_F(ProposerTest, AttachesAgainToKeeperThatHasLostAHigherTermWithItsDisk) {
  attach_all_keepers();
  proto::LogState state = make_attached_state(2);
  state.set_term(kTerm + 1);
  proposer_.handle_state_notification(2, state);
  EXPECT_EQ(proposer_.take_attach_request(2, now_ + 1h), nullptr);

  attach_keeper(2);
  proposer_.extend_log(Lsn(1090));
  acknowledge(0, 1090);
  acknowledge(2, 1090);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn(1090));
}

TEST_F(ProposerTest, CommitsWhatAMajorityHasFlushed) {
  attach_all_keepers();
  proposer_.extend_log(Lsn(1090));
  acknowledge(0, 1090);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn(kTermStart));
  acknowledge(2, 1040);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn(1040));
}

TEST_F(ProposerTest, DoesNotCommitOlderTermsBeforeAQuorumReachesTheTermStart) {
  attach_keeper(0);
  attach_keeper(1, 900);
  attach_keeper(2, 900);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn());
  acknowledge(1, kTermStart);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn(kTermStart));
}

TEST_F(ProposerTest, PipelinesAppendsWithoutWaitingForAcknowledgements) {
  attach_all_keepers();
  proposer_.extend_log(Lsn(1010));
  EXPECT_THAT(take_frames(0), ElementsAre(Pair(1000, 1010)));
  proposer_.extend_log(Lsn(1030));
  EXPECT_THAT(take_frames(0), ElementsAre(Pair(1010, 1030)));
}

TEST_F(ProposerTest, SplitsABacklogAtDeclaredBoundariesWithinTheWindow) {
  attach_all_keepers();
  for (const uint64_t lsn : {1070, 1130, 1170, 1333, 1400, 1500}) proposer_.extend_log(Lsn(lsn));
  EXPECT_THAT(take_frames(0), ElementsAre(Pair(1000, 1130), Pair(1130, 1333)));
  acknowledge(0, 1130);
  EXPECT_THAT(take_frames(0), ElementsAre(Pair(1333, 1500)));
}

TEST_F(ProposerTest, SendsCommittedBacklogWithinTheCatchUpWindow) {
  attach_all_keepers();
  for (const uint64_t lsn : {1100, 1200, 1300, 1400, 1500}) proposer_.extend_log(Lsn(lsn));
  acknowledge(0, 1200);
  acknowledge(1, 1200);
  EXPECT_THAT(take_frames(2), ElementsAre(Pair(1000, 1100)));
  acknowledge(2, 1100);
  EXPECT_THAT(take_frames(2), ElementsAre(Pair(1100, 1200), Pair(1200, 1300), Pair(1300, 1400)));
}

TEST_F(ProposerTest, SendsOnlyHeartbeatsToAKeeperBelowTheRetainedPosition) {
  proposer_.extend_log(Lsn(1050));
  attach_keeper(0, 400);
  const auto heartbeat = proposer_.take_append(0, now_);
  ASSERT_TRUE(heartbeat);
  EXPECT_EQ(heartbeat->start_lsn, heartbeat->end_lsn);
  EXPECT_EQ(heartbeat->message->retained_lsn(), kTermStart);
  EXPECT_THAT(take_frames(0), IsEmpty());
  acknowledge(0, 1020);
  EXPECT_THAT(take_frames(0), ElementsAre(Pair(1020, 1050)));
}

TEST_F(ProposerTest, ResendsOncePerGap) {
  attach_all_keepers();
  proposer_.extend_log(Lsn(1050));
  take_frames(0);
  proto::AppendAck ack = make_ack(kTerm, kTermStart);
  ack.set_has_gap(true);
  proposer_.handle_ack(0, ack, now_);
  EXPECT_THAT(take_frames(0), ElementsAre(Pair(1000, 1050)));
  proposer_.handle_ack(0, ack, now_);
  EXPECT_THAT(take_frames(0), IsEmpty());
  now_ += 1s;
  proposer_.handle_ack(0, ack, now_);
  EXPECT_THAT(take_frames(0), ElementsAre(Pair(1000, 1050)));
}

TEST_F(ProposerTest, AnnouncesANewCommitPositionBeforeTheNextHeartbeat) {
  attach_all_keepers();
  proposer_.extend_log(Lsn(1050));
  take_frames(0);
  EXPECT_EQ(proposer_.get_next_deadline(0), now_ + 100ms);
  acknowledge(0, 1050);
  acknowledge(1, 1050);
  now_ += 1ms;
  EXPECT_EQ(proposer_.take_append(0, now_).value().message->commit_lsn(), 1050);
}

TEST_F(ProposerTest, LeavesACommitPositionToTheHeartbeatUntilItIsAwaited) {
  proposer_.set_commit_awaited(false);
  attach_all_keepers();
  proposer_.extend_log(Lsn(1050));
  take_frames(0);
  acknowledge(0, 1050);
  acknowledge(1, 1050);
  EXPECT_EQ(proposer_.get_next_deadline(0), now_ + 100ms);
  proposer_.set_commit_awaited(true);
  EXPECT_EQ(proposer_.take_append(0, now_ + 1ms).value().message->commit_lsn(), 1050);
}

TEST_F(ProposerTest, SendsWalAtOnceToAKeeperThatTheLastCommitDidNotNeed) {
  proposer_.set_commit_awaited(false);
  attach_all_keepers();
  now_ += 100ms;
  proposer_.extend_log(Lsn(1010));
  for (const size_t index : {0, 1, 2}) take_frames(index);
  for (const size_t index : {0, 1}) acknowledge(index, 1010);
  proposer_.extend_log(Lsn(1020));
  for (const size_t index : {0, 1, 2}) EXPECT_THAT(take_frames(index), ElementsAre(Pair(1010, 1020)));
}

TEST_F(ProposerTest, IgnoresASupersededIncarnation) {
  attach_all_keepers();
  proposer_.extend_log(Lsn(1050));
  acknowledge(0, 1050);
  proto::LogState state = make_attached_state(1);
  (*state.mutable_incarnations())["a"] = 2;
  proposer_.handle_state_notification(1, state);
  acknowledge(1, 1050);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn(kTermStart));
}

TEST_F(ProposerTest, ForgetsAnIncarnationThatAPowerLossUndid) {
  for (const uint64_t incarnation : {3, 2}) {
    for (const size_t index : {0, 1}) {
      attach_keeper(index);
      proto::LogState state = make_attached_state(index);
      (*state.mutable_incarnations())["a"] = incarnation;
      proposer_.handle_state_notification(index, state);
    }
  }
  proposer_.extend_log(Lsn(1050));
  acknowledge(0, 1050);
  acknowledge(1, 1050);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn(1050));
}

TEST_F(ProposerTest, KeepersThatLeaveAndReturnOnTheSameConnectionAreEligible) {
  attach_all_keepers();
  for (const size_t index : {0, 1}) proposer_.handle_state_notification(index, make_attached_state(index));
  proposer_.update_configuration(make_configuration(2, {"c", "d", "e"}));
  std::array states = {make_attached_state(0), make_attached_state(1)};
  for (proto::LogState& state : states) *state.mutable_configuration() = make_configuration(3);
  for (const size_t index : {0, 1}) proposer_.handle_state_notification(index, states[index]);
  proposer_.update_configuration(make_configuration(3));
  for (const size_t index : {0, 1}) proposer_.handle_attach_reply(index, states[index], now_);
  EXPECT_TRUE(proposer_.is_attached_to_quorum());
}

TEST_F(ProposerTest, PrefersANotificationToADelayedAttachReply) {
  attach_keeper(0);
  proposer_.handle_connect(1);
  proto::LogState state = make_attached_state(1);
  state.set_status(proto::LogState::RECOVERING);
  proposer_.handle_state_notification(1, state);
  proposer_.handle_attach_reply(1, make_attached_state(1), now_);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn());
}

TEST_F(ProposerTest, NeedsBothMajoritiesOfAJointConfiguration) {
  attach_all_keepers();
  proposer_.extend_log(Lsn(1050));
  proto::LogState state = make_attached_state(0);
  *state.mutable_configuration() = make_configuration(2, {"a", "b", "c"}, {"a", "d", "e"});
  proposer_.handle_state_notification(0, state);
  ASSERT_EQ(proposer_.get_keeper_count(), 5);
  attach_all_keepers();
  acknowledge(0, 1050);
  acknowledge(1, 1050);
  proposer_.handle_ack(3, make_ack(kTerm, 1050, 1), now_);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn(kTermStart));
  acknowledge(3, 1050);
  EXPECT_EQ(proposer_.get_commit_lsn(), Lsn(1050));
}

TEST_F(ProposerTest, IsFencedOnlyWhenNoQuorumCanRemain) {
  attach_all_keepers();
  proposer_.handle_state_notification(2, make_state("c", kTerm + 1));
  proposer_.handle_disconnect(1);
  proposer_.handle_disconnect(2);
  EXPECT_FALSE(proposer_.is_fenced());
  proposer_.handle_state_notification(0, make_state("a", kTerm + 1));
  EXPECT_TRUE(proposer_.is_fenced());
}

TEST_F(ProposerTest, IsFencedByOneReportOfALaterWriter) {
  attach_all_keepers();
  proposer_.handle_state_notification(2, make_state("c", kTerm + 1, 2000, {{kTerm + 1, 2000}}));
  EXPECT_TRUE(proposer_.is_fenced());
}

TEST_F(ProposerTest, SlowsHeartbeatsWhileOnlyAMinorityAnswers) {
  attach_all_keepers();
  for (int step = 0; step < 30; ++step) {
    now_ += 100ms;
    if (!take_frames(0).empty()) acknowledge(0, kTermStart);
  }
  EXPECT_GT(proposer_.get_next_deadline(0), now_ + 1500ms);
  acknowledge(1, kTermStart);
  EXPECT_LE(proposer_.get_next_deadline(0), now_ + 100ms);
}

TEST_F(ProposerTest, ReportsTheQuotaUsageOfTheLeastLoadedQuorum) {
  attach_all_keepers();
  for (const size_t index : {0, 1, 2}) {
    proto::AppendAck ack = make_ack(kTerm, kTermStart);
    ack.mutable_pressure()->set_quota_usage(0.5F * static_cast<float>(index));
    ack.mutable_pressure()->set_ingested_lsn(10 + index);
    ack.mutable_pressure()->set_replica_xmin(7 * index);
    proposer_.handle_ack(index, ack, now_);
  }
  EXPECT_EQ(proposer_.get_pressure().quota_usage(), 0.5F);
  EXPECT_EQ(proposer_.get_pressure().ingested_lsn(), 12);
  EXPECT_EQ(proposer_.get_pressure().replica_xmin(), 7);
}

}  // namespace
}  // namespace baton::consensus

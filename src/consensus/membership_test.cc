#include "consensus/membership.h"

#include <gtest/gtest.h>

namespace baton::consensus {
namespace {

constexpr uint64_t kCommitLsn = 100 << 20;

/// Each character of `ids` names a keeper.
KeeperList make_keepers(std::string_view ids) {
  KeeperList keepers;
  for (const char id : ids) keepers.Add()->set_id(std::string(1, id));
  return keepers;
}

std::string join_ids(const KeeperList& keepers) {
  std::string ids;
  for (const auto& keeper : keepers) ids += keeper.id();
  return ids;
}

struct Reply {
  uint64_t term = 5;
  uint64_t last_log_term = 5;
  uint64_t flush_lsn = kCommitLsn;
  proto::LogState::Status status = proto::LogState::ACTIVE;
  int generation_offset = 0;
};

/// Replaces keeper C of A, B and C by D.
class MembershipTest : public testing::Test {
 protected:
  MembershipTest() {
    stored_.set_generation(1);
    *stored_.mutable_members() = make_keepers("ABC");
    store_configuration(begin_membership_change(stored_, make_keepers("ABD")));
  }

  void store_configuration(const proto::Configuration& configuration) {
    EXPECT_EQ(configuration.generation(), stored_.generation() + 1);
    stored_ = configuration;
    step_.emplace(TimelineId(1), stored_, make_keepers("ABD"));
  }

  void deliver_replies(std::string_view keeper_ids, Reply reply = {}) {
    for (const char keeper_id : keeper_ids) {
      proto::LogState state;
      state.set_keeper_id(std::string(1, keeper_id));
      state.set_status(reply.status);
      *state.mutable_configuration() = stored_;
      state.mutable_configuration()->set_generation(stored_.generation() + reply.generation_offset);
      state.set_term(reply.term);
      state.set_last_log_term(reply.last_log_term);
      state.set_flush_lsn(reply.flush_lsn);
      state.set_commit_lsn(std::min(reply.flush_lsn, kCommitLsn));
      step_->handle_reply(state);
    }
  }

  void advance_to_joint() {
    deliver_replies("ABD");
    store_configuration(step_->get_next_configuration().value());
  }

  proto::Configuration stored_;
  std::optional<MembershipStep> step_;
};

TEST_F(MembershipTest, ReplacesDeadKeeperThroughLearnerJointAndFinal) {
  EXPECT_EQ(join_ids(stored_.learners()), "D");
  advance_to_joint();
  EXPECT_EQ(join_ids(stored_.members()) + "/" + join_ids(stored_.new_members()), "ABC/ABD");

  deliver_replies("ABD");
  store_configuration(step_->get_next_configuration().value());

  EXPECT_TRUE(is_stable(stored_));
  EXPECT_EQ(join_ids(stored_.members()), "ABD");
  deliver_replies("A");
  EXPECT_FALSE(step_->is_installed());
  deliver_replies("D");
  EXPECT_TRUE(step_->is_installed());
  EXPECT_FALSE(step_->get_next_configuration());
}

TEST_F(MembershipTest, LearnerStaysUntilItHasRecoveredAndCaughtUp) {
  deliver_replies("AB");
  deliver_replies("D", {.status = proto::LogState::RECOVERING});
  EXPECT_FALSE(step_->get_next_configuration());
  deliver_replies("D", {.flush_lsn = kCommitLsn / 2});
  EXPECT_FALSE(step_->get_next_configuration());
  deliver_replies("D");
  EXPECT_TRUE(step_->get_next_configuration());
}

TEST_F(MembershipTest, JointWaitsUntilOldMajorityHasAdoptedIt) {
  advance_to_joint();
  deliver_replies("AD");
  deliver_replies("BC", {.generation_offset = -1});

  EXPECT_FALSE(step_->get_next_configuration());
}

TEST_F(MembershipTest, CommitOnLeavingKeeperMustReachNewMajority) {
  advance_to_joint();
  deliver_replies("AC", {.flush_lsn = kCommitLsn + 8});
  deliver_replies("BD");
  EXPECT_FALSE(step_->get_next_configuration());

  // Later commits do not raise the position that the new members have to reach.
  deliver_replies("AC", {.flush_lsn = kCommitLsn + 800});
  deliver_replies("D", {.flush_lsn = kCommitLsn + 8});
  EXPECT_TRUE(step_->get_next_configuration());
}

TEST_F(MembershipTest, LongerLogOfEarlierTermIsNotCaughtUp) {
  advance_to_joint();
  deliver_replies("AC");
  deliver_replies("D", {.last_log_term = 4, .flush_lsn = 2 * kCommitLsn});

  EXPECT_FALSE(step_->get_next_configuration());
}

TEST_F(MembershipTest, ElectionWithLeavingKeeperRaisesTermOfNewMajority) {
  advance_to_joint();
  deliver_replies("AC", {.term = 6});
  deliver_replies("BD");
  EXPECT_FALSE(step_->get_next_configuration());
  EXPECT_EQ(step_->make_request().minimum_term(), 6);

  deliver_replies("D", {.term = 6});
  EXPECT_TRUE(step_->get_next_configuration());
}

TEST_F(MembershipTest, OneKeeperInHigherTermDoesNotFenceWriter) {
  advance_to_joint();
  deliver_replies("C", {.term = 9});
  deliver_replies("ABD");

  EXPECT_EQ(step_->make_request().minimum_term(), 5);
}

TEST_F(MembershipTest, StopsWhenAnotherControllerHasAdvanced) {
  deliver_replies("ABD", {.generation_offset = 1});

  EXPECT_TRUE(step_->is_outdated());
  EXPECT_FALSE(step_->get_next_configuration());
}

TEST_F(MembershipTest, AbortReturnsToOldMembersInNewGeneration) {
  advance_to_joint();
  store_configuration(abort_membership_change(stored_));

  EXPECT_TRUE(is_stable(stored_));
  EXPECT_EQ(join_ids(stored_.members()), "ABC");
}

}  // namespace
}  // namespace baton::consensus

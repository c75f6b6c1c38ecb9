#include "consensus/election.h"

#include "consensus/term_sequence.h"
#include "consensus/writer_testing.h"

namespace baton::consensus {
namespace {

using namespace writer_testing;

ElectionParameters make_parameters() {
  return {
      .timeline = TimelineId(1), .configuration = make_configuration(), .nonce = 77, .known_term = Term(4)};
}

/// Collects an election's requests and answers them one by one.
class Voters {
 public:
  explicit Voters(Election& election) : election_(election) {}

  Election::Request get_request(const std::string& keeper_id) {
    for (auto& request : election_.take_requests(kStartTime)) requests_[request.keeper.id()] = request;
    return requests_.at(keeper_id);
  }
  void answer(const Election::Request& request, bool is_granted, const proto::LogState& state) {
    proto::VoteReply reply;
    reply.set_is_granted(is_granted);
    *reply.mutable_state() = state;
    election_.handle_reply(request, reply, kStartTime);
  }
  void grant(const proto::LogState& state) { answer(get_request(state.keeper_id()), true, state); }
  void refuse(const proto::LogState& state) { answer(get_request(state.keeper_id()), false, state); }
  void pass_pre_vote() {
    grant(make_state("a", 4));
    grant(make_state("b", 4));
  }

 private:
  Election& election_;
  std::map<std::string, Election::Request> requests_;
};

class ElectionTest : public ::testing::Test {
 protected:
  Election election_{make_parameters()};
  Voters voters_{election_};
};

TEST_F(ElectionTest, RequestsNoVoteWhenThePreVoteIsRefused) {
  voters_.grant(make_state("a", 4));
  voters_.refuse(make_state("b", 4));
  EXPECT_TRUE(voters_.get_request("a").message.is_pre_vote());
  voters_.refuse(make_state("c", 4));
  EXPECT_EQ(election_.get_phase(), Election::Phase::kLost);
  EXPECT_TRUE(election_.take_requests(kStartTime + 1h).empty());
}

TEST_F(ElectionTest, IsLostOnASealedLog) {
  voters_.refuse(make_state("a", kFinalTerm.value));
  ElectionParameters parameters = make_parameters();
  parameters.known_term = kFinalTerm;
  Election next_election(parameters);
  for (Election* election : {&election_, &next_election}) {
    EXPECT_EQ(election->get_phase(), Election::Phase::kLost);
    EXPECT_TRUE(election->take_requests(kStartTime + 1h).empty());
  }
}

TEST_F(ElectionTest, CompletesWhenVotersHoldDifferentTerms) {
  voters_.grant(make_state("a", 4));
  voters_.refuse(make_state("b", 9));
  EXPECT_EQ(voters_.get_request("a").message.term(), 10);
  voters_.grant(make_state("a", 4));
  voters_.grant(make_state("b", 9));
  voters_.grant(make_state("a", 10));
  voters_.grant(make_state("b", 10));
  EXPECT_EQ(election_.get_phase(), Election::Phase::kWon);
}

TEST_F(ElectionTest, ChoosesTheDonorByLastLogTermBeforeLength) {
  voters_.pass_pre_vote();
  voters_.grant(make_state("a", 5, 900, {{2, 100}}));
  voters_.grant(make_state("b", 5, 500, {{2, 100}, {3, 400}}));
  const proto::AttachRequest attach = election_.make_attach_request("agent-1");
  ASSERT_EQ(attach.history_size(), 3);
  EXPECT_EQ(attach.history(1).term(), 3);
  EXPECT_EQ(attach.history(2).term(), 5);
  EXPECT_EQ(attach.history(2).start_lsn(), 500);
  EXPECT_EQ(attach.nonce(), 77);
}

TEST_F(ElectionTest, DoesNotCountALatePreVoteAsAVote) {
  const Election::Request pre_vote = voters_.get_request("c");
  voters_.pass_pre_vote();
  voters_.grant(make_state("a", 5));
  voters_.answer(pre_vote, true, make_state("c", 4));
  EXPECT_EQ(election_.get_phase(), Election::Phase::kVote);
}

TEST_F(ElectionTest, DiscardsTheVoteOfASupersededIncarnation) {
  voters_.pass_pre_vote();
  voters_.grant(make_state("a", 5));
  proto::LogState state = make_state("b", 5);
  (*state.mutable_incarnations())["a"] = 2;
  voters_.grant(state);
  EXPECT_EQ(election_.get_phase(), Election::Phase::kVote);
  voters_.grant(make_state("c", 5));
  EXPECT_EQ(election_.get_phase(), Election::Phase::kWon);
}

TEST_F(ElectionTest, CollectsVotesForTheNextTermInANewerConfiguration) {
  voters_.pass_pre_vote();
  voters_.grant(make_state("a", 5));
  const auto make_joint_state = [](const char* keeper_id) {
    proto::LogState state = make_state(keeper_id, 5);
    *state.mutable_configuration() = make_configuration(2, {"a", "b", "c"}, {"b", "c", "d"});
    return state;
  };
  voters_.refuse(make_joint_state("b"));
  EXPECT_EQ(voters_.get_request("a").message.term(), 6);
  EXPECT_EQ(voters_.get_request("a").message.replaces_term(), 5);
  voters_.grant(make_joint_state("b"));
  voters_.grant(make_joint_state("d"));
  EXPECT_EQ(election_.get_phase(), Election::Phase::kVote);
  voters_.grant(make_joint_state("a"));
  EXPECT_EQ(election_.get_phase(), Election::Phase::kWon);
}

TEST_F(ElectionTest, LosesASplitVoteWithoutTheThirdKeeper) {
  voters_.pass_pre_vote();
  voters_.grant(make_state("a", 5));
  voters_.refuse(make_state("b", 5));
  EXPECT_FALSE(election_.take_requests(kStartTime + 900ms).empty());
  EXPECT_LE(election_.get_next_deadline(), kStartTime + 1s);
  EXPECT_TRUE(election_.take_requests(kStartTime + 1s).empty());
  EXPECT_EQ(election_.get_phase(), Election::Phase::kLost);
}

TEST_F(ElectionTest, WaitsForASlowKeeperAfterARefusalWithoutARival) {
  voters_.pass_pre_vote();
  voters_.grant(make_state("a", 5));
  voters_.refuse(make_state("c", 4));
  const Election::Request slow_request = voters_.get_request("b");
  EXPECT_FALSE(election_.take_requests(kStartTime + 1500ms).empty());
  voters_.answer(slow_request, true, make_state("b", 5));
  EXPECT_EQ(election_.get_phase(), Election::Phase::kWon);
}

TEST_F(ElectionTest, OmitsADonorWhoseTailAnEarlierTermFailedToCommit) {
  voters_.pass_pre_vote();
  voters_.grant(make_state("a", 5, 900, {{3, 100}, {4, 900}}));
  voters_.grant(make_state("b", 5, 700, {{3, 100}}));
  ASSERT_EQ(election_.get_phase(), Election::Phase::kVote);
  voters_.grant(make_state("c", 5, 800, {{3, 100}}));
  const proto::AttachRequest attach = election_.make_attach_request("agent-1");
  ASSERT_EQ(attach.history_size(), 2);
  EXPECT_EQ(attach.history(1).start_lsn(), 800);
}

TEST_F(ElectionTest, KeepsSuchADonorIfTheOthersFormNoQuorum) {
  voters_.pass_pre_vote();
  voters_.grant(make_state("a", 5, 900, {{3, 100}, {4, 900}}));
  voters_.grant(make_state("b", 5, 700, {{3, 100}}));
  EXPECT_TRUE(election_.take_requests(kStartTime + 1s).empty());
  EXPECT_EQ(election_.make_attach_request("agent-1").history().rbegin()->start_lsn(), 900);
}

class TermSequenceTest : public ::testing::Test {
 protected:
  using Phase = TermSequence::Phase;

  TermSequenceTest() {
    Voters voters(sequence_.get_election());
    voters.pass_pre_vote();
    voters.grant(make_state("a", 5, 900, {{4, 100}}));
    voters.grant(make_state("b", 5, 700, {{4, 100}}));
    advance();
  }

  Phase advance(TimePoint now = kStartTime) {
    sequence_.advance(now);
    return sequence_.get_phase();
  }
  void attach_keeper(size_t index, uint64_t flush_lsn) {
    Proposer& proposer = sequence_.get_proposer();
    proposer.handle_connect(index);
    const auto phase = proposer.take_attach_request(index, kStartTime)->writer().phase();
    proposer.handle_attach_reply(
        index, make_state(proposer.get_keeper(index).id(), 5, flush_lsn, {{5, 900}}, phase), kStartTime);
  }
  void acknowledge(size_t index, uint64_t flush_lsn) {
    sequence_.get_proposer().handle_ack(index, make_ack(5, flush_lsn), kStartTime);
  }
  Phase attach_quorum(uint64_t flush_lsn) {
    attach_keeper(0, flush_lsn);
    attach_keeper(1, flush_lsn);
    return advance();
  }
  void start_compute() {
    ASSERT_EQ(attach_quorum(900), Phase::kFetchingArchive);
    sequence_.append_term_start(50);
    acknowledge(0, 950);
    ASSERT_EQ(advance(), Phase::kCommittingTermStart);
    acknowledge(1, 950);
    ASSERT_EQ(advance(), Phase::kStartingCompute);
    sequence_.publish_compute({});
    ASSERT_EQ(advance(), Phase::kPublishing);
    ASSERT_EQ(attach_quorum(950), Phase::kReady);
  }

  TermSequence sequence_{make_parameters(), "agent-1", 4s, kStartTime};
};

TEST_F(TermSequenceTest, CommitsTheInheritedTailBeforeItAsksForTheArchive) {
  attach_keeper(0, 900);
  attach_keeper(1, 700);
  EXPECT_EQ(advance(), Phase::kCommittingTail);
  acknowledge(1, 900);
  EXPECT_EQ(advance(), Phase::kFetchingArchive);
}

TEST_F(TermSequenceTest, AbandonsTheTermWhileNoAttachedKeeperHasTheTail) {
  attach_keeper(1, 700);
  attach_keeper(2, 700);
  EXPECT_EQ(advance(), Phase::kCommittingTail);
  EXPECT_EQ(advance(kStartTime + 1s), Phase::kAbandoned);
  EXPECT_TRUE(absl::IsAborted(sequence_.get_error()));
}

TEST_F(TermSequenceTest, WaitsForASlowCopyOnceTheDonorHasAttached) {
  attach_keeper(1, 700);
  attach_keeper(2, 700);
  EXPECT_EQ(advance(), Phase::kCommittingTail);
  attach_keeper(0, 900);
  EXPECT_EQ(advance(kStartTime + 3s), Phase::kCommittingTail);
}

TEST_F(TermSequenceTest, AbandonsTheTermOnceTheCopyFromAnAttachedDonorStalls) {
  attach_keeper(0, 900);
  attach_keeper(1, 700);
  attach_keeper(2, 700);
  const auto advance_with_acks = [&](Duration elapsed, uint64_t flush_lsn) {
    for (const size_t index : {1, 2})
      sequence_.get_proposer().handle_ack(index, make_ack(5, flush_lsn), kStartTime + elapsed);
    sequence_.report_progress(kStartTime + elapsed);
    return advance(kStartTime + elapsed);
  };
  for (int second = 0; second <= 5; ++second)
    ASSERT_EQ(advance_with_acks(second * 1s, 700 + second), Phase::kCommittingTail);
  EXPECT_EQ(advance_with_acks(6s, 705), Phase::kCommittingTail);
  EXPECT_EQ(advance_with_acks(7s, 705), Phase::kAbandoned);
  EXPECT_TRUE(absl::IsAborted(sequence_.get_error()));
}

TEST_F(TermSequenceTest, StopsReplicatingOnceReady) {
  start_compute();
  EXPECT_FALSE(sequence_.is_replicating());
  EXPECT_EQ(advance(kStartTime + 1h), Phase::kReady);
}

TEST_F(TermSequenceTest, AbandonsTheTermAtTheStartTimeout) {
  attach_quorum(900);
  EXPECT_EQ(advance(kStartTime + 4s), Phase::kAbandoned);
  EXPECT_TRUE(absl::IsDeadlineExceeded(sequence_.get_error()));
}

TEST_F(TermSequenceTest, ContinuesAStartThatMakesProgressUpToALimit) {
  attach_quorum(900);
  TimePoint now = kStartTime;
  while (advance(now += 1s) == Phase::kFetchingArchive) sequence_.report_progress(now);
  EXPECT_EQ(now - kStartTime, 120s);
}

TEST_F(TermSequenceTest, SendsTheCommitPositionBeforeItSuspends) {
  start_compute();
  sequence_.suspend(Lsn(2000), {}, kStartTime);
  EXPECT_EQ(attach_quorum(2000), Phase::kSendingFinalCommit);
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(sequence_.get_proposer().take_append(index, kStartTime).value().message->commit_lsn(), 2000);
  }
  EXPECT_EQ(advance(), Phase::kSuspending);
  EXPECT_EQ(attach_quorum(2000), Phase::kSuspended);
}

}  // namespace
}  // namespace baton::consensus

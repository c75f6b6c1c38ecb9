#include "consensus/swap_policy.h"

#include <set>

#include "consensus/writer_testing.h"

namespace baton::consensus {
namespace {

using namespace writer_testing;

class SwapPolicyTest : public ::testing::Test {
 protected:
  SwapPolicyTest() { policy_.set_candidates({"first", "second", "self"}); }

  void set_writer(uint64_t term, const char* agent_id, proto::Writer::Phase phase = proto::Writer::READY) {
    for (const char* keeper_id : {"a", "b", "c"}) {
      proto::LogState state = make_state(keeper_id, term, 100, {{term, 100}}, phase);
      state.mutable_writer()->set_agent_id(agent_id);
      view_.update_state(state);
    }
  }
  void report_silence(std::initializer_list<const char*> keeper_ids) {
    for (const char* keeper_id : keeper_ids) {
      proto::LogState state = *view_.find_state(keeper_id);
      state.set_is_writer_silent(true);
      view_.update_state(state);
    }
  }
  std::optional<SwapPolicy::Decision> evaluate_after(Duration delay = 0s) {
    return policy_.evaluate(view_, now_ += delay);
  }

  TimePoint now_ = kStartTime;
  QuorumView view_{make_configuration()};
  SwapPolicy policy_{"self", 1};
};

TEST_F(SwapPolicyTest, IgnoresOneSilentKeeper) {
  set_writer(3, "first");
  report_silence({"a"});
  EXPECT_FALSE(evaluate_after());
  EXPECT_EQ(policy_.get_next_deadline(), TimePoint::max());
}

TEST_F(SwapPolicyTest, WaitsForBetterCandidatesExceptTheSilentWritersAgent) {
  set_writer(3, "first");
  report_silence({"a", "b"});
  EXPECT_FALSE(evaluate_after());
  EXPECT_EQ(policy_.get_next_deadline(), now_ + 200ms);
  EXPECT_EQ(evaluate_after(200ms).value().replaces_term, Term());
  EXPECT_FALSE(evaluate_after(1s)) << "an attempt is running";
}

TEST_F(SwapPolicyTest, SeparatesCandidatesOfEqualRankAfterASplitVote) {
  set_writer(3, "first");
  report_silence({"a", "b"});
  std::set<TimePoint> deadlines;
  for (const uint32_t seed : {1, 2, 3}) {
    SwapPolicy policy("self", seed);
    policy.set_candidates({"second", "self"});
    policy.handle_start_failure(std::nullopt, absl::AbortedError("split vote"), now_);
    EXPECT_FALSE(policy.evaluate(view_, now_ + 2s));
    deadlines.insert(policy.get_next_deadline());
  }
  EXPECT_EQ(deadlines.size(), 3);
}

TEST_F(SwapPolicyTest, YieldsToACandidateThatElectedFirst) {
  set_writer(3, "first");
  report_silence({"a", "b"});
  policy_.request_primary(Term(3), "test", now_ + 1h);
  EXPECT_FALSE(evaluate_after());
  set_writer(4, "second", proto::Writer::STARTING);
  EXPECT_FALSE(evaluate_after(1s));
}

TEST_F(SwapPolicyTest, ReplacesItsOwnCrashedWriterAtOnce) {
  set_writer(3, "self");
  policy_.handle_start_success(Term(3));
  policy_.handle_writer_end(Term(3), absl::UnavailableError("crash"));
  EXPECT_EQ(evaluate_after().value().replaces_term, Term(3));
}

TEST_F(SwapPolicyTest, DoesNotReplaceTheWriterThatFencedIt) {
  policy_.handle_start_success(Term(3));
  set_writer(4, "first", proto::Writer::STARTING);
  policy_.handle_writer_end(Term(3), absl::UnavailableError("exit"));
  EXPECT_FALSE(evaluate_after());
}

TEST_F(SwapPolicyTest, ResumesASuspendedTenantOnlyOnRequest) {
  set_writer(3, "self", proto::Writer::SUSPENDED);
  policy_.handle_writer_end(Term(3), OkStatus());
  EXPECT_FALSE(evaluate_after(1h));
  policy_.request_primary(Term(), "connection", now_ + 1s);
  EXPECT_EQ(evaluate_after().value().reason, "connection");
}

TEST_F(SwapPolicyTest, DropsARequestThatALiveWriterSatisfies) {
  set_writer(4, "first");
  policy_.request_primary(Term(3), "swap", now_ + 1h);
  EXPECT_FALSE(evaluate_after());
  set_writer(4, "first", proto::Writer::SUSPENDED);
  EXPECT_FALSE(evaluate_after());
}

TEST_F(SwapPolicyTest, BacksOffAndDoublesTheTimeoutAfterAStartTimesOut) {
  set_writer(4, "self", proto::Writer::STARTING);
  policy_.handle_start_failure(Term(4), absl::DeadlineExceededError("timeout"), now_);
  EXPECT_FALSE(evaluate_after(1400ms));
  EXPECT_EQ(evaluate_after(400ms).value().start_timeout, 8s);
}

TEST_F(SwapPolicyTest, ReplacesItsTermWithALostTailWithoutBackoff) {
  set_writer(4, "self", proto::Writer::STARTING);
  policy_.handle_start_failure(Term(4), absl::AbortedError("lost tail"), now_);
  const SwapPolicy::Decision decision = evaluate_after(150ms).value();
  EXPECT_EQ(decision.replaces_term, Term(4));
  EXPECT_EQ(decision.start_timeout, 4s);
}

TEST_F(SwapPolicyTest, RegainsAKeeperThatWasLeftInAHigherTerm) {
  set_writer(3, "self");
  policy_.handle_start_success(Term(3));
  view_.update_state(make_state("c", 4, 100, {{3, 100}}));
  EXPECT_FALSE(evaluate_after());
  EXPECT_EQ(evaluate_after(2s).value().replaces_term, Term(3));
}

TEST_F(SwapPolicyTest, StartsNoElectionWithoutAQuorum) {
  set_writer(3, "self");
  view_.clear_state("a");
  view_.clear_state("b");
  policy_.handle_writer_end(Term(3), absl::UnavailableError("crash"));
  policy_.request_primary(Term(3), "swap", now_ + 1h);
  EXPECT_FALSE(evaluate_after(1min));
}

}  // namespace
}  // namespace baton::consensus

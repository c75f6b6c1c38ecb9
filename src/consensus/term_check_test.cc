#include "consensus/term_check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace baton::consensus {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimelineId kTimeline(42);
constexpr Term kTerm(7);

proto::Configuration make_configuration(uint64_t generation, const std::vector<std::string>& members,
                                        const std::vector<std::string>& new_members = {}) {
  proto::Configuration configuration;
  configuration.set_generation(generation);
  for (const std::string& id : members) configuration.add_members()->set_id(id);
  for (const std::string& id : new_members) configuration.add_new_members()->set_id(id);
  return configuration;
}

class TermCheckTest : public testing::Test, public TermCheck::Output {
 protected:
  TermCheckTest() {
    for (const std::string id : {"a", "b", "c"}) {
      check_.handle_connect(id);
      check_.handle_state(id, make_state(id));
    }
  }

  void send_watch(const std::string&, const proto::WatchLogsRequest&) override {}
  void send_ping(const std::string& keeper_id, const proto::Ping& ping) override {
    pings_[keeper_id] = ping.id();
    last_ping_ = ping;
  }
  void report_progress(const TermCheck::Primary&) override { ++progress_count_; }

  [[nodiscard]] proto::LogState make_state(const std::string& keeper_id, Term term = kTerm) const {
    proto::LogState state;
    state.set_timeline(kTimeline.value);
    state.set_keeper_id(keeper_id);
    state.set_status(proto::LogState::ACTIVE);
    *state.mutable_configuration() = configuration_;
    state.set_term(term.value);
    state.mutable_writer()->set_term(kTerm.value);
    return state;
  }

  /// Requests a ticket and pings every keeper.
  uint64_t start_check() {
    const uint64_t ticket = check_.request_ticket(primary_);
    check_.ping_all_keepers(now_);
    return ticket;
  }

  void answer_pings(const std::vector<std::string>& keeper_ids) {
    for (const std::string& id : keeper_ids) check_.handle_pong(id, pings_.at(id), now_);
  }

  void report_position(const std::string& keeper_id, uint64_t flush_lsn, Term term = kTerm,
                       uint64_t generation = 1) {
    proto::AppendAck position;
    position.set_timeline(kTimeline.value);
    position.set_term(term.value);
    position.set_generation(generation);
    position.set_flush_lsn(flush_lsn);
    check_.handle_position(keeper_id, position);
  }

  std::vector<std::string> poll_pinged_keepers() {
    pings_.clear();
    next_poll_time_ = check_.poll(now_);
    std::vector<std::string> keeper_ids;
    keeper_ids.reserve(pings_.size());
    for (const auto& [keeper_id, ping_id] : pings_) keeper_ids.push_back(keeper_id);
    return keeper_ids;
  }

  std::map<std::string, uint64_t> pings_;
  proto::Ping last_ping_;
  int progress_count_ = 0;
  TimePoint now_ = TimePoint() + 1h;
  TimePoint next_poll_time_;
  proto::Configuration configuration_ = make_configuration(1, {"a", "b", "c"});
  TermCheck check_{*this};
  TermCheck::Primary& primary_ = check_.add_primary(kTimeline, kTerm, configuration_);
};

TEST_F(TermCheckTest, SpacesPingsByTheQueueingDelayOnlyWithManyStreams) {
  const auto is_second_ping_delayed = [&](Duration round_trip_time) {
    for (int index = 0; index < 50; ++index) {
      start_check();
      now_ += round_trip_time;
      answer_pings({"a", "b", "c"});
    }
    start_check();
    check_.request_ticket(primary_);
    now_ += 1ms;
    const bool is_delayed = poll_pinged_keepers().empty();
    EXPECT_TRUE(!is_delayed || next_poll_time_ < now_ + round_trip_time);
    return is_delayed;
  };
  EXPECT_FALSE(is_second_ping_delayed(2ms));
  EXPECT_FALSE(is_second_ping_delayed(8ms));
  for (const std::string id : {"d", "e", "f", "g"}) check_.handle_connect(id);
  EXPECT_TRUE(is_second_ping_delayed(8ms));
  EXPECT_FALSE(is_second_ping_delayed(2ms));
}

TEST_F(TermCheckTest, ConfirmsTicketOnlyOnQuorum) {
  const uint64_t ticket = start_check();
  answer_pings({"a"});
  EXPECT_FALSE(primary_.is_confirmed(ticket));
  EXPECT_THAT(check_.list_missing_keepers(primary_, ticket), ElementsAre("b", "c"));
  answer_pings({"c"});
  EXPECT_TRUE(primary_.is_confirmed(ticket));
  EXPECT_EQ(progress_count_, 1);
}

TEST_F(TermCheckTest, IgnoresAnswersToPingsSentBeforeRequest) {
  start_check();
  const uint64_t later_ticket = check_.request_ticket(primary_);
  answer_pings({"a", "b", "c"});
  EXPECT_FALSE(primary_.is_confirmed(later_ticket));
}

TEST_F(TermCheckTest, IgnoresAnswerToPingNeverSent) {
  const uint64_t ticket = check_.request_ticket(primary_);
  for (const std::string id : {"a", "b"}) check_.handle_pong(id, ticket, now_);
  EXPECT_FALSE(primary_.is_confirmed(ticket));
}

TEST_F(TermCheckTest, ToleratesOneKeeperInHigherTerm) {
  check_.handle_state("a", make_state("a", kTerm + 1));
  const uint64_t ticket = start_check();
  answer_pings({"a", "b"});
  EXPECT_FALSE(primary_.is_confirmed(ticket));
  answer_pings({"c"});
  EXPECT_TRUE(primary_.is_confirmed(ticket));
  EXPECT_FALSE(primary_.is_fenced());
}

TEST_F(TermCheckTest, FencesWhenMajorityPromisedHigherTerm) {
  const uint64_t ticket = start_check();
  for (const std::string id : {"a", "b"}) check_.handle_state(id, make_state(id, kTerm + 1));
  answer_pings({"a", "b", "c"});
  EXPECT_TRUE(primary_.is_fenced());
  EXPECT_FALSE(primary_.is_confirmed(ticket));
  EXPECT_THAT(poll_pinged_keepers(), IsEmpty());
}

TEST_F(TermCheckTest, FencesWhenOneKeeperReportsLaterWriter) {
  proto::LogState state = make_state("a", kTerm + 1);
  state.mutable_writer()->set_term(state.term());
  check_.handle_state("a", state);
  EXPECT_TRUE(primary_.is_fenced());
}

TEST_F(TermCheckTest, ReconnectClearsAffirmation) {
  check_.handle_disconnect("a");
  check_.handle_connect("a");
  const uint64_t ticket = start_check();
  answer_pings({"a", "b"});
  EXPECT_FALSE(primary_.is_confirmed(ticket));
}

TEST_F(TermCheckTest, AnswerDoesNotAffirmLaterState) {
  proto::LogState recovering = make_state("a");
  recovering.set_status(proto::LogState::RECOVERING);
  check_.handle_state("a", recovering);
  const uint64_t ticket = start_check();
  answer_pings({"a"});
  check_.handle_state("a", make_state("a"));
  answer_pings({"b"});
  EXPECT_FALSE(primary_.is_confirmed(ticket));

  answer_pings(poll_pinged_keepers());
  EXPECT_TRUE(primary_.is_confirmed(ticket));
}

TEST_F(TermCheckTest, IgnoresSupersededIncarnation) {
  proto::LogState state = make_state("b");
  (*state.mutable_incarnations())["a"] = 2;
  check_.handle_state("b", state);
  const uint64_t ticket = start_check();
  answer_pings({"a", "b"});
  EXPECT_FALSE(primary_.is_confirmed(ticket));
}

TEST_F(TermCheckTest, JointConfigurationNeedsBothMajorities) {
  configuration_ = make_configuration(2, {"a", "b", "c"}, {"b", "c", "d"});
  for (const std::string id : {"a", "b"}) check_.handle_state(id, make_state(id));
  ASSERT_NE(check_.get_watch_table().find_keeper("d"), nullptr);
  check_.handle_connect("d");
  check_.handle_state("d", make_state("d"));
  const uint64_t ticket = start_check();
  // c is still in the earlier generation.
  answer_pings({"a", "b", "c"});
  EXPECT_FALSE(primary_.is_confirmed(ticket));
  answer_pings({"d"});
  EXPECT_TRUE(primary_.is_confirmed(ticket));
}

TEST_F(TermCheckTest, PingsQuorumFirstAndAllVotersWhenLate) {
  const uint64_t ticket = check_.request_ticket(primary_);
  ASSERT_THAT(poll_pinged_keepers(), ElementsAre("a", "b"));
  answer_pings({"a"});
  EXPECT_THAT(poll_pinged_keepers(), IsEmpty());
  ASSERT_LE(next_poll_time_, now_ + 1ms);

  now_ = next_poll_time_;
  ASSERT_THAT(poll_pinged_keepers(), ElementsAre("a", "b", "c"));
  answer_pings({"a", "c"});
  EXPECT_TRUE(primary_.is_confirmed(ticket));

  check_.request_ticket(primary_);
  EXPECT_THAT(poll_pinged_keepers(), testing::UnorderedElementsAre("a", "c"));
}

TEST_F(TermCheckTest, RequestsDuringAnUnansweredRoundShareTheNextRound) {
  check_.request_ticket(primary_);
  poll_pinged_keepers();
  const uint64_t ticket = check_.request_ticket(primary_);
  EXPECT_THAT(poll_pinged_keepers(), IsEmpty());
  EXPECT_EQ(check_.request_ticket(primary_), ticket);
  ASSERT_EQ(next_poll_time_, now_ + 250us);

  now_ = next_poll_time_;
  const std::vector<std::string> keeper_ids = poll_pinged_keepers();
  answer_pings(keeper_ids);
  EXPECT_TRUE(primary_.is_confirmed(ticket));
  EXPECT_EQ(check_.poll(now_), TimePoint::max());
}

TEST_F(TermCheckTest, PingsEveryVoterOnlyWithManyRoundsInFlight) {
  for (int sample_index = 0; sample_index < 50; ++sample_index) {
    start_check();
    now_ += 3ms;
    answer_pings({"a", "b", "c"});
  }
  const auto count_pings_after = [&](Duration interval) {
    now_ += interval;
    check_.request_ticket(primary_);
    return poll_pinged_keepers().size();
  };
  EXPECT_EQ(count_pings_after(1ms), 2);
  EXPECT_EQ(count_pings_after(1ms), 2);
  EXPECT_EQ(count_pings_after(300us), 3);
}

TEST_F(TermCheckTest, SingleClientNeverWaitsForARound) {
  for (int index = 0; index < 20; ++index) {
    const uint64_t ticket = check_.request_ticket(primary_);
    answer_pings(poll_pinged_keepers());
    ASSERT_TRUE(primary_.is_confirmed(ticket));
  }
  EXPECT_THAT(last_ping_.timelines(), ElementsAre(kTimeline.value));
}

TEST_F(TermCheckTest, CommitsThePositionOfAQuorum) {
  check_.request_commit(primary_, Lsn(200));
  report_position("a", 300);
  EXPECT_FALSE(primary_.is_committed(Lsn(1)));
  report_position("b", 200);
  EXPECT_EQ(primary_.get_commit_lsn(), Lsn(200));
  EXPECT_EQ(progress_count_, 1);
}

TEST_F(TermCheckTest, IgnoresAPositionOfAnotherTermOrGeneration) {
  report_position("a", 300);
  report_position("b", 300, Term(6));
  report_position("b", 300, Term(8));
  report_position("c", 300, kTerm, 2);
  EXPECT_EQ(primary_.get_commit_lsn(), Lsn());
}

TEST_F(TermCheckTest, IgnoresThePositionOfASupersededIncarnation) {
  report_position("a", 300);
  proto::LogState state = make_state("b");
  (*state.mutable_incarnations())["a"] = 2;
  check_.handle_state("b", state);
  report_position("b", 300);
  EXPECT_EQ(primary_.get_commit_lsn(), Lsn());

  // The new incarnation is eligible, but not with its predecessor's position.
  state.set_keeper_id("a");
  check_.handle_state("a", state);
  report_position("b", 310);
  EXPECT_EQ(primary_.get_commit_lsn(), Lsn());
}

TEST_F(TermCheckTest, AsksEveryVoterForALateCommit) {
  check_.request_ticket(primary_);
  answer_pings(poll_pinged_keepers());
  check_.request_commit(primary_, Lsn(200));
  EXPECT_THAT(poll_pinged_keepers(), IsEmpty());
  ASSERT_LT(next_poll_time_, now_ + kReportDuration);
  now_ = next_poll_time_;
  EXPECT_THAT(poll_pinged_keepers(), ElementsAre("a", "b", "c"));

  check_.handle_commit_lsn(primary_, Lsn(200));
  EXPECT_TRUE(primary_.is_committed(Lsn(200)));
  EXPECT_EQ(check_.poll(now_), TimePoint::max());
}

TEST_F(TermCheckTest, AsksEveryVoterForALateCommitDuringContinuousReads) {
  check_.request_ticket(primary_);
  answer_pings(poll_pinged_keepers());
  check_.request_commit(primary_, Lsn(200));
  size_t max_pinged_count = 0;
  for (const TimePoint end_time = now_ + kReportDuration; now_ <= end_time; now_ += 1ms) {
    check_.request_ticket(primary_);
    answer_pings(poll_pinged_keepers());
    max_pinged_count = std::max(max_pinged_count, pings_.size());
  }
  EXPECT_EQ(max_pinged_count, 3);
}

TEST_F(TermCheckTest, RemovingLastPrimaryStopsWatching) {
  check_.request_ticket(primary_);
  check_.remove_primary(primary_);
  EXPECT_EQ(check_.get_watch_table().find_keeper("a"), nullptr);
  EXPECT_THAT(poll_pinged_keepers(), IsEmpty());
}

}  // namespace
}  // namespace baton::consensus

#include "consensus/election.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "consensus/term_history.h"

namespace baton::consensus {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kRetransmissionTimeout = 500ms;
/// How long a vote waits for further answers after a split, or for a quorum without a stalled donor.
constexpr Duration kRemainingAnswerTimeout = 1s;

LogPosition get_position(const proto::LogState& state) {
  return {Term(state.last_log_term()), Lsn(state.flush_lsn())};
}

}  // namespace

Election::Election(ElectionParameters parameters)
    : retained_term_count_(parameters.retained_term_count), view_(std::move(parameters.configuration)) {
  request_.set_timeline(parameters.timeline.value);
  request_.set_nonce(parameters.nonce);
  select_term_above(std::max(parameters.known_term, parameters.replaces_term));
  request_.set_replaces_term(parameters.replaces_term.value);
  start_round();
}

std::vector<Election::Request> Election::take_requests(TimePoint now) {
  std::vector<Request> requests;
  if (!is_finished() && now >= decision_time_) count_answers(now);
  if (is_finished()) return requests;
  for (auto& [keeper_id, voter] : voters_) {
    if (has_final_answer(keeper_id) || now < voter.send_time) continue;
    voter.send_time = now + kRetransmissionTimeout;
    requests.push_back({voter.keeper, request_});
  }
  return requests;
}

void Election::handle_reply(const Request& request, const proto::VoteReply& reply, TimePoint now) {
  const proto::LogState& state = reply.state();
  if (!is_current(request) || state.keeper_id() != request.keeper.id() ||
      has_final_answer(state.keeper_id())) {
    return;
  }
  handle_error(request, now);
  view_.update_state(state);
  const bool is_term_taken = phase_ == Phase::kPreVote && state.term() >= request_.term();
  if (is_term_taken) select_term_above(Term(state.term()));
  const bool is_new_generation = get_configuration().generation() != request_.configuration().generation();
  if (is_new_generation && phase_ == Phase::kVote) {
    // Another candidate may have won this term among the old members, while new members hold it for this
    // nonce. A membership change carries over only the term, so those votes must not be used again.
    request_.set_replaces_term(std::max(request_.replaces_term(), request_.term()));
    select_term_above(get_term());
  }
  if (is_term_taken || is_new_generation) {
    start_round();
    return;
  }
  // An ineligible keeper may become eligible later, so its answer is neither a grant nor a refusal.
  const bool is_eligible = view_.find_eligible_state(state.keeper_id()) != nullptr;
  voters_.at(state.keeper_id()).answer =
      !is_eligible ? Answer::kNone : (reply.is_granted() ? Answer::kGranted : Answer::kRefused);
  count_answers(now);
}

void Election::handle_error(const Request& request, TimePoint now) {
  if (!is_current(request)) return;
  TimePoint& send_time = voters_.at(request.keeper.id()).send_time;
  send_time = std::min(send_time, now + kRetryDelay);
}

TimePoint Election::get_next_deadline() const {
  if (is_finished()) return TimePoint::max();
  TimePoint deadline = decision_time_;
  for (const auto& [keeper_id, voter] : voters_) {
    if (!has_final_answer(keeper_id)) deadline = std::min(deadline, voter.send_time);
  }
  return deadline;
}

proto::AttachRequest Election::make_attach_request(const std::string& agent_id) const {
  BATON_CHECK(phase_ == Phase::kWon);
  proto::AttachRequest attach;
  const proto::LogState* donor = &find_donor();
  for (const auto& [keeper_id, voter] : voters_) {
    if (!has_granted(keeper_id)) continue;
    const proto::LogState* state = view_.find_state(keeper_id);
    // A term that fails to start must not make its successor forget the version.
    if (state->writer().credentials_version() > attach.writer().credentials_version())
      attach.mutable_writer()->set_credentials_version(state->writer().credentials_version());
  }
  attach.set_timeline(request_.timeline());
  attach.set_nonce(request_.nonce());
  *attach.mutable_configuration() = get_configuration();
  *attach.mutable_history() = donor->history();
  proto::TermStart& term_start = *attach.add_history();
  term_start.set_term(request_.term());
  term_start.set_nonce(request_.nonce());
  term_start.set_start_lsn(donor->flush_lsn());
  // Only the terms show whether a restored log has the same WAL that is not archived yet.
  if (attach.history_size() > 2 * retained_term_count_)
    compact_history(*attach.mutable_history(), Lsn(std::min(donor->commit_lsn(), donor->uploaded_lsn())),
                    retained_term_count_);
  attach.mutable_writer()->set_term(request_.term());
  attach.mutable_writer()->set_phase(proto::Writer::STARTING);
  attach.mutable_writer()->set_agent_id(agent_id);
  return attach;
}

bool Election::is_current(const Request& request) const {
  return !is_finished() && request.message.term() == request_.term() &&
         request.message.is_pre_vote() == request_.is_pre_vote() &&
         request.message.configuration().generation() == request_.configuration().generation();
}

bool Election::has_granted(const std::string& keeper_id) const {
  return voters_.at(keeper_id).answer == Answer::kGranted && view_.find_eligible_state(keeper_id) != nullptr;
}

bool Election::has_final_answer(const std::string& keeper_id) const {
  return has_granted(keeper_id) && std::ranges::none_of(view_.find_state(keeper_id)->excluded_keeper_ids(),
                                                        [&](const std::string& excluded_id) {
                                                          return voters_.contains(excluded_id) &&
                                                                 has_granted(excluded_id);
                                                        });
}

void Election::select_term_above(Term term) {
  request_.set_term(std::min(term.value, kFinalTerm.value - 1) + 1);
  if (get_term() == kFinalTerm) phase_ = Phase::kLost;
}

void Election::start_round() {
  *request_.mutable_configuration() = get_configuration();
  request_.set_is_pre_vote(phase_ == Phase::kPreVote);
  voters_.clear();
  decision_time_ = TimePoint::max();
  for (const proto::NodeAddress& keeper : list_keepers(get_configuration())) {
    if (is_voter(get_configuration(), keeper.id())) voters_[keeper.id()].keeper = keeper;
  }
}

void Election::count_answers(TimePoint now) {
  const auto is_refused = [&](const std::string& keeper_id) {
    return voters_.at(keeper_id).answer == Answer::kRefused;
  };
  // Any other refusal, as from a full keeper, would recur in a new election, and so would a slow answer.
  const auto has_voted_for_rival = [&](const auto& voter) {
    return is_refused(voter.first) && view_.find_state(voter.first)->term() >= request_.term();
  };
  if (view_.has_permitted_quorum([&](const std::string& keeper_id) { return has_granted(keeper_id); })) {
    if (phase_ == Phase::kPreVote) {
      phase_ = Phase::kVote;
      return start_round();
    }
    if (try_omit_stalled_donors() || now >= decision_time_) phase_ = Phase::kWon;
  } else if (!has_quorum(get_configuration(), std::not_fn(is_refused)) || now >= decision_time_) {
    phase_ = Phase::kLost;
  } else if (phase_ == Phase::kPreVote || std::ranges::none_of(voters_, has_voted_for_rival)) {
    return;
  }
  // The keeper that would decide a split vote may be down.
  decision_time_ = std::min(decision_time_, now + kRemainingAnswerTimeout);
}

const proto::LogState& Election::find_donor() const {
  const proto::LogState* donor = nullptr;
  for (const auto& [keeper_id, voter] : voters_) {
    if (!has_granted(keeper_id)) continue;
    const proto::LogState* state = view_.find_state(keeper_id);
    if (donor == nullptr || get_position(*state) > get_position(*donor)) donor = state;
  }
  return *donor;
}

bool Election::try_omit_stalled_donors() {
  const proto::LogState& donor = find_donor();
  const bool ends_in_empty_term =
      !donor.history().empty() && donor.history().rbegin()->start_lsn() == donor.flush_lsn();
  if (!ends_in_empty_term || donor.commit_lsn() >= donor.flush_lsn()) return true;
  const auto is_donor = [&, position = get_position(donor)](const std::string& keeper_id) {
    const proto::LogState* state = view_.find_state(keeper_id);
    return voters_.at(keeper_id).answer != Answer::kNone && get_position(*state) == position;
  };
  if (!view_.has_permitted_quorum([&](const std::string& id) { return has_granted(id) && !is_donor(id); })) {
    return !has_quorum(get_configuration(), [&](const std::string& keeper_id) {
      return !is_donor(keeper_id) && voters_.at(keeper_id).answer != Answer::kRefused;
    });
  }
  // The votes of any quorum decide an election.
  for (auto& [keeper_id, voter] : voters_) {
    if (is_donor(keeper_id)) voter.answer = Answer::kOmitted;
  }
  return true;
}

}  // namespace baton::consensus

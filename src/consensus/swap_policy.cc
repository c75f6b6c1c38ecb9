#include "consensus/swap_policy.h"

#include <algorithm>

namespace baton::consensus {
namespace {

constexpr uint32_t kMaxTimeoutDoublingCount = 5;
constexpr uint32_t kMaxRetryDelayFactor = 8;
constexpr uint32_t kMaxJitterDoublingCount = 3;
constexpr uint32_t kMinRetryDelayMs = 50;

bool is_silent(const proto::LogState& state) { return state.is_writer_silent(); }

bool is_stopped(const proto::LogState& state) {
  return state.writer().phase() == proto::Writer::NONE || state.writer().phase() == proto::Writer::SUSPENDED;
}

/// Keeps the time since which `condition` has held without interruption.
void track_condition(bool condition, TimePoint now, std::optional<TimePoint>& start) {
  start = condition ? std::optional(start.value_or(now)) : std::nullopt;
}

}  // namespace

const proto::Writer* find_ready_writer(const QuorumView& view) {
  const proto::Writer* writer = find_latest_writer(view);
  if (writer == nullptr || writer->phase() != proto::Writer::READY) return nullptr;
  const bool is_live = view.has_quorum(
      [&](const proto::LogState& state) { return state.term() == writer->term() && !is_silent(state); });
  return is_live ? writer : nullptr;
}

Term get_highest_term(const QuorumView& view) {
  Term term;
  for (const auto& [keeper_id, state] : view.get_states()) term = std::max(term, Term(state.term()));
  return term;
}

void SwapPolicy::request_primary(Term replaces_term, std::string reason, TimePoint expiry,
                                 DrainOptions drain) {
  const auto get_priority = [](const Demand& demand) {
    return std::tuple(demand.replaces_term, !demand.drain.is_optional, -demand.drain.timeout);
  };
  Demand demand{replaces_term, std::move(reason), request_ ? std::max(request_->expiry, expiry) : expiry,
                drain};
  if (request_ && get_priority(*request_) >= get_priority(demand)) {
    request_->expiry = demand.expiry;
  } else {
    request_ = std::move(demand);
  }
}

std::optional<SwapPolicy::Decision> SwapPolicy::evaluate(const QuorumView& view, TimePoint now) {
  observe_keepers(view, now);
  next_deadline_ = request_ ? request_->expiry : TimePoint::max();
  std::optional<Plan> plan = is_attempt_running_ ? std::nullopt : make_plan(view);
  if (!plan) return std::nullopt;
  const TimePoint due_time = std::max(plan->due_time, retry_time_);
  if (now < due_time) {
    next_deadline_ = std::min(next_deadline_, due_time);
    return std::nullopt;
  }
  is_attempt_running_ = true;
  return Decision{
      .replaces_term = plan->demand.replaces_term,
      .start_timeout = options_.start_timeout * (1 << std::min(failure_count_, kMaxTimeoutDoublingCount)),
      .reason = std::move(plan->demand.reason),
      .is_planned = find_live_term(view).has_value(),
      .drain = plan->demand.drain};
}

void SwapPolicy::handle_start_success(Term term) {
  is_attempt_running_ = false;
  running_term_ = term;
  retry_jitter_ = {};
  failed_term_.reset();
  failure_count_ = unelected_count_ = lost_election_count_ = 0;
  if (request_ && request_->replaces_term < term) request_.reset();
}

void SwapPolicy::handle_start_failure(std::optional<Term> elected_term, const Status& cause, TimePoint now) {
  is_attempt_running_ = false;
  // The old primary still serves, so the requester decides whether another attempt is worthwhile.
  if (!elected_term && request_ && request_->drain.timeout > 0s) request_.reset();
  // The random part separates candidates that split the vote. Their next attempt waits for the keepers
  // to report silence, which they all see at once, so it also applies from then. It grows until it exceeds
  // the round trip.
  const uint32_t doubling_count = std::min(lost_election_count_, kMaxJitterDoublingCount);
  retry_jitter_ = std::chrono::milliseconds(random_() % (2 * kMinRetryDelayMs << doubling_count));
  lost_election_count_ = !elected_term && absl::IsAborted(cause) ? lost_election_count_ + 1 : 0;
  retry_time_ = now + std::chrono::milliseconds(kMinRetryDelayMs) + retry_jitter_;
  if (elected_term)
    failed_term_ = {*elected_term, fmt::format("term {} failed to start: {}", *elected_term, cause)};
  if (absl::IsAborted(cause)) return;
  if (!elected_term) {
    retry_time_ += options_.rank_delay * std::min(++unelected_count_, kMaxRetryDelayFactor);
    return;
  }
  if (++failure_count_ > 1 || absl::IsDeadlineExceeded(cause)) {
    retry_time_ += options_.failure_backoff * std::min(failure_count_, 3U);
  }
}

void SwapPolicy::handle_writer_end(Term term, const Status& cause) {
  if (running_term_ == term) running_term_.reset();
  if (cause.ok() || (failed_term_ && failed_term_->replaces_term > term)) return;
  failed_term_ = {term, std::string(cause.message())};
}

void SwapPolicy::observe_keepers(const QuorumView& view, TimePoint now) {
  track_condition(view.has_quorum(is_silent), now, silence_start_);
  track_condition(running_term_ && std::ranges::any_of(view.get_states(),
                                                       [&](const auto& entry) {
                                                         return view.find_eligible_state(entry.first) !=
                                                                    nullptr &&
                                                                entry.second.term() > running_term_->value;
                                                       }),
                  now, higher_term_start_);

  const std::optional<Term> live_term = find_live_term(view);
  if (request_ && (now >= request_->expiry || live_term > request_->replaces_term)) request_.reset();
  if (live_term && !request_ && !is_attempt_running_ && live_term != running_term_) {
    failed_term_.reset();
    failure_count_ = unelected_count_ = lost_election_count_ = 0;
    retry_time_ = TimePoint::min();
    retry_jitter_ = {};
  }
}

std::optional<SwapPolicy::Plan> SwapPolicy::make_plan(const QuorumView& view) const {
  if (failed_term_ && view.has_quorum([&](const proto::LogState& state) {
        return state.term() <= failed_term_->replaces_term.value;
      })) {
    return Plan{TimePoint::min(), *failed_term_};
  }
  // Every candidate sees the silence, so even a request waits for this agent's rank.
  if (const auto rank = silence_start_ ? get_rank(view) : std::nullopt) {
    return Plan{*silence_start_ + options_.rank_delay * *rank + retry_jitter_,
                request_.value_or(
                    Demand{Term(), fmt::format("the holder of term {} is silent", get_highest_term(view))})};
  }
  const auto is_replaceable = [&](Term replaces_term) {
    return view.has_quorum([&](const proto::LogState& state) {
      return state.term() <= replaces_term.value || is_silent(state) || is_stopped(state);
    });
  };
  if (request_ && is_replaceable(request_->replaces_term)) return Plan{TimePoint::min(), *request_};
  if (higher_term_start_ && is_replaceable(*running_term_)) {
    return Plan{*higher_term_start_ + options_.higher_term_delay,
                {*running_term_, fmt::format("a keeper was left in term {}", get_highest_term(view))}};
  }
  return std::nullopt;
}

std::optional<Term> SwapPolicy::find_live_term(const QuorumView& view) const {
  const proto::Writer* writer = find_ready_writer(view);
  if (writer == nullptr || (failed_term_ && writer->term() <= failed_term_->replaces_term.value))
    return std::nullopt;
  return Term(writer->term());
}

std::optional<size_t> SwapPolicy::get_rank(const QuorumView& view) const {
  const auto position = std::ranges::find(candidates_, agent_id_);
  if (position == candidates_.end()) return std::nullopt;
  // The silent writer's agent has probably failed with it, so it ranks last.
  const std::string& silent_agent_id = find_latest_writer(view)->agent_id();
  if (silent_agent_id == agent_id_) return candidates_.size() - 1;
  return position - candidates_.begin() - std::count(candidates_.begin(), position, silent_agent_id);
}

}  // namespace baton::consensus

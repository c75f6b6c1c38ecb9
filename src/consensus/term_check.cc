#include "consensus/term_check.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace baton::consensus {
namespace {

constexpr size_t kMaxUnansweredPingCount = 32;
/// A quorum is late after twice its expected delay plus this margin, and after the maximum at the latest.
constexpr Duration kFallbackMargin = 500us;
constexpr Duration kMaxFallbackDelay = 50ms;
constexpr int kRoundTripSmoothingFactor = 8;

/// Returns the keeper's state if it allows the keeper to confirm `term`, or null.
const proto::LogState* find_confirming_state(const QuorumView& view, const std::string& keeper_id,
                                             Term term) {
  const proto::LogState* state = view.find_counting_state(keeper_id);
  return state != nullptr && Term(state->term()) <= term ? state : nullptr;
}

}  // namespace

bool is_term_fenced(const QuorumView& view, Term term) {
  // A later writer attaches only after a quorum has voted for it.
  const bool has_later_writer = std::ranges::any_of(
      view.get_states(), [&](const auto& entry) { return Term(entry.second.writer().term()) > term; });
  return has_later_writer || !has_quorum(view.get_configuration(), [&](const std::string& keeper_id) {
           const proto::LogState* state = view.find_state(keeper_id);
           return state == nullptr || Term(state->term()) <= term;
         });
}

TermCheck::TermCheck(Output& output)
    : output_(output), watch_table_([&output](const auto& keeper_id, const auto& request) {
        output.send_watch(keeper_id, request);
      }) {}

TermCheck::Primary& TermCheck::add_primary(TimelineId timeline, Term term,
                                           const proto::Configuration& configuration) {
  if (watch_table_.watch(timeline, configuration)) handle_view_change(timeline, nullptr);
  const auto [entry, is_new] = primaries_.try_emplace({timeline, term});
  Primary& primary = entry->second;
  if (is_new) {
    primary.timeline_ = timeline;
    primary.term_ = term;
    primary.view_ = watch_table_.find_view(timeline);
    primary.is_fenced_ = is_term_fenced(*primary.view_, term);
  }
  return primary;
}

void TermCheck::remove_primary(const Primary& primary) {
  const TimelineId timeline = primary.timeline_;
  std::erase(waiting_primaries_, &primary);
  primaries_.erase({timeline, primary.term_});
  const auto remaining = primaries_.lower_bound({timeline, Term()});
  if (remaining == primaries_.end() || remaining->first.first != timeline) watch_table_.unwatch(timeline);
}

void TermCheck::handle_commit_lsn(Primary& primary, Lsn lsn) {
  if (lsn <= primary.commit_lsn_) return;
  if (std::exchange(primary.commit_lsn_, lsn) < primary.requested_commit_lsn_)
    output_.report_progress(primary);
}

void TermCheck::handle_connect(const std::string& keeper_id) {
  streams_[keeper_id] = Stream();
  const WatchTable::Keeper* keeper = watch_table_.find_keeper(keeper_id);
  if (keeper != nullptr) output_.send_watch(keeper_id, keeper->make_initial_request());
}

void TermCheck::handle_state(const std::string& keeper_id, const proto::LogState& state) {
  if (streams_.contains(keeper_id) && watch_table_.update_state(keeper_id, state)) {
    handle_view_change(TimelineId(state.timeline()), &keeper_id);
  }
}

void TermCheck::handle_disconnect(const std::string& keeper_id) {
  streams_.erase(keeper_id);
  for (const TimelineId timeline : watch_table_.clear_states(keeper_id))
    handle_view_change(timeline, nullptr);
}

/// `keeper_id` is null unless that keeper sent a new state.
void TermCheck::handle_view_change(TimelineId timeline, const std::string* keeper_id) {
  for (auto entry = primaries_.lower_bound({timeline, Term()});
       entry != primaries_.end() && entry->first.first == timeline; ++entry) {
    Primary& primary = entry->second;
    if (keeper_id != nullptr) primary.stale_ping_ids_[*keeper_id] = streams_.at(*keeper_id).answered_ping_id;
    // The pings in flight may no longer reach a quorum of the changed view.
    primary.pinged_ticket_ = 0;
    if (primary.is_fenced_ || !is_term_fenced(*primary.view_, primary.term_)) continue;
    primary.is_fenced_ = true;
    primary.is_waiting_ = false;
    std::erase(waiting_primaries_, &primary);
    output_.report_progress(primary);
  }
}

std::optional<uint64_t> TermCheck::get_affirming_ping_id(const Primary& primary,
                                                         const std::string& keeper_id) const {
  const auto stream = streams_.find(keeper_id);
  if (stream == streams_.end() ||
      find_confirming_state(*primary.view_, keeper_id, primary.term_) == nullptr) {
    return std::nullopt;
  }
  const uint64_t ping_id = stream->second.answered_ping_id;
  const auto stale_ping_id = primary.stale_ping_ids_.find(keeper_id);
  if (stale_ping_id != primary.stale_ping_ids_.end() && ping_id <= stale_ping_id->second) return std::nullopt;
  return ping_id;
}

void TermCheck::handle_pong(const std::string& keeper_id, uint64_t ping_id, TimePoint now) {
  const auto entry = streams_.find(keeper_id);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  const auto ping = std::ranges::find(stream.unanswered_pings, ping_id, &SentPing::id);
  if (ping == stream.unanswered_pings.end()) return;
  stream.round_trip_time += (now - ping->send_time - stream.round_trip_time) / kRoundTripSmoothingFactor;
  stream.unanswered_pings.erase(stream.unanswered_pings.begin(), ping + 1);
  stream.answered_ping_id = ping_id;

  std::erase_if(waiting_primaries_, [&](Primary* primary) {
    const auto ticket = get_quorum_value(
        primary->view_->get_configuration(),
        [&](const std::string& voter_id) { return get_affirming_ping_id(*primary, voter_id); });
    if (ticket > primary->confirmed_ticket_) {
      primary->confirmed_ticket_ = *ticket;
      primary->is_waiting_ = *ticket < primary->requested_ticket_;
      if (*ticket >= primary->pinged_ticket_) primary->fallback_time_ = TimePoint::max();
      output_.report_progress(*primary);
    }
    return !primary->is_waiting_;
  });
}

TimePoint TermCheck::poll(TimePoint now) {
  const bool is_round_allowed = now >= next_round_time_;
  bool has_round = false;
  TimePoint next_time = TimePoint::max();
  for (Primary* primary : waiting_primaries_) {
    const bool needs_ping =
        primary->requested_ticket_ > primary->pinged_ticket_ || now >= primary->fallback_time_;
    if (needs_ping && is_round_allowed) {
      select_keepers(*primary, now);
      has_round = true;
    }
    next_time =
        std::min(next_time, needs_ping && !is_round_allowed ? next_round_time_ : primary->fallback_time_);
  }
  if (has_round) {
    send_round(now);
    next_round_time_ = now + round_interval_;
  }
  return next_time;
}

void TermCheck::select_keepers(Primary& primary, TimePoint now) {
  const proto::Configuration& configuration = primary.view_->get_configuration();
  const Duration expected_delay = std::max(select_majority(primary, configuration.members(), now),
                                           select_majority(primary, configuration.new_members(), now));
  if (now >= primary.fallback_time_ || expected_delay == Duration::max()) {
    for (auto& [keeper_id, stream] : streams_) stream.is_selected |= is_voter(configuration, keeper_id);
  }
  primary.pinged_ticket_ = next_ping_id_;
  // Continuous requests keep postponing the fallback, but each round avoids late keepers by itself.
  primary.fallback_time_ = now + kFallbackMargin + 2 * std::min(expected_delay, kMaxFallbackDelay / 2);
}

/// Returns the expected delay of the slowest selected member, or Duration::max() without a majority.
Duration TermCheck::select_majority(const Primary& primary, const Members& members, TimePoint now) {
  if (members.empty()) return Duration::zero();
  absl::InlinedVector<std::pair<Duration, Stream*>, 8> candidates;
  for (const proto::NodeAddress& member : members) {
    const auto stream = streams_.find(member.id());
    if (stream == streams_.end() ||
        find_confirming_state(*primary.view_, member.id(), primary.term_) == nullptr) {
      continue;
    }
    // A keeper that this round pings anyway costs nothing, so it wins unless it is much slower.
    const Duration delay = stream->second.estimate_delay(now);
    candidates.emplace_back(stream->second.is_selected ? delay : delay + delay / 2, &stream->second);
  }
  const size_t majority_count = members.size() / 2 + 1;
  if (candidates.size() < majority_count) return Duration::max();
  for (size_t index = 0; index < majority_count; ++index) {
    const auto next = candidates.begin() + index;
    std::iter_swap(next, std::min_element(next, candidates.end(), [](const auto& left, const auto& right) {
                     return left.first < right.first;
                   }));
    next->second->is_selected = true;
  }
  return candidates[majority_count - 1].second->estimate_delay(now);
}

Duration TermCheck::Stream::estimate_delay(TimePoint now) const {
  return unanswered_pings.empty() ? round_trip_time
                                  : std::max(round_trip_time, now - unanswered_pings.front().send_time);
}

void TermCheck::ping_all_keepers(TimePoint now) {
  for (auto& [keeper_id, stream] : streams_) stream.is_selected = true;
  for (Primary* primary : waiting_primaries_) select_keepers(*primary, now);
  send_round(now);
}

void TermCheck::send_round(TimePoint now) {
  const uint64_t ping_id = next_ping_id_++;
  for (auto& [keeper_id, stream] : streams_) {
    if (!std::exchange(stream.is_selected, false) ||
        stream.unanswered_pings.size() == kMaxUnansweredPingCount) {
      continue;
    }
    stream.unanswered_pings.push_back({.id = ping_id, .send_time = now});
    output_.send_ping(keeper_id, ping_id);
  }
}

std::vector<std::string> TermCheck::list_missing_keepers(const Primary& primary, uint64_t ticket) const {
  std::vector<std::string> keeper_ids;
  const proto::Configuration& configuration = primary.view_->get_configuration();
  for (const proto::NodeAddress& keeper : list_keepers(configuration)) {
    if (is_voter(configuration, keeper.id()) && get_affirming_ping_id(primary, keeper.id()) < ticket) {
      keeper_ids.push_back(keeper.id());
    }
  }
  return keeper_ids;
}

}  // namespace baton::consensus

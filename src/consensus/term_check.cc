#include "consensus/term_check.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace baton::consensus {
namespace {

constexpr size_t kMaxUnansweredPingCount = 64;
/// A quorum is late after twice its expected delay plus this margin, and after the maximum at the latest.
constexpr Duration kFallbackMargin = 500us;
constexpr Duration kMaxFallbackDelay = 50ms;
constexpr int kSmoothingFactor = 8;
/// Rounds are spaced by this much for each further request that they serve, so that a single client never
/// waits.
constexpr Duration kRoundIntervalPerTicket = 50us;
constexpr Duration kMaxRoundInterval = 250us;
constexpr Duration kReportRenewalInterval = kReportDuration / 2;
/// With this many commits in a renewal interval, reports serve several commits each. Every voter then
/// reports, so that no commit waits for one slow disk.
constexpr int kBusyCommitCount = 4;
constexpr Duration kAllPositionsInterval = 500ms;

/// Returns the keeper's state if it allows the keeper to confirm `term`, or null.
const proto::LogState* find_confirming_state(const QuorumView& view, const std::string& keeper_id,
                                             Term term) {
  const proto::LogState* state = view.find_eligible_state(keeper_id);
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
                                           const proto::Configuration& configuration, std::string_view zone) {
  if (watch_table_.watch(timeline, configuration)) handle_view_change(timeline, nullptr);
  const auto [entry, is_new] = primaries_.try_emplace({timeline, term});
  Primary& primary = entry->second;
  if (is_new) {
    primary.timeline_ = timeline;
    primary.term_ = term;
    primary.zone_ = zone;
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

void TermCheck::update_configuration(TimelineId timeline, const proto::Configuration& configuration) {
  if (watch_table_.find_view(timeline) != nullptr && watch_table_.watch(timeline, configuration))
    handle_view_change(timeline, nullptr);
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
    if (keeper_id != nullptr)
      primary.affirmations_[*keeper_id] = {.stale_ping_id = streams_.at(*keeper_id).answered_ping_id};
    // The pings in flight may no longer reach a quorum of the changed view.
    primary.pinged_ticket_ = 0;
    primary.fallback_time_ = TimePoint::max();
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
  const auto affirmation = primary.affirmations_.find(keeper_id);
  if (affirmation != primary.affirmations_.end() && ping_id <= affirmation->second.stale_ping_id)
    return std::nullopt;
  return ping_id;
}

void TermCheck::handle_pong(const std::string& keeper_id, uint64_t ping_id, TimePoint now) {
  const auto entry = streams_.find(keeper_id);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  const auto ping = std::ranges::find(stream.unanswered_pings, ping_id, &SentPing::id);
  if (ping == stream.unanswered_pings.end()) return;
  stream.round_trip_time += (now - ping->send_time - stream.round_trip_time) / kSmoothingFactor;
  stream.unanswered_pings.erase(stream.unanswered_pings.begin(), ping + 1);
  stream.answered_ping_id = ping_id;

  for (Primary* primary : waiting_primaries_) {
    if (!primary->awaits_ticket()) continue;
    const auto ticket = get_quorum_value(
        primary->view_->get_configuration(),
        [&](const std::string& voter_id) { return get_affirming_ping_id(*primary, voter_id); });
    if (!ticket || *ticket <= primary->confirmed_ticket_) continue;
    primary->confirmed_ticket_ = *ticket;
    if (*ticket >= primary->pinged_ticket_ || !primary->awaits_ticket())
      primary->fallback_time_ = TimePoint::max();
    output_.report_progress(*primary);
  }
}

void TermCheck::handle_position(const std::string& keeper_id, const proto::AppendAck& position) {
  const auto entry = primaries_.find({TimelineId(position.timeline()), Term(position.term())});
  if (entry == primaries_.end()) return;
  Primary& primary = entry->second;
  const proto::Configuration& configuration = primary.view_->get_configuration();
  if (position.generation() != configuration.generation()) return;
  primary.affirmations_[keeper_id].flush_lsn = position.flush_lsn();
  if (primary.is_committed(Lsn(position.flush_lsn()))) return;
  const auto quorum_lsn = primary.view_->get_permitted_quorum_value([&](const std::string& voter_id) {
    const bool is_counted = find_confirming_state(*primary.view_, voter_id, primary.term_) != nullptr;
    return is_counted ? primary.affirmations_[voter_id].flush_lsn : std::nullopt;
  });
  if (quorum_lsn) handle_commit_lsn(primary, Lsn(*quorum_lsn));
}

TimePoint TermCheck::poll(TimePoint now) {
  std::erase_if(waiting_primaries_, [](Primary* primary) {
    primary->is_waiting_ = primary->awaits_ticket() || primary->awaits_commit();
    return !primary->is_waiting_;
  });
  const auto is_due = [&](const Primary* primary) { return get_next_ping_time(*primary) <= now; };
  if (std::ranges::any_of(waiting_primaries_, is_due)) {
    for (Primary* primary : waiting_primaries_) {
      if (primary->requested_ticket_ > primary->pinged_ticket_ || is_due(primary))
        select_keepers(*primary, now);
    }
    send_round(now);
  }
  TimePoint next_time = TimePoint::max();
  for (const Primary* primary : waiting_primaries_)
    next_time = std::min(next_time, get_next_ping_time(*primary));
  return next_time;
}

TimePoint TermCheck::get_next_ping_time(const Primary& primary) const {
  if (primary.awaits_ticket() && primary.requested_ticket_ > primary.pinged_ticket_) {
    const bool has_unanswered_round = primary.fallback_time_ != TimePoint::max();
    return std::max(round_time_ + round_interval_,
                    has_unanswered_round ? primary.ping_time_ + kMaxRoundInterval : TimePoint::min());
  }
  const TimePoint renewal_time =
      primary.awaits_commit() ? primary.ping_time_ + kReportRenewalInterval : TimePoint::max();
  return std::max(round_time_ + round_interval_, std::min(primary.fallback_time_, renewal_time));
}

bool TermCheck::Primary::has_uncommitted_wal() const {
  return awaits_commit() || std::ranges::any_of(affirmations_, [&](const auto& entry) {
           return entry.second.flush_lsn > commit_lsn_.value &&
                  is_voter(view_->get_configuration(), entry.first);
         });
}

/// Starts the next renewal interval if it is due. Returns whether every voter should report in it.
bool TermCheck::Primary::renew_reports(TimePoint now) {
  if (now < renewal_time_ + kReportRenewalInterval) return false;
  renewal_time_ = now;
  const bool is_busy = std::exchange(commit_request_count_, 0) >= kBusyCommitCount;
  const bool is_late = commit_lsn_ < std::exchange(renewal_lsn_, requested_commit_lsn_) ||
                       (awaits_commit() && now >= ping_time_ + kReportRenewalInterval);
  return is_busy || is_late;
}

void TermCheck::select_keepers(Primary& primary, TimePoint now) {
  const proto::Configuration& configuration = primary.view_->get_configuration();
  const Duration expected_delay = std::max(select_majority(primary, configuration.members(), now),
                                           select_majority(primary, configuration.new_members(), now));
  if (primary.renew_reports(now) || now >= primary.fallback_time_ || expected_delay == Duration::max()) {
    for (auto& [keeper_id, stream] : streams_) {
      if (is_voter(configuration, keeper_id)) stream.select(primary.timeline_);
    }
  }
  primary.ping_time_ = now;
  primary.pinged_ticket_ = next_ping_id_;
  // Continuous requests keep postponing the fallback, but each round avoids late keepers by itself.
  if (primary.awaits_ticket())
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
    // A keeper that this round pings anyway costs nothing, and one in the compute's zone syncs first, so
    // these win unless they are much slower.
    const Duration delay = stream->second.estimate_delay(now);
    const bool is_preferred =
        stream->second.is_selected || (!member.zone().empty() && member.zone() == primary.zone_);
    candidates.emplace_back(is_preferred ? delay : delay + delay / 2, &stream->second);
  }
  const size_t majority_count = members.size() / 2 + 1;
  if (candidates.size() < majority_count) return Duration::max();
  for (size_t index = 0; index < majority_count; ++index) {
    const auto next = candidates.begin() + index;
    std::iter_swap(next, std::min_element(next, candidates.end(), [](const auto& left, const auto& right) {
                     return left.first < right.first;
                   }));
    next->second->select(primary.timeline_);
  }
  return candidates[majority_count - 1].second->estimate_delay(now);
}

void TermCheck::Stream::select(TimelineId timeline) {
  is_selected = true;
  if (ping.timelines().empty() || *ping.timelines().rbegin() != timeline.value)
    ping.add_timelines(timeline.value);
}

Duration TermCheck::Stream::estimate_delay(TimePoint now) const {
  return unanswered_pings.empty() ? round_trip_time
                                  : std::max(round_trip_time, now - unanswered_pings.front().send_time);
}

void TermCheck::ping_all_keepers(TimePoint now) {
  const bool requests_all_positions = now >= all_positions_time_ + kAllPositionsInterval;
  if (requests_all_positions) all_positions_time_ = now;
  for (auto& [keeper_id, stream] : streams_) {
    stream.is_selected = true;
    stream.ping.set_requests_all_positions(requests_all_positions);
  }
  for (Primary* primary : waiting_primaries_) select_keepers(*primary, now);
  send_round(now);
}

void TermCheck::send_round(TimePoint now) {
  const uint64_t ping_id = next_ping_id_++;
  for (auto& [keeper_id, stream] : streams_) {
    if (!std::exchange(stream.is_selected, false)) continue;
    if (stream.unanswered_pings.size() < kMaxUnansweredPingCount) {
      stream.unanswered_pings.push_back({.id = ping_id, .send_time = now});
      stream.ping.set_id(ping_id);
      output_.send_ping(keeper_id, stream.ping);
    }
    stream.ping.Clear();
  }
  round_time_ = now;
  const Duration interval = (std::exchange(ticket_count_, 0) - 1) * kRoundIntervalPerTicket;
  round_interval_ +=
      (std::clamp(interval, Duration::zero(), kMaxRoundInterval) - round_interval_) / kSmoothingFactor;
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

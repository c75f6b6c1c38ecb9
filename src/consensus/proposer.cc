#include "consensus/proposer.h"

#include <algorithm>
#include <bit>

namespace baton::consensus {
namespace {

constexpr size_t kReservedSplitCount = 1024;

}  // namespace

Proposer::Proposer(proto::AttachRequest attach, Lsn end_lsn, Lsn commit_lsn, ProposerOptions options)
    : options_(options),
      attach_(std::move(attach)),
      view_(attach_.configuration()),
      retained_lsn_(end_lsn),
      end_lsn_(end_lsn),
      commit_lsn_(commit_lsn) {
  BATON_CHECK(!attach_.history().empty() && attach_.history().rbegin()->term() == attach_.writer().term());
  term_start_lsn_ = Lsn(attach_.history().rbegin()->start_lsn());
  BATON_CHECK(end_lsn >= term_start_lsn_, "end_lsn={} term_start_lsn={}", end_lsn, term_start_lsn_);
  append_.set_timeline(attach_.timeline());
  append_.set_term(attach_.writer().term());
  split_lsns_.reserve(kReservedSplitCount);
  apply_configuration();
}

void Proposer::handle_connect(size_t index) {
  handle_disconnect(index);
  keepers_[index].stream.is_connected = true;
}

void Proposer::handle_disconnect(size_t index) {
  keepers_[index].stream = Stream();
  if (keepers_[index].is_in_configuration) view_.clear_state(keepers_[index].node.id());
}

void Proposer::handle_attach_reply(size_t index, const proto::LogState& state, TimePoint now) {
  if (!keepers_[index].is_in_configuration || state.keeper_id() != keepers_[index].node.id()) return;
  // Notifications report every change, so the latest one is at least as recent as the reply.
  if (!keepers_[index].stream.has_state_notification || state.term() > get_term().value ||
      state.configuration().generation() > attach_.configuration().generation()) {
    record_state(index, state);
  }
  Stream& stream = keepers_[index].stream;
  if (stream.is_attached) return;
  const bool is_accepted = state.status() == proto::LogState::ACTIVE && state.term() == get_term().value &&
                           state.writer().term() == get_term().value &&
                           state.writer().phase() >= attach_.writer().phase() &&
                           state.configuration().generation() == attach_.configuration().generation();
  if (!is_accepted) {
    handle_attach_error(index, now);
    return;
  }
  stream.is_attached = true;
  keepers_[index].has_higher_term = stream.has_higher_term;
  stream.flush_lsn = stream.sent_lsn = Lsn(state.flush_lsn());
  stream.receive_time = stream.progress_time = now;
  stream.send_time = TimePoint::min();
  if (is_isolated_) update_isolation(now);
  advance_commit_lsn();
}

void Proposer::handle_attach_error(size_t index, TimePoint now) {
  TimePoint& attach_time = keepers_[index].stream.attach_time;
  attach_time = std::min(attach_time, now + options_.attach_retry_delay);
}

void Proposer::handle_state_notification(size_t index, const proto::LogState& state) {
  if (state.keeper_id() != keepers_[index].node.id()) return;
  // A keeper can leave and return before its connection is closed. A notification is then dropped only if
  // its generation precedes the return, so the reply to the next AttachRequest is more recent.
  if (!keepers_[index].is_in_configuration) update_configuration(state.configuration());
  Stream& stream = keepers_[index].stream;
  stream.has_state_notification = keepers_[index].is_in_configuration;
  if (!stream.has_state_notification) return;
  if (state.status() != proto::LogState::ACTIVE) stream.is_attached = false;
  record_state(index, state);
  advance_commit_lsn();
}

void Proposer::handle_ack(size_t index, const proto::AppendAck& ack, TimePoint now) {
  Stream& stream = keepers_[index].stream;
  if (!stream.is_attached || ack.term() != append_.term() || ack.generation() != append_.generation()) return;
  stream.receive_time = now;
  if (is_isolated_) update_isolation(now);
  if (ack.has_pressure()) stream.pressure = ack.pressure();

  const Lsn flush_lsn(ack.flush_lsn());
  if (flush_lsn > stream.flush_lsn) {
    stream.flush_lsn = flush_lsn;
    stream.sent_lsn = std::max(stream.sent_lsn, flush_lsn);
    stream.progress_time = now;
    if (flush_lsn > commit_lsn_) advance_commit_lsn();
    track_congestion(Lsn(), now);
  }
  const bool is_new_gap = ack.has_gap() && stream.gap_lsn != stream.flush_lsn;
  if (stream.sent_lsn > stream.flush_lsn &&
      (is_new_gap || now >= stream.progress_time + options_.retransmission_timeout)) {
    stream.gap_lsn = stream.sent_lsn = stream.flush_lsn;
    stream.progress_time = now;
  }
}

void Proposer::extend_log(Lsn boundary_lsn) {
  if (boundary_lsn <= end_lsn_) return;
  const Lsn last_split_lsn = split_lsns_.empty() ? retained_lsn_ : split_lsns_.back();
  if (boundary_lsn - last_split_lsn >= options_.frame_size_bytes) split_lsns_.push_back(boundary_lsn);
  end_lsn_ = boundary_lsn;
}

void Proposer::set_retained_lsn(Lsn lsn) {
  if (lsn <= retained_lsn_) return;
  BATON_CHECK(lsn <= std::min(commit_lsn_, end_lsn_), "retained_lsn={} commit_lsn={} end_lsn={}", lsn,
              commit_lsn_, end_lsn_);
  retained_lsn_ = lsn;
  split_lsns_.erase(split_lsns_.begin(), std::upper_bound(split_lsns_.begin(), split_lsns_.end(), lsn));
}

void Proposer::update_configuration(const proto::Configuration& configuration) {
  if (view_.update_configuration(configuration)) apply_configuration();
}

void Proposer::set_writer(const proto::Writer& writer) {
  BATON_CHECK(writer.term() == get_term().value);
  *attach_.mutable_writer() = writer;
  detach_all_streams();
}

const proto::AttachRequest* Proposer::take_attach_request(size_t index, TimePoint now) {
  Stream& stream = keepers_[index].stream;
  if (stream.is_attached || now < get_next_deadline(index)) return nullptr;
  update_isolation(now);
  stream.attach_time = now + (is_isolated_ ? options_.isolation_timeout : options_.retransmission_timeout);
  return &attach_;
}

std::optional<Proposer::Append> Proposer::take_append(size_t index, TimePoint now) {
  Stream& stream = keepers_[index].stream;
  if (!stream.is_attached || is_fenced_) return std::nullopt;
  const Append append{.message = &append_, .start_lsn = stream.sent_lsn, .end_lsn = find_frame_end(stream)};
  if (append.start_lsn == append.end_lsn) {
    if (now < get_next_deadline(index)) return std::nullopt;
    update_isolation(now);
  }

  if (stream.sent_lsn == stream.flush_lsn) stream.progress_time = now;
  stream.sent_lsn = append.end_lsn;
  stream.sent_commit_lsn = commit_lsn_;
  stream.send_time = now;
  track_congestion(append.start_lsn < append.end_lsn ? append.end_lsn : Lsn(), now);
  append_.set_start_lsn(append.start_lsn.value);
  append_.set_commit_lsn(commit_lsn_.value);
  append_.set_retained_lsn(retained_lsn_.value);
  return append;
}

TimePoint Proposer::get_next_deadline(size_t index) const {
  const Keeper& keeper = keepers_[index];
  const Stream& stream = keeper.stream;
  if (!stream.is_connected || !keeper.is_in_configuration || stream.has_higher_term || is_fenced_) {
    return TimePoint::max();
  }
  if (!stream.is_attached) return stream.attach_time;
  if (is_isolated_) return stream.send_time + options_.isolation_timeout;
  const bool is_commit_due = is_commit_awaited_ && stream.sent_commit_lsn < commit_lsn_;
  return stream.send_time +
         (is_commit_due ? options_.commit_notification_delay : options_.heartbeat_interval);
}

TimePoint Proposer::get_next_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (size_t index = 0; index < keepers_.size(); ++index)
    deadline = std::min(deadline, get_next_deadline(index));
  return deadline;
}

bool Proposer::is_attached_to_quorum(TimePoint since) const {
  return view_.has_permitted_quorum([&](const std::string& keeper_id) {
    const Stream& stream = find_keeper(keeper_id).stream;
    return stream.is_attached && stream.is_eligible && stream.receive_time >= since;
  });
}

bool Proposer::is_commit_lsn_sent_to_quorum() const {
  return has_quorum(attach_.configuration(), [&](const std::string& keeper_id) {
    const Stream& stream = find_keeper(keeper_id).stream;
    return stream.is_attached && stream.sent_commit_lsn == commit_lsn_;
  });
}

bool Proposer::is_tail_available() const {
  return std::ranges::any_of(keepers_, [&](const Keeper& keeper) {
    return keeper.is_in_configuration && keeper.stream.is_attached &&
           keeper.stream.flush_lsn >= term_start_lsn_;
  });
}

bool Proposer::has_quorum_without_tail(TimePoint since) const {
  return has_quorum(attach_.configuration(), [&](const std::string& keeper_id) {
    const Stream& stream = find_keeper(keeper_id).stream;
    return stream.is_attached && stream.is_eligible && stream.receive_time >= since &&
           stream.flush_lsn < term_start_lsn_;
  });
}

uint64_t Proposer::sum_flush_lsns() const {
  uint64_t sum = 0;
  for (const Keeper& keeper : keepers_) sum += keeper.stream.flush_lsn.value;
  return sum;
}

bool Proposer::is_flushed_on_all_keepers() const {
  return commit_lsn_ == end_lsn_ && std::all_of(keepers_.begin(), keepers_.end(), [&](const Keeper& keeper) {
           return !keeper.is_in_configuration || keeper.stream.flush_lsn == end_lsn_;
         });
}

proto::LogPressure Proposer::get_pressure() const {
  proto::LogPressure result;
  for (const Keeper& keeper : keepers_) {
    if (!keeper.stream.is_attached) continue;
    const proto::LogPressure& pressure = keeper.stream.pressure;
    result.set_ingested_lsn(std::max(result.ingested_lsn(), pressure.ingested_lsn()));
    if (std::pair(pressure.replay_lsn(), pressure.slowest_ingested_lsn()) >
        std::pair(result.replay_lsn(), result.slowest_ingested_lsn())) {
      result.set_replay_lsn(pressure.replay_lsn());
      result.set_slowest_ingested_lsn(pressure.slowest_ingested_lsn());
    }
    result.set_quota_usage(std::max(result.quota_usage(), pressure.quota_usage()));
    result.set_has_replica(result.has_replica() || pressure.has_replica());
    result.set_has_active_neighbor(result.has_active_neighbor() || pressure.has_active_neighbor());
    result.set_background_rate_bytes(
        get_stricter_limit(result.background_rate_bytes(), pressure.background_rate_bytes()));
    if (pressure.replica_xmin() != 0 &&
        (result.replica_xmin() == 0 || pressure.replica_xmin() < result.replica_xmin())) {
      result.set_replica_xmin(pressure.replica_xmin());
    }
  }
  // Non-negative floats order as their bits do, and the complement turns the greatest into the least.
  const auto inverted_usage = get_quorum_value(attach_.configuration(), [&](const std::string& keeper_id) {
    const Stream& stream = find_keeper(keeper_id).stream;
    return stream.is_attached
               ? std::optional<uint64_t>(~std::bit_cast<uint32_t>(stream.pressure.quota_usage()))
               : std::nullopt;
  });
  if (inverted_usage) result.set_quota_usage(std::bit_cast<float>(~static_cast<uint32_t>(*inverted_usage)));
  const auto limit_bytes = get_quorum_value(attach_.configuration(), [&](const std::string& keeper_id) {
    const Stream& stream = find_keeper(keeper_id).stream;
    return stream.is_attached ? std::optional<uint64_t>(stream.pressure.quota_limit_bytes()) : std::nullopt;
  });
  result.set_quota_limit_bytes(limit_bytes.value_or(0));
  return result;
}

const Proposer::Keeper& Proposer::find_keeper(const std::string& keeper_id) const {
  const auto keeper = std::find_if(keepers_.begin(), keepers_.end(), [&](const Keeper& candidate) {
    return candidate.is_in_configuration && candidate.node.id() == keeper_id;
  });
  BATON_CHECK(keeper != keepers_.end(), "keeper_id={}", keeper_id);
  return *keeper;
}

Lsn Proposer::find_frame_end(const Stream& stream) const {
  const uint64_t window_size_bytes =
      stream.sent_lsn < commit_lsn_
          ? std::min(options_.catch_up_window_size_bytes, options_.window_size_bytes)
          : options_.window_size_bytes;
  if (stream.sent_lsn < retained_lsn_ || stream.sent_lsn >= end_lsn_ ||
      stream.sent_lsn - stream.flush_lsn >= window_size_bytes) {
    return stream.sent_lsn;
  }
  if (end_lsn_ - stream.sent_lsn <= options_.frame_size_bytes) return end_lsn_;
  const auto split_lsn = std::upper_bound(split_lsns_.begin(), split_lsns_.end(), stream.sent_lsn);
  return split_lsn == split_lsns_.end() ? end_lsn_ : *split_lsn;
}

void Proposer::update_isolation(TimePoint now) {
  if (!unanswered_time_ || is_attached_to_quorum(*unanswered_time_)) unanswered_time_ = now;
  is_isolated_ = now - *unanswered_time_ >= options_.isolation_timeout;
}

void Proposer::record_state(size_t index, const proto::LogState& state) {
  if (state.term() > get_term().value) {
    keepers_[index].has_higher_term = keepers_[index].stream.has_higher_term = true;
    keepers_[index].stream.is_attached = false;
  }
  // Only the winner of an election attaches, so a quorum has promised that writer's term.
  if (state.writer().term() > get_term().value) is_fenced_ = true;
  view_.update_state(state);
  if (view_.get_configuration().generation() != attach_.configuration().generation()) apply_configuration();
  for (Keeper& keeper : keepers_) {
    keeper.stream.is_eligible = view_.find_eligible_state(keeper.node.id()) != nullptr;
  }
  update_fencing();
}

void Proposer::apply_configuration() {
  *attach_.mutable_configuration() = view_.get_configuration();
  append_.set_generation(attach_.configuration().generation());
  for (Keeper& keeper : keepers_) keeper.is_in_configuration = false;
  for (const proto::NodeAddress& node : list_keepers(attach_.configuration())) {
    auto keeper = std::find_if(keepers_.begin(), keepers_.end(), [&](const Keeper& candidate) {
      return candidate.node.id() == node.id() && candidate.node.address() == node.address();
    });
    if (keeper == keepers_.end()) keeper = keepers_.insert(keepers_.end(), Keeper{.node = node});
    keeper->is_in_configuration = true;
    keeper->stream.is_eligible = view_.find_eligible_state(node.id()) != nullptr;
  }
  detach_all_streams();
  update_fencing();
}

void Proposer::detach_all_streams() {
  for (Keeper& keeper : keepers_) {
    keeper.stream.is_attached = false;
    keeper.stream.attach_time = TimePoint::min();
  }
}

void Proposer::update_fencing() {
  is_fenced_ |= !has_quorum(attach_.configuration(), [&](const std::string& keeper_id) {
    const proto::LogState* state = view_.find_state(keeper_id);
    const bool is_deleted = state != nullptr && state->status() == proto::LogState::REMOVED &&
                            state->configuration().generation() >= attach_.configuration().generation();
    return !is_deleted && !find_keeper(keeper_id).has_higher_term;
  });
}

void Proposer::track_congestion(Lsn sent_lsn, TimePoint now) {
  if (timed_commit_ && timed_commit_->first <= commit_lsn_)
    congestion_detector_.record_latency(now - std::exchange(timed_commit_, std::nullopt)->second, now);
  if (!timed_commit_ && sent_lsn > commit_lsn_) timed_commit_.emplace(sent_lsn, now);
  const std::optional<bool> is_congested = congestion_detector_.get_verdict(now);
  is_congested ? append_.set_is_congested(*is_congested) : append_.clear_is_congested();
}

void Proposer::advance_commit_lsn() {
  const auto quorum_lsn = view_.get_permitted_quorum_value([&](const std::string& keeper_id) {
    const Stream& stream = find_keeper(keeper_id).stream;
    // A keeper below the term's start still reports an older last_log_term in elections.
    const bool can_commit = stream.is_attached && stream.is_eligible && stream.flush_lsn >= term_start_lsn_;
    return can_commit ? std::optional(stream.flush_lsn.value) : std::nullopt;
  });
  if (quorum_lsn) commit_lsn_ = std::max(commit_lsn_, Lsn(*quorum_lsn));
}

}  // namespace baton::consensus

#include "consensus/term_sequence.h"

#include <algorithm>
#include <array>
#include <utility>

namespace baton::consensus {
namespace {

constexpr Duration kElectionTimeout = 2s;
constexpr Duration kSuspensionTimeout = 2s;
constexpr Duration kMissingTailTimeout = 1s;
constexpr Duration kStalledTailTimeout = 2s;
/// How long a keeper may copy nothing from its peers before the agent relays the tail.
constexpr Duration kTailRelayDelay = 400ms;
/// Page servers ingest only what keepers know to be committed, and the start waits for them.
constexpr ProposerOptions kProposerOptions{.commit_notification_delay = 0ms, .attach_retry_delay = 50ms};

}  // namespace

TermSequence::TermSequence(ElectionParameters parameters, std::string agent_id, Duration start_timeout,
                           TimePoint now)
    : agent_id_(std::move(agent_id)),
      start_timeout_(start_timeout),
      deadline_(now + std::max(kElectionTimeout, start_timeout / 2)),
      election_(std::move(parameters)) {}

bool TermSequence::advance(TimePoint now) {
  const Phase initial_phase = phase_;
  if (phase_ == Phase::kElecting) {
    advance_election(now);
  } else if (is_replicating()) {
    advance_replication();
    check_tail(now);
    if (phase_ != initial_phase) report_progress(now);
  }
  if (now >= deadline_) {
    abandon(make_error(StatusCode::kDeadlineExceeded, "timeout in phase {}", get_phase_name(phase_)));
  }
  return phase_ != initial_phase;
}

TimePoint TermSequence::get_next_deadline() const {
  if (phase_ == Phase::kElecting) return std::min(deadline_, election_.get_next_deadline());
  return is_replicating() ? std::min({deadline_, tail_deadline_, proposer_->get_next_deadline()})
                          : TimePoint::max();
}

void TermSequence::report_progress(TimePoint now) {
  if (!is_elected() || phase_ >= Phase::kReady) return;
  deadline_ = std::min(now + start_timeout_, election_time_ + kMaxStartTimeoutCount * start_timeout_);
}

std::vector<TermSequence::TailFetch> TermSequence::take_tail_fetches(TimePoint now) {
  std::vector<TailFetch> fetches;
  if (phase_ != Phase::kCommittingTail) return fetches;
  tail_relays_.resize(proposer_->get_keeper_count());
  const proto::NodeAddress* donor = nullptr;
  for (size_t index = 0; index < tail_relays_.size(); ++index) {
    if (proposer_->find_flush_lsn(index) >= get_term_start_lsn()) donor = &proposer_->get_keeper(index);
  }
  for (size_t index = 0; donor != nullptr && index < tail_relays_.size(); ++index) {
    TailRelay& relay = tail_relays_[index];
    const std::optional<Lsn> flush_lsn = proposer_->find_flush_lsn(index);
    if (std::exchange(relay.flush_lsn, flush_lsn) != flush_lsn)
      relay.fetch_time = now + (relay.has_fetched ? 0ms : kTailRelayDelay);
    if (!flush_lsn || *flush_lsn >= get_term_start_lsn() || now < relay.fetch_time) continue;
    relay.has_fetched = true;
    relay.fetch_time = now + kTailRelayDelay;
    TailFetch& fetch = fetches.emplace_back(TailFetch{.donor = *donor, .target_index = index});
    fetch.request.set_timeline(get_attach_request().timeline());
    fetch.request.set_start_lsn(flush_lsn->value);
    fetch.request.set_max_bytes(kMiB);
    fetch.request.set_recipient_id(donor->id());
  }
  return fetches;
}

std::optional<proto::Append> TermSequence::make_tail_append(const TailFetch& fetch,
                                                            const proto::FetchWalReply& reply,
                                                            uint64_t size_bytes) const {
  // A donor with another history may have other WAL at that position.
  if (phase_ != Phase::kCommittingTail || Term(reply.history_term()) != get_term() ||
      Lsn(fetch.request.start_lsn()) + size_bytes > get_term_start_lsn())
    return std::nullopt;
  proto::Append append;
  append.set_timeline(get_attach_request().timeline());
  append.set_term(get_term().value);
  append.set_generation(get_attach_request().configuration().generation());
  append.set_start_lsn(fetch.request.start_lsn());
  return append;
}

void TermSequence::append_term_start(uint64_t size_bytes) {
  BATON_CHECK(phase_ == Phase::kFetchingArchive);
  proposer_->extend_log(get_term_start_lsn() + size_bytes);
  phase_ = Phase::kCommittingTermStart;
}

void TermSequence::publish_compute(proto::Writer writer) {
  BATON_CHECK(phase_ == Phase::kStartingCompute);
  proposer_->set_writer(complete_writer(std::move(writer), proto::Writer::READY));
  phase_ = Phase::kPublishing;
}

void TermSequence::suspend(Lsn commit_lsn, proto::Writer writer, TimePoint now) {
  BATON_CHECK(phase_ == Phase::kReady);
  suspended_writer_ = complete_writer(std::move(writer), proto::Writer::SUSPENDED);
  proto::AttachRequest attach = get_attach_request();
  proposer_.emplace(std::move(attach), commit_lsn, commit_lsn, kProposerOptions);
  deadline_ = now + kSuspensionTimeout;
  phase_ = Phase::kSendingFinalCommit;
}

void TermSequence::abandon(Status cause) {
  if (is_finished()) return;
  error_ = std::move(cause);
  phase_ = Phase::kAbandoned;
}

proto::Writer TermSequence::complete_writer(proto::Writer writer, proto::Writer::Phase phase) const {
  writer.set_term(get_term().value);
  writer.set_phase(phase);
  writer.set_agent_id(agent_id_);
  return writer;
}

void TermSequence::advance_election(TimePoint now) {
  if (election_.get_phase() == Election::Phase::kLost) {
    abandon(make_error(StatusCode::kAborted, "the keepers refused term {}", election_.get_term()));
  } else if (election_.get_phase() == Election::Phase::kWon) {
    proto::AttachRequest attach = election_.make_attach_request(agent_id_);
    const Lsn term_start_lsn(attach.history().rbegin()->start_lsn());
    proposer_.emplace(std::move(attach), term_start_lsn, Lsn(), kProposerOptions);
    election_time_ = now;
    deadline_ = now + start_timeout_;
    phase_ = Phase::kCommittingTail;
  }
}

void TermSequence::advance_replication() {
  if (proposer_->is_fenced()) {
    abandon(make_error(StatusCode::kAborted, "term {} was fenced", get_term()));
    return;
  }
  const bool is_attached = proposer_->is_attached_to_quorum();
  const bool is_committed = is_attached && proposer_->get_commit_lsn() >= proposer_->get_end_lsn();
  if (phase_ == Phase::kCommittingTail && is_committed) {
    phase_ = Phase::kFetchingArchive;
  } else if (phase_ == Phase::kCommittingTermStart && is_committed) {
    phase_ = Phase::kStartingCompute;
  } else if (phase_ == Phase::kPublishing && is_attached) {
    deadline_ = TimePoint::max();
    phase_ = Phase::kReady;
  } else if (phase_ == Phase::kSendingFinalCommit && proposer_->is_commit_lsn_sent_to_quorum()) {
    proposer_->set_writer(suspended_writer_);
    phase_ = Phase::kSuspending;
  } else if (phase_ == Phase::kSuspending && is_attached) {
    phase_ = Phase::kSuspended;
  }
}

void TermSequence::check_tail(TimePoint now) {
  // The donor may have failed, left the configuration, frozen or lost its peers. If the other keepers form a
  // quorum, the tail was not committed, so a new election among them can do without it.
  const bool is_missing =
      phase_ == Phase::kCommittingTail && proposer_->has_quorum_without_tail(now - kMissingTailTimeout);
  const uint64_t flush_lsn_sum = proposer_->sum_flush_lsns();
  if (std::exchange(flush_lsn_sum_, flush_lsn_sum) != flush_lsn_sum || !is_missing)
    tail_deadline_ = TimePoint::max();
  if (!is_missing) return;
  tail_deadline_ = std::min(
      tail_deadline_, now + (proposer_->is_tail_available() ? kStalledTailTimeout : kMissingTailTimeout));
  if (now < tail_deadline_) return;
  abandon(make_error(StatusCode::kAborted, "no reachable keeper provides the log up to start_lsn={}",
                     get_term_start_lsn()));
}

std::string_view get_phase_name(TermSequence::Phase phase) {
  static constexpr std::array<std::string_view, 11> kNames = {
      "election", "tail_commit",  "archive",    "term_start_commit", "compute_start", "publication",
      "ready",    "final_commit", "suspension", "suspended",         "abandoned"};
  return kNames.at(static_cast<size_t>(phase));
}

}  // namespace baton::consensus

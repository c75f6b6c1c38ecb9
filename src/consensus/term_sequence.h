#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "consensus/election.h"
#include "consensus/proposer.h"
#include "protocol/keeper_peer.pb.h"

namespace baton::consensus {

/// An agent's side of one term, from the election to the end. Any failure abandons the term: its
/// term-start WAL is generated once and its compute is started once.
///
/// The driver exchanges the messages of get_election while the phase is kElecting, and those of
/// get_proposer while is_replicating holds. After every event and at get_next_deadline it calls
/// `advance`, sends what is due, and repeats both until `advance` returns false.
class TermSequence {
 public:
  /// In order of occurrence.
  enum class Phase {
    kElecting,
    /// A quorum is brought up to the term's start LSN, which commits the inherited tail.
    kCommittingTail,
    /// The driver gets the start-up archive at get_term_start_lsn and calls append_term_start.
    kFetchingArchive,
    kCommittingTermStart,
    /// The driver starts and provisions the compute, then calls publish_compute.
    kStartingCompute,
    kPublishing,
    /// Only the compute talks to the keepers, so its heartbeats alone keep the term alive.
    kReady,
    kSendingFinalCommit,
    kSuspending,
    kSuspended,
    kAbandoned,
  };

  /// A part of the inherited tail, which the keeper at `target_index` does not get from its peers.
  struct TailFetch {
    proto::NodeAddress donor;
    proto::FetchWalRequest request;
    size_t target_index = 0;
  };

  static constexpr int kMaxStartTimeoutCount = 30;

  /// `start_timeout` limits the time without progress between winning the election and kReady. Each change of
  /// the phase is progress.
  TermSequence(ElectionParameters parameters, std::string agent_id, Duration start_timeout, TimePoint now);

  /// Returns whether the phase changed.
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  /// The driver's current step advances, or waits for something that every candidate would wait for. This
  /// postpones the timeout, up to kMaxStartTimeoutCount timeouts after the election.
  void report_progress(TimePoint now);

  /// Returns the requests to send now. Relaying their replies equals delayed appends of earlier writers.
  [[nodiscard]] std::vector<TailFetch> take_tail_fetches(TimePoint now);
  /// Returns the message with which the driver sends the reply's `size_bytes` of WAL to the target, if any.
  [[nodiscard]] std::optional<proto::Append> make_tail_append(const TailFetch& fetch,
                                                              const proto::FetchWalReply& reply,
                                                              uint64_t size_bytes) const;

  /// The driver holds `size_bytes` of WAL at get_term_start_lsn, which are sent as one frame.
  void append_term_start(uint64_t size_bytes);
  /// The term, the phase and the agent of `writer` are filled in, here and in `suspend`.
  void publish_compute(proto::Writer writer);
  /// Requires that the compute has been killed and that `commit_lsn` is its last flush position.
  /// The driver uses new connections.
  void suspend(Lsn commit_lsn, proto::Writer writer, TimePoint now);
  /// Ends the term; the driver kills its compute. Does nothing once is_finished holds.
  void abandon(Status cause);

  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] bool is_finished() const { return phase_ >= Phase::kSuspended; }
  [[nodiscard]] bool is_elected() const { return proposer_.has_value(); }
  [[nodiscard]] bool is_replicating() const {
    return is_elected() && phase_ != Phase::kReady && !is_finished();
  }
  /// Why the term was abandoned: Aborted if another writer prevailed or the inherited tail was lost,
  /// DeadlineExceeded after a timeout.
  [[nodiscard]] const Status& get_error() const { return error_; }
  [[nodiscard]] Election& get_election() { return election_; }

  /// These require is_elected.
  [[nodiscard]] Proposer& get_proposer() { return *proposer_; }
  [[nodiscard]] bool has_heard_quorum(TimePoint since) const {
    return proposer_->is_attached_to_quorum(since);
  }
  [[nodiscard]] Term get_term() const { return proposer_->get_term(); }
  [[nodiscard]] const proto::AttachRequest& get_attach_request() const {
    return proposer_->get_attach_request();
  }
  [[nodiscard]] Lsn get_term_start_lsn() const {
    return Lsn(get_attach_request().history().rbegin()->start_lsn());
  }

 private:
  [[nodiscard]] proto::Writer complete_writer(proto::Writer writer, proto::Writer::Phase phase) const;
  void advance_election(TimePoint now);
  void advance_replication();
  void check_tail(TimePoint now);

  Phase phase_ = Phase::kElecting;
  std::string agent_id_;
  Duration start_timeout_;
  TimePoint deadline_;
  TimePoint election_time_;
  /// Set while a quorum lacks the inherited tail and does not catch up.
  TimePoint tail_deadline_ = TimePoint::max();
  uint64_t flush_lsn_sum_ = 0;
  struct TailRelay {
    std::optional<Lsn> flush_lsn;
    TimePoint fetch_time;
    bool has_fetched = false;
  };
  /// By keeper index.
  std::vector<TailRelay> tail_relays_;
  Election election_;
  std::optional<Proposer> proposer_;
  proto::Writer suspended_writer_;
  Status error_;
};

std::string_view get_phase_name(TermSequence::Phase phase);

}  // namespace baton::consensus

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "consensus/term_sequence.h"
#include "node/node.h"
#include "rpc/async_channel_set.h"

namespace baton::agent {

/// Connects a TermSequence to the keepers and the clock.
class TermDriver final : public std::enable_shared_from_this<TermDriver>, private rpc::ChannelSet::Listener {
 public:
  using Phase = consensus::TermSequence::Phase;
  /// Runs after each change, with the phase that has ended.
  using PhaseHandler = std::function<void(Phase previous_phase)>;

  TermDriver(node::Node& node, consensus::TermSequence sequence, PhaseHandler handle_phase_change);
  ~TermDriver() { close_connections(); }

  void start() { poll_sequence(); }
  /// Returns OK once `phase` has been reached, or the cause of the term's abandonment.
  Task<Status> wait_for_phase(Phase phase);

  /// As in TermSequence; they do nothing once the term has been abandoned.
  void report_progress() { sequence_.report_progress(Clock::now()); }
  void append_term_start(std::string wal);
  void publish_compute(const proto::Writer& writer);
  void suspend(Lsn commit_lsn, const proto::Writer& writer);
  void abandon(Status cause);

  [[nodiscard]] const consensus::TermSequence& get_sequence() const { return sequence_; }

 private:
  void poll_sequence();
  void report_phase();
  void send_messages(TimePoint now);
  void send_to_keeper(size_t index, TimePoint now);
  void close_connections();

  void handle_connect(size_t index) override;
  void handle_disconnect(size_t index) override { sequence_.get_proposer().handle_disconnect(index); }
  Status handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) override;
  void report_reachability(const proto::NodeAddress& /*keeper*/, const Status& /*status*/) override {}

  static Task<> request_vote(std::shared_ptr<TermDriver> self, consensus::Election::Request request);

  node::Node& node_;
  consensus::TermSequence sequence_;
  PhaseHandler handle_phase_change_;
  Phase reported_phase_ = Phase::kElecting;
  AsyncCondition phase_changed_;
  asio::steady_timer timer_;
  /// By the proposer's keeper index. Null unless the sequence is replicating.
  std::shared_ptr<rpc::AsyncChannelSet> channels_;
  std::string term_start_wal_;
};

}  // namespace baton::agent

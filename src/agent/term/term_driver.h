#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "consensus/term_sequence.h"
#include "node/node.h"

namespace baton::agent {

/// Connects a TermSequence to the keepers and the clock.
class TermDriver : public std::enable_shared_from_this<TermDriver> {
 public:
  using Phase = consensus::TermSequence::Phase;
  /// Runs after each change, with the phase that has ended.
  using PhaseHandler = std::function<void(Phase previous_phase)>;

  TermDriver(node::Node& node, consensus::TermSequence sequence, PhaseHandler handle_phase_change);

  void start();
  /// Returns OK once `phase` has been reached, or the cause of the term's abandonment.
  Task<Status> wait_for_phase(Phase phase);

  /// As in TermSequence; they do nothing once the term has been abandoned.
  void report_progress() { sequence_.report_progress(Clock::now()); }
  void append_term_start(std::string wal);
  void publish_compute(const proto::Writer& writer);
  void suspend(Lsn commit_lsn, const proto::Writer& writer);
  void abandon(Status cause);

  [[nodiscard]] const consensus::TermSequence& get_sequence() const { return sequence_; }
  /// As in TermSequence, with the latest error of a vote if the election has timed out.
  [[nodiscard]] Status get_error() const;

 private:
  struct Link {
    rpc::ConnectionPtr connection;
    bool is_in_use = false;
  };
  using LinkPtr = std::shared_ptr<Link>;

  void poll_sequence();
  void report_phase();
  void send_messages(TimePoint now);
  void send_to_keeper(size_t index, TimePoint now);
  void close_links();
  [[nodiscard]] std::optional<size_t> find_link(const rpc::ConnectionPtr& connection) const;

  static Task<> request_vote(std::shared_ptr<TermDriver> self, consensus::Election::Request request);
  static Task<> relay_tail(std::shared_ptr<TermDriver> self, consensus::TermSequence::TailFetch fetch);
  static Task<> skip_trimmed_tail(std::shared_ptr<TermDriver> self, consensus::TermSequence::TailFetch fetch);
  static Task<> use_link(std::shared_ptr<TermDriver> self, size_t index, LinkPtr link,
                         rpc::ConnectionPtr connection);
  static Task<> request_attach(std::shared_ptr<TermDriver> self, rpc::ConnectionPtr connection,
                               proto::AttachRequest request);

  node::Node& node_;
  consensus::TermSequence sequence_;
  PhaseHandler handle_phase_change_;
  Phase reported_phase_ = Phase::kElecting;
  AsyncCondition phase_changed_;
  asio::steady_timer timer_;
  std::shared_ptr<rpc::Router> router_;
  /// By the proposer's keeper index.
  std::vector<LinkPtr> links_;
  std::string term_start_wal_;
  Status vote_error_;
};

}  // namespace baton::agent

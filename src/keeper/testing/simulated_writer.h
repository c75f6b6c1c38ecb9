#pragma once

#include <set>

#include "consensus/election.h"
#include "consensus/proposer.h"
#include "keeper/testing/simulated_cluster.h"

namespace baton::keeper {

/// Returns the bytes that the writer of `term` puts in `range`. They differ between terms and positions.
std::string make_wal(Term term, LsnRange range);
/// Returns the bytes in `range` of the log that follows `history`.
std::string make_wal(const consensus::TermHistory& history, LsnRange range);

/// A candidate and then the writer of one term: the production Election and Proposer on the simulated
/// network. It must outlive the simulation's events; `stop` ends its activity.
class SimulatedWriter {
 public:
  /// Starts an election that may depose any writer.
  SimulatedWriter(SimulatedCluster& cluster, TimelineId timeline, const proto::Configuration& configuration,
                  Term known_term = {});

  /// Appends one frame. Requires is_elected.
  void write(uint64_t size_bytes, bool is_ack_deferred = false);
  void set_phase(proto::Writer::Phase phase);
  void stop();

  [[nodiscard]] bool is_elected() const { return proposer_.has_value(); }
  /// Whether the term's start and everything written since is committed.
  [[nodiscard]] bool is_committed() const {
    return is_elected() && proposer_->get_commit_lsn() == proposer_->get_end_lsn();
  }
  [[nodiscard]] consensus::Proposer& get_proposer() { return *proposer_; }
  [[nodiscard]] const consensus::TermHistory& get_history() const {
    return proposer_->get_attach_request().history();
  }

  /// Nothing is sent to these keepers.
  std::set<std::string> unreachable_keeper_ids;
  /// Committed WAL that the writer can still resend.
  uint64_t retained_bytes = 64 * kKiB;

 private:
  void run_timer();
  void send_votes();
  void send_appends();
  void send_to_keeper(size_t index, SimulatedHost& host);
  void handle_notification(size_t index, const google::protobuf::Message& message);

  SimulatedCluster& cluster_;
  consensus::Election election_;
  std::optional<consensus::Proposer> proposer_;
  /// By the proposer's keeper index.
  std::map<size_t, ConnectionId> connections_;
  /// Frame ends that are not yet below the retained position.
  std::deque<Lsn> frame_ends_;
  bool is_stopped_ = false;
};

}  // namespace baton::keeper

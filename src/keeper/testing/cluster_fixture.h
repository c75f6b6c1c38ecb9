#pragma once

#include <list>

#include "common/testing.h"
#include "keeper/testing/simulated_writer.h"

namespace baton::keeper {

/// Five running keepers, of which the first three have the empty log kTimeline.
class ClusterFixture {
 public:
  /// Keeper 0 has the first rank for its uploads.
  static constexpr TimelineId kTimeline{3};
  static constexpr Lsn kStartLsn{0x1000000};

  explicit ClusterFixture(uint64_t seed = 1);

  static proto::Configuration make_configuration(uint64_t generation, const std::vector<size_t>& members,
                                                 const std::vector<size_t>& new_members = {},
                                                 const std::vector<size_t>& learners = {});
  /// Creates the log on the reachable ones of the first three keepers, as the controller does.
  void create_log(TimelineId timeline, uint64_t quota_bytes = 0);
  /// Stores the configuration in the catalog and sends it to the keepers in `indexes`.
  void set_configuration(const proto::Configuration& configuration, const std::vector<size_t>& indexes);
  /// Applies `change` to the options of every keeper and restarts it.
  void change_options(const std::function<void(Options&)>& change);

  SimulatedWriter& start_election(TimelineId timeline = kTimeline, Term known_term = {});
  /// Returns a writer whose term's start is committed. Aborts if none is within 10 s.
  SimulatedWriter& elect_writer(TimelineId timeline = kTimeline, Term known_term = {});
  /// Writes frames one after the other and returns whether each was committed within `timeout`.
  [[nodiscard]] bool commit_frames(SimulatedWriter& writer, size_t frame_count, uint64_t frame_bytes = 1000,
                                   Duration timeout = 10s);

  proto::LogState get_state(size_t index, TimelineId timeline = kTimeline);
  [[nodiscard]] bool wait_until_active(size_t index, Duration timeout = 10s);
  AwaitedNodes list_awaited_nodes(size_t index);
  StatusOr<proto::ConfirmDiskReply> confirm_disk(size_t index);
  StatusOr<std::string> read_wal(size_t index, Lsn start_lsn, bool is_local_only = false,
                                 TimelineId timeline = kTimeline);
  /// Returns whether the keeper serves exactly what `writer` has committed, from the start of the log.
  testing::AssertionResult has_committed_wal(size_t index, SimulatedWriter& writer);

  /// Returns a vote request that may depose any writer.
  static proto::VoteRequest make_vote(uint64_t term, uint64_t nonce);
  /// `history` has pairs of a term and an offset from kStartLsn. The nonce equals the last term.
  static proto::AttachRequest make_attach(const std::vector<std::pair<uint64_t, uint64_t>>& history);
  /// Attaches `connection` and runs the simulation until the keeper answers.
  StatusOr<proto::LogState> attach(size_t index, ConnectionId connection,
                                   const proto::AttachRequest& request);
  /// Sends the WAL of `term` between two offsets from kStartLsn, without running the simulation.
  void send_append(size_t index, ConnectionId connection, uint64_t term, uint64_t start_offset,
                   uint64_t end_offset, uint64_t commit_offset = 0);

  /// Declared first, because the cluster's events refer to them.
  std::list<SimulatedWriter> writers;
  SimulatedCluster cluster;
  std::deque<SimulatedHost>& hosts = cluster.hosts;
};

class ClusterTest : public testing::Test, public ClusterFixture {};

}  // namespace baton::keeper

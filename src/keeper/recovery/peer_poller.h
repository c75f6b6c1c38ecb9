#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "keeper/recovery/membership.h"

namespace baton::keeper {

/// Both sides of PollPeerRequest. It asks each peer about many logs in one request, with one request
/// outstanding per peer, and exchanges incarnations and markers along the way.
class PeerPoller {
 public:
  /// `state` is null if the peer did not answer or lacks the log.
  using AnswerHandler =
      std::function<void(Log&, const std::string& peer_id, const proto::PeerLogState* state)>;

  PeerPoller(const Options& options, Environment& environment, LogStore& store, DiskVerifier& verifier,
             Membership& membership, AnswerHandler handle_answer);

  /// Makes the log's other keepers recipients of markers.
  void add_peers(const Log& log);
  /// `handle_answer` runs later, at least once, with an answer that was sent after this call.
  void poll(const Log& log, const proto::NodeAddress& peer);
  void handle_request(const proto::PollPeerRequest& request, ReplyHandler<proto::PollPeerReply> handler);
  void tick();
  /// Whether `log` is stale or lacks uncommitted WAL, or a witness may yet show that it is stale.
  [[nodiscard]] bool may_be_stale(const Log& log) const;

 private:
  struct Peer {
    proto::NodeAddress node;
    absl::btree_set<TimelineId> queued_timelines;
    bool is_request_running = false;
    bool is_request_scheduled = false;
    TimePoint retry_time;
    TimePoint next_marker_time;
    /// Markers are sent only after the peer's old marker has been checked and the verdict is durable.
    bool is_marker_checked = false;
    proto::DiskMarker sent_marker;
    TimePoint request_time;
  };

  Peer& get_peer(const proto::NodeAddress& node);
  /// Records a peer's marker in the keeper state, and saves that if the marker is of a new incarnation.
  const proto::DiskMarker& record_peer_marker(const std::string& peer_id, const proto::DiskMarker& marker);
  void send_request(Peer& peer);
  void handle_reply(Peer& peer, const proto::PollPeerRequest& request,
                    const StatusOr<proto::PollPeerReply>& reply);
  [[nodiscard]] proto::PeerLogState make_state(const Log& log) const;

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  DiskVerifier& verifier_;
  Membership& membership_;
  AnswerHandler handle_answer_;
  /// Running requests refer to their entries, so the container keeps addresses stable.
  std::map<std::string, Peer> peers_;
  /// Replies that wait for the next tick, which saves the markers of all peers in one record.
  std::vector<std::function<void()>> marker_replies_;
};

}  // namespace baton::keeper

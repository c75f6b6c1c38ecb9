#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "keeper/recovery/certificates.h"
#include "keeper/recovery/membership.h"

namespace baton::keeper {

/// Both sides of PollPeerRequest. It asks each peer about many logs in one request, with one request
/// outstanding per peer, and exchanges incarnations, markers and exclusions along the way. A request without
/// logs is a heartbeat, by which it finds silent peers.
class PeerPoller {
 public:
  /// `state` is null if the peer did not answer or lacks the log.
  using AnswerHandler =
      std::function<void(Log&, const std::string& peer_id, const proto::PeerLogState* state)>;

  PeerPoller(const Options& options, Environment& environment, LogStore& store, DiskVerifier& verifier,
             Membership& membership, Exclusions& exclusions, Certificates& certificates,
             AnswerHandler handle_answer);

  /// Makes the log's other keepers recipients of markers.
  void add_peers(const Log& log);
  /// `handle_answer` runs later, at least once, with an answer that was sent after this call.
  void poll(const Log& log, const proto::NodeAddress& peer);
  void handle_request(const proto::PollPeerRequest& request, ReplyHandler<proto::PollPeerReply> handler);
  void tick();
  /// Sends each peer a heartbeat soon.
  void request_heartbeats();
  /// As PeerLogState.is_intact.
  [[nodiscard]] bool is_intact(const Log& log) const;

 private:
  /// Reads of a silent peer's marker in etcd, which show that it is running, and in which incarnation.
  struct MarkerReads {
    /// A log has no quorum among the peers that answer.
    bool is_needed = false;
    /// TimePoint::max() while a read is running.
    TimePoint next_read_time;
    std::optional<proto::DiskMarker> last_marker;
    /// The result of Exclusions::list_unlisted_ids before the first read, and the new markers since that
    /// read.
    std::vector<uint64_t> unlisted_ids;
    int new_marker_count = 0;
  };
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
    TimePoint next_heartbeat_time;
    /// When the first request after the last reply was sent.
    std::optional<TimePoint> unanswered_time;
    bool has_probed_etcd = false;
    bool is_silent = false;
    MarkerReads marker_reads;
    /// Until then, its markers show that the silent peer is running.
    TimePoint running_expiry_time;
    /// The peer's latest known incarnation when the last request was sent.
    uint64_t polled_incarnation = 0;
    /// A restarted peer is not excluded while the request to its former process awaits its timeout.
    TimePoint earliest_exclusion_time;
    /// The keepers that this peer last reported as silent.
    absl::btree_set<std::string> silent_peer_ids;
    /// The first incarnation of the peer that answered a request of this session with etcd.
    uint64_t etcd_session_id = 0;
    uint64_t followed_incarnation = 0;
    /// The latest incarnation of the peer that has asked about its shutdown, and this keeper's marker then.
    uint64_t querying_incarnation = 0;
    proto::DiskMarker query_marker;
    /// Of this keeper's own queries about its shutdown.
    TimePoint next_query_time;
    int query_count = 0;
  };

  Peer& get_peer(const proto::NodeAddress& node);
  /// Records a peer's marker in the keeper state, and saves that if the marker is of a new incarnation.
  const proto::DiskMarker& record_peer_marker(const std::string& peer_id, const proto::DiskMarker& marker);
  void record_silent_peers(Peer& reporter, const google::protobuf::RepeatedPtrField<std::string>& peer_ids);
  /// Returns PollPeerReply.has_followed_etcd. The answer to an incarnation's first request is false.
  bool check_etcd_session(Peer& peer, const proto::PollPeerRequest& request);
  void schedule_request(Peer& peer);
  void send_request(Peer& peer);
  /// Excludes each silent peer that the other voters of some log do not hear either.
  void exclude_silent_peers();
  [[nodiscard]] bool is_silent_for_other_voters(const Log& log, const std::string& silent_id) const;
  /// Whether that peer is a voter of `log`, which has no quorum without silent peers.
  [[nodiscard]] bool needs_silent_peer(const Log& log, const std::string& silent_id) const;
  void read_peer_marker(Peer& peer);
  void handle_peer_marker(Peer& peer, const proto::DiskMarker& marker);
  [[nodiscard]] google::protobuf::RepeatedPtrField<std::string> list_silent_peers() const;
  void handle_reply(Peer& peer, const proto::PollPeerRequest& request,
                    const StatusOr<proto::PollPeerReply>& reply);
  [[nodiscard]] proto::PeerLogState make_state(const Log& log, const std::string& peer_id,
                                               const CertificateList& peer_certificates) const;

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  DiskVerifier& verifier_;
  Membership& membership_;
  Exclusions& exclusions_;
  Certificates& certificates_;
  AnswerHandler handle_answer_;
  /// Running requests refer to their entries, so the container keeps addresses stable.
  std::map<std::string, Peer> peers_;
  TimePoint next_exclusion_time_;
};

}  // namespace baton::keeper

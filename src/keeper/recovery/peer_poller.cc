#include "keeper/recovery/peer_poller.h"

#include "consensus/quorum.h"

namespace baton::keeper {
namespace {

constexpr Duration kPollTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;
/// Bounds the time for which one request keeps the peer from its commits.
constexpr int kMaxLogsPerRequest = 128;
/// Of requests that only ask a peer to confirm a clean shutdown. All other requests ask too.
constexpr int kMaxQueryCount = 10;
constexpr int kEtcdProbeDivisor = 12;
constexpr Duration kMarkerReadInterval = 200ms;
/// Exceeds the interval between the markers of an idle keeper.
constexpr Duration kRunningPeerTimeout = 3s;

/// Returns the greatest possible value if `message` does not state it.
uint64_t get_sender_incarnation(const auto& message, const std::string& sender_id) {
  const auto entry = message.incarnations().find(sender_id);
  return entry == message.incarnations().end() ? UINT64_MAX : entry->second;
}

}  // namespace

PeerPoller::PeerPoller(const Options& options, Environment& environment, LogStore& store,
                       DiskVerifier& verifier, Membership& membership, Exclusions& exclusions,
                       Certificates& certificates, AnswerHandler handle_answer)
    : options_(options),
      environment_(environment),
      store_(store),
      verifier_(verifier),
      membership_(membership),
      exclusions_(exclusions),
      certificates_(certificates),
      handle_answer_(std::move(handle_answer)) {}

void PeerPoller::add_peers(const Log& log) {
  for (const proto::NodeAddress& node : consensus::list_keepers(log.acceptor.get_configuration())) {
    if (node.id() == options_.keeper_id) continue;
    const bool is_new = !peers_.contains(node.id());
    Peer& peer = get_peer(node);
    if (is_new) schedule_request(peer);
  }
}

void PeerPoller::poll(const Log& log, const proto::NodeAddress& node) {
  Peer& peer = get_peer(node);
  peer.queued_timelines.insert(log.timeline);
  schedule_request(peer);
}

void PeerPoller::request_heartbeats() {
  for (auto& [peer_id, peer] : peers_) {
    peer.next_heartbeat_time = {};
    schedule_request(peer);
  }
}

void PeerPoller::schedule_request(Peer& peer) {
  if (std::exchange(peer.is_request_scheduled, true)) return;
  environment_.defer([this, &peer] {
    peer.is_request_scheduled = false;
    send_request(peer);
  });
}

void PeerPoller::handle_request(const proto::PollPeerRequest& request,
                                ReplyHandler<proto::PollPeerReply> handler) {
  store_.merge_incarnations(request.incarnations());
  const proto::DiskMarker known_marker = record_peer_marker(request.keeper_id(), request.marker());
  certificates_.apply_exclusions(request.exclusions());
  bool has_followed_etcd = false;
  if (const auto entry = peers_.find(request.keeper_id()); entry != peers_.end()) {
    Peer& peer = entry->second;
    has_followed_etcd = check_etcd_session(peer, request);
    record_silent_peers(peer, request.silent_peer_ids());
    if (store_.get_incarnation(request.keeper_id()) > peer.polled_incarnation) {
      peer.earliest_exclusion_time = environment_.get_time() + options_.peer_silence_timeout;
      exclusions_.withdraw_proposal(request.keeper_id());
    }
    // An excluded peer has returned.
    if (peer.is_silent) peer.next_heartbeat_time = {};
  }

  std::vector<const Log*> logs;
  for (const proto::PollPeerRequest::Log& entry : request.logs()) {
    const TimelineId timeline(entry.timeline());
    if (entry.start_lsn() == 0 && store_.find_log(timeline) == nullptr) continue;
    Log* log = membership_.apply_configuration(timeline, entry.configuration(), Lsn(entry.start_lsn()));
    if (log == nullptr) continue;
    store_.record_fork(*log, Lsn(entry.fork_lsn()));
    log->acceptor.record_claim(request.keeper_id(), entry.claim());
    store_.save_metadata(*log);
    logs.push_back(log);
  }
  auto send_reply = [this, logs, known_marker, has_followed_etcd, peer_id = request.keeper_id(),
                     peer_certificates = request.certificates(), handler = std::move(handler)] {
    proto::PollPeerReply reply;
    *reply.mutable_certificates() = certificates_.list_for_owner(peer_id);
    *reply.mutable_silent_peer_ids() = list_silent_peers();
    *reply.mutable_incarnations() = store_.get_state().incarnations();
    *reply.mutable_known_marker() = known_marker;
    reply.set_has_followed_etcd(has_followed_etcd);
    if (const auto peer = peers_.find(peer_id); peer != peers_.end() && peer->second.is_marker_checked)
      *reply.mutable_marker() = store_.get_durable_marker();
    for (const Log* log : logs) *reply.add_logs() = make_state(*log, peer_id, peer_certificates);
    handler(reply);
  };
  // Whatever this keeper accepted before it knew the sender's incarnation has to be in the answer.
  store_.get_journal().run_when_durable(std::move(send_reply));
}

bool PeerPoller::check_etcd_session(Peer& peer, const proto::PollPeerRequest& request) {
  if (request.shutdown_incarnation() == 0) return false;
  const uint64_t incarnation = get_sender_incarnation(request, request.keeper_id());
  if (std::exchange(peer.querying_incarnation, incarnation) != incarnation) {
    peer.query_marker = store_.get_durable_marker();
    verifier_.publish_later_marker();
  }
  const EtcdSession session = environment_.get_etcd_session();
  return session.id != 0 && session.id == peer.etcd_session_id &&
         peer.followed_incarnation <= request.shutdown_incarnation() &&
         consensus::is_marker_behind(peer.query_marker, session.last_marker);
}

bool PeerPoller::is_intact(const Log& log) const {
  if (log.is_active()) return true;
  const proto::Configuration& configuration = log.acceptor.get_configuration();
  // Recovery by pairs tolerates one older copy without these checks. They can reveal a second one.
  const auto is_check_pending = [&](const proto::NodeAddress& keeper) {
    if (keeper.id() == options_.keeper_id || !consensus::is_voter(configuration, keeper.id())) return false;
    const auto peer = peers_.find(keeper.id());
    return peer == peers_.end() || (!peer->second.is_marker_checked && !peer->second.is_silent);
  };
  return !log.acceptor.get_metadata().is_stale() && !log.uncommitted_gap && !verifier_.is_verdict_pending() &&
         std::ranges::none_of(consensus::list_keepers(configuration), is_check_pending);
}

void PeerPoller::tick() {
  const TimePoint now = environment_.get_time();
  for (auto& [peer_id, peer] : peers_) {
    if (peer.is_silent || !peer.unanswered_time) continue;
    // If an etcd member has failed with the peer, a request to it must time out before the exclusion is due.
    if (now >= *peer.unanswered_time + options_.peer_silence_timeout / kEtcdProbeDivisor &&
        !std::exchange(peer.has_probed_etcd, true) && store_.get_journal().has_space(0) &&
        store_.get_journal().get_available_bytes() > 0)
      verifier_.publish_later_marker();
    if (now < *peer.unanswered_time + options_.peer_silence_timeout) continue;
    peer.is_silent = true;
    next_exclusion_time_ = {};
    request_heartbeats();
  }
  if (now >= next_exclusion_time_) {
    next_exclusion_time_ = now + options_.get_peer_heartbeat_interval();
    exclude_silent_peers();
  }
  for (auto& [peer_id, peer] : peers_) {
    send_request(peer);
    read_peer_marker(peer);
  }
}

void PeerPoller::exclude_silent_peers() {
  const TimePoint now = environment_.get_time();
  const bool has_several_silent_peers = list_silent_peers().size() > 1;
  for (auto& [peer_id, peer] : peers_) {
    peer.marker_reads.is_needed =
        peer.is_silent && has_several_silent_peers &&
        std::ranges::any_of(store_.get_logs(), [&, &silent_id = peer_id](const auto& entry) {
          return needs_silent_peer(*entry.second, silent_id);
        });
    // An exclusion for the sake of another log would stop that one again.
    if (peer.marker_reads.is_needed && now < peer.running_expiry_time) continue;
    if (!peer.is_silent || now < peer.earliest_exclusion_time || !exclusions_.can_exclude_peer(peer_id))
      continue;
    if (std::ranges::any_of(store_.get_logs(), [&, &silent_id = peer_id](const auto& entry) {
          return is_silent_for_other_voters(*entry.second, silent_id);
        })) {
      exclusions_.exclude_peer(peer_id);
    }
  }
}

bool PeerPoller::is_silent_for_other_voters(const Log& log, const std::string& silent_id) const {
  const proto::Configuration& configuration = log.acceptor.get_configuration();
  return log.is_active() && consensus::is_voter(configuration, silent_id) &&
         consensus::has_quorum(configuration, [&](const std::string& voter_id) {
           const auto peer = peers_.find(voter_id);
           return voter_id == options_.keeper_id || (peer != peers_.end() && !peer->second.is_silent &&
                                                     peer->second.silent_peer_ids.contains(silent_id));
         });
}

bool PeerPoller::needs_silent_peer(const Log& log, const std::string& silent_id) const {
  const proto::Configuration& configuration = log.acceptor.get_configuration();
  return log.is_active() && consensus::is_voter(configuration, silent_id) &&
         !consensus::has_quorum(configuration, [&](const std::string& voter_id) {
           const auto peer = peers_.find(voter_id);
           return peer == peers_.end() || !peer->second.is_silent;
         });
}

void PeerPoller::read_peer_marker(Peer& peer) {
  MarkerReads& reads = peer.marker_reads;
  if (environment_.get_time() < reads.next_read_time) return;
  if (!reads.is_needed) return reads.last_marker.reset();
  std::vector<uint64_t> unlisted_ids = exclusions_.list_unlisted_ids(peer.node.id());
  if (!reads.last_marker || unlisted_ids != reads.unlisted_ids)
    reads = {.is_needed = true, .unlisted_ids = std::move(unlisted_ids)};
  reads.next_read_time = TimePoint::max();
  environment_.run_in_background(
      WorkKind::kControlPlane,
      [control_plane = &environment_.get_control_plane(), peer_id = peer.node.id()] {
        return control_plane->read_witness_record(peer_id);
      },
      [this, &peer](const StatusOr<proto::WitnessRecord>& record) {
        peer.marker_reads.next_read_time = environment_.get_time() + kMarkerReadInterval;
        if (record.ok() && !record->markers().empty()) handle_peer_marker(peer, *record->markers().rbegin());
      });
}

void PeerPoller::handle_peer_marker(Peer& peer, const proto::DiskMarker& marker) {
  MarkerReads& reads = peer.marker_reads;
  const std::optional<proto::DiskMarker> previous_marker = std::exchange(reads.last_marker, marker);
  if (!previous_marker || !consensus::is_marker_behind(*previous_marker, marker)) return;
  peer.running_expiry_time = environment_.get_time() + kRunningPeerTimeout;
  google::protobuf::Map<std::string, uint64_t> incarnations;
  incarnations[peer.node.id()] = marker.incarnation();
  store_.merge_incarnations(incarnations);
  // The first new marker can be a delayed write of a former process. The write of the second is conditional
  // on the first, so it was sent after the first read.
  const bool is_marker_recent = ++reads.new_marker_count >= 2;
  exclusions_.handle_running_peer(peer.node.id(),
                                  is_marker_recent ? reads.unlisted_ids : std::vector<uint64_t>());
}

google::protobuf::RepeatedPtrField<std::string> PeerPoller::list_silent_peers() const {
  google::protobuf::RepeatedPtrField<std::string> peer_ids;
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.is_silent) *peer_ids.Add() = peer_id;
  }
  return peer_ids;
}

void PeerPoller::record_silent_peers(Peer& reporter,
                                     const google::protobuf::RepeatedPtrField<std::string>& peer_ids) {
  if (std::ranges::equal(reporter.silent_peer_ids, peer_ids)) return;
  reporter.silent_peer_ids = {peer_ids.begin(), peer_ids.end()};
  next_exclusion_time_ = {};
}

PeerPoller::Peer& PeerPoller::get_peer(const proto::NodeAddress& node) {
  Peer& peer = peers_[node.id()];
  if (peer.node.address() != node.address() || peer.node.id().empty()) peer.node = node;
  return peer;
}

const proto::DiskMarker& PeerPoller::record_peer_marker(const std::string& peer_id,
                                                        const proto::DiskMarker& marker) {
  proto::DiskMarker& known_marker = (*store_.get_state().mutable_peer_markers())[peer_id];
  const bool is_new_incarnation = marker.incarnation() > known_marker.incarnation();
  if (consensus::is_marker_behind(known_marker, marker)) known_marker = marker;
  if (is_new_incarnation) store_.save_state();
  return known_marker;
}

void PeerPoller::send_request(Peer& peer) {
  const TimePoint now = environment_.get_time();
  if (peer.is_request_running || now < peer.retry_time) return;
  const std::optional<proto::DiskMarker> marker = verifier_.get_marker();
  if (!marker) return;
  // The single batch of an idle keeper waits for the heartbeat.
  const bool is_marker_due =
      now >= peer.next_marker_time && marker->sequence() > peer.sent_marker.sequence() + 1;
  const bool is_heartbeat_due = now >= peer.next_heartbeat_time;
  const bool is_query_due = verifier_.get_unconfirmed_shutdown() != 0 && now >= peer.next_query_time &&
                            peer.query_count < kMaxQueryCount;
  if (peer.queued_timelines.empty() && !is_marker_due && !is_heartbeat_due && !is_query_due) return;
  if (is_query_due) {
    peer.next_query_time = now + kTickInterval / 2;
    ++peer.query_count;
  }
  if (is_heartbeat_due)
    peer.next_heartbeat_time = now + options_.get_peer_heartbeat_interval() - kTickInterval / 2;

  auto request = std::make_shared<proto::PollPeerRequest>();
  request->set_keeper_id(options_.keeper_id);
  request->set_recipient_id(peer.node.id());
  *request->mutable_incarnations() = store_.get_state().incarnations();
  *request->mutable_exclusions() = exclusions_.begin_request(peer.node.id(), is_heartbeat_due);
  *request->mutable_certificates() = certificates_.list_for_owner(peer.node.id());
  *request->mutable_silent_peer_ids() = list_silent_peers();
  request->set_shutdown_incarnation(verifier_.get_unconfirmed_shutdown());
  if (peer.is_marker_checked) {
    *request->mutable_marker() = *marker;
    if (is_marker_due) peer.next_marker_time = now + options_.marker_interval - kTickInterval / 2;
  }
  while (peer.is_marker_checked && !peer.queued_timelines.empty() &&
         request->logs_size() < kMaxLogsPerRequest) {
    const Log& log = *store_.find_log(*peer.queued_timelines.begin());
    peer.queued_timelines.erase(peer.queued_timelines.begin());
    proto::PollPeerRequest::Log& entry = *request->add_logs();
    entry.set_timeline(log.timeline.value);
    entry.set_fork_lsn(log.acceptor.get_metadata().fork_lsn());
    // A claim that a crash could undo would make this disk stale.
    entry.set_claim(consensus::get_claim(log.durable_metadata, options_.keeper_id));
    *entry.mutable_configuration() = log.acceptor.get_configuration();
    if (log.acceptor.get_term() != Term()) entry.set_start_lsn(log.acceptor.get_metadata().start_lsn());
  }
  peer.is_request_running = true;
  peer.polled_incarnation = store_.get_incarnation(peer.node.id());
  if (!peer.unanswered_time) peer.unanswered_time = now;
  environment_.poll_peer(peer.node, *request, kPollTimeout,
                         [this, &peer, request, session_id = environment_.get_etcd_session().id](
                             const StatusOr<proto::PollPeerReply>& reply) {
                           peer.is_request_running = false;
                           if (reply.ok() && std::exchange(peer.etcd_session_id, session_id) != session_id)
                             peer.followed_incarnation = get_sender_incarnation(*reply, peer.node.id());
                           handle_reply(peer, *request, reply);
                           send_request(peer);
                         });
}

void PeerPoller::handle_reply(Peer& peer, const proto::PollPeerRequest& request,
                              const StatusOr<proto::PollPeerReply>& reply) {
  const std::string peer_id = peer.node.id();
  absl::btree_map<TimelineId, const proto::PeerLogState*> answers;
  for (const proto::PollPeerRequest::Log& entry : request.logs())
    answers[TimelineId(entry.timeline())] = nullptr;
  if (reply.ok()) {
    peer.sent_marker = request.marker();
    peer.unanswered_time.reset();
    peer.running_expiry_time = {};
    peer.is_silent = peer.has_probed_etcd = false;
    record_silent_peers(peer, reply->silent_peer_ids());
    if (!peer.is_marker_checked) {
      // The next request replaces the peer's evidence, so it waits until the verdict is durable.
      peer.is_request_running = true;
      verifier_.check_peer_marker(reply->known_marker());
    }
    store_.merge_incarnations(reply->incarnations());
    if (reply->has_followed_etcd()) verifier_.confirm_shutdown();
    record_peer_marker(peer_id, reply->marker());
    exclusions_.handle_reply(request, *reply);
    if (!peer.is_marker_checked) {
      return store_.get_journal().run_when_durable([this, &peer] {
        peer.is_marker_checked = true;
        peer.is_request_running = false;
        send_request(peer);
      });
    }
    // Otherwise the peer knew a later incarnation of this keeper, and the answers prove nothing.
    const bool is_incarnation_current =
        request.incarnations().at(options_.keeper_id) == store_.get_incarnation(options_.keeper_id);
    for (const proto::PeerLogState& state : reply->logs()) {
      const auto answer = answers.find(TimelineId(state.metadata().timeline()));
      if (is_incarnation_current && answer != answers.end()) answer->second = &state;
    }
  } else {
    peer.retry_time = environment_.get_time() + kRetryDelay;
    peer.next_marker_time = environment_.get_time() + options_.get_peer_heartbeat_interval();
    for (const TimelineId timeline : std::exchange(peer.queued_timelines, {})) answers[timeline] = nullptr;
  }
  for (const auto& [timeline, state] : answers) handle_answer_(*store_.find_log(timeline), peer_id, state);
}

proto::PeerLogState PeerPoller::make_state(const Log& log, const std::string& peer_id,
                                           const CertificateList& peer_certificates) const {
  proto::PeerLogState state;
  *state.mutable_metadata() = log.durable_metadata;
  state.mutable_metadata()->set_is_stale(log.acceptor.get_metadata().is_stale());
  state.set_is_intact(is_intact(log));
  *state.mutable_certificates() = certificates_.list_for_log(log);
  for (const proto::Certificate& certificate : peer_certificates) {
    if (!state.metadata().is_stale() && exclusions_.is_open(certificate.exclusion().id()))
      state.add_confirmed_certificate_ids(certificate.id());
  }
  state.set_excludes_requester(exclusions_.excludes_peer(log, peer_id));
  // A recovery that has just finished may have raised the term, and a higher one is always safe to adopt.
  state.mutable_metadata()->set_term(log.acceptor.get_term().value);
  state.set_is_active(log.is_active());
  state.set_incarnation(store_.get_incarnation(options_.keeper_id));
  state.set_flush_lsn(log.flush_lsn.value);
  state.set_commit_lsn(std::min(log.readable_lsn, log.flush_lsn).value);
  state.set_uploaded_lsn(log.uploaded_lsn.value);
  return state;
}

}  // namespace baton::keeper

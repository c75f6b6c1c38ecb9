#include "keeper/recovery/peer_poller.h"

#include "consensus/quorum.h"

namespace baton::keeper {
namespace {

constexpr Duration kPollTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMarkerRetryDelay = 1s;
/// Bounds the time for which one request keeps the peer from its commits.
constexpr int kMaxLogsPerRequest = 128;

}  // namespace

PeerPoller::PeerPoller(const Options& options, Environment& environment, LogStore& store,
                       DiskVerifier& verifier, Membership& membership, AnswerHandler handle_answer)
    : options_(options),
      environment_(environment),
      store_(store),
      verifier_(verifier),
      membership_(membership),
      handle_answer_(std::move(handle_answer)) {}

void PeerPoller::add_peers(const Log& log) {
  for (const proto::NodeAddress& node : consensus::list_keepers(log.acceptor.get_configuration())) {
    if (node.id() != options_.keeper_id) get_peer(node);
  }
}

void PeerPoller::poll(const Log& log, const proto::NodeAddress& node) {
  Peer& peer = get_peer(node);
  peer.queued_timelines.insert(log.timeline);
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
  const bool syncs_marker = request.needs_durable_marker() && store_.get_journal().get_available_bytes() > 0;
  const bool is_save_deferred = syncs_marker && request.logs().empty();
  if (syncs_marker && !is_save_deferred) store_.save_state();

  std::vector<const Log*> logs;
  for (const proto::PollPeerRequest::Log& entry : request.logs()) {
    const TimelineId timeline(entry.timeline());
    if (entry.start_lsn() == 0 && store_.find_log(timeline) == nullptr) continue;
    Log* log = membership_.apply_configuration(timeline, entry.configuration(), Lsn(entry.start_lsn()));
    if (log == nullptr) continue;
    store_.record_fork(*log, Lsn(entry.fork_lsn()));
    logs.push_back(log);
  }
  auto send_reply = [this, logs, known_marker, peer_id = request.keeper_id(),
                     is_unsynced = request.needs_durable_marker() && !syncs_marker,
                     handler = std::move(handler)] {
    proto::PollPeerReply reply;
    reply.set_is_marker_unsynced(is_unsynced);
    *reply.mutable_incarnations() = store_.get_state().incarnations();
    *reply.mutable_known_marker() = known_marker;
    if (const auto peer = peers_.find(peer_id); peer != peers_.end() && peer->second.is_marker_checked)
      *reply.mutable_marker() = store_.get_durable_marker();
    for (const Log* log : logs) *reply.add_logs() = make_state(*log);
    handler(reply);
  };
  if (is_save_deferred) return marker_replies_.push_back(std::move(send_reply));
  // Whatever this keeper accepted before it knew the sender's incarnation has to be in the answer.
  store_.get_journal().run_when_durable(std::move(send_reply));
}

bool PeerPoller::may_be_stale(const Log& log) const {
  if (log.is_active()) return false;
  const proto::Configuration& configuration = log.acceptor.get_configuration();
  const auto is_unchecked_voter = [&](const proto::NodeAddress& keeper) {
    return consensus::is_voter(configuration, keeper.id()) &&
           !verifier_.get_peer_witnesses().is_checked(keeper.id());
  };
  return log.acceptor.get_metadata().is_stale() || log.uncommitted_gap || verifier_.is_verdict_pending() ||
         std::ranges::any_of(consensus::list_keepers(configuration), is_unchecked_voter);
}

void PeerPoller::tick() {
  if (!marker_replies_.empty()) store_.save_state();
  for (auto& send_reply : std::exchange(marker_replies_, {}))
    store_.get_journal().run_when_durable(std::move(send_reply));
  for (auto& [peer_id, peer] : peers_) send_request(peer);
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
  const bool is_marker_due =
      now >= peer.next_marker_time && consensus::is_marker_behind(peer.sent_marker, *marker);
  if (peer.queued_timelines.empty() && !is_marker_due) return;

  auto request = std::make_shared<proto::PollPeerRequest>();
  request->set_keeper_id(options_.keeper_id);
  request->set_recipient_id(peer.node.id());
  *request->mutable_incarnations() = store_.get_state().incarnations();
  if (peer.is_marker_checked) {
    *request->mutable_marker() = *marker;
    request->set_needs_durable_marker(is_marker_due && verifier_.is_etcd_late());
    if (is_marker_due) peer.next_marker_time = now + options_.marker_interval - kTickInterval / 2;
  }
  while (peer.is_marker_checked && !peer.queued_timelines.empty() &&
         request->logs_size() < kMaxLogsPerRequest) {
    const Log& log = *store_.find_log(*peer.queued_timelines.begin());
    peer.queued_timelines.erase(peer.queued_timelines.begin());
    proto::PollPeerRequest::Log& entry = *request->add_logs();
    entry.set_timeline(log.timeline.value);
    entry.set_fork_lsn(log.acceptor.get_metadata().fork_lsn());
    *entry.mutable_configuration() = log.acceptor.get_configuration();
    if (log.acceptor.get_term() != Term()) entry.set_start_lsn(log.acceptor.get_metadata().start_lsn());
  }
  peer.is_request_running = true;
  peer.request_time = now;
  environment_.poll_peer(peer.node, *request, kPollTimeout,
                         [this, &peer, request](const StatusOr<proto::PollPeerReply>& reply) {
                           peer.is_request_running = false;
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
    if (request.needs_durable_marker() || !verifier_.is_etcd_late()) peer.sent_marker = request.marker();
    if (!peer.is_marker_checked) {
      // The next request replaces the peer's evidence, so it waits until the verdict is durable.
      peer.is_request_running = true;
      verifier_.check_peer_marker(peer_id, reply->known_marker());
    }
    if (request.needs_durable_marker() && !reply->is_marker_unsynced())
      verifier_.get_peer_witnesses().record_durable_marker(peer_id, peer.request_time);
    store_.merge_incarnations(reply->incarnations());
    record_peer_marker(peer_id, reply->marker());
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
    peer.next_marker_time = environment_.get_time() + kMarkerRetryDelay;
    for (const TimelineId timeline : std::exchange(peer.queued_timelines, {})) answers[timeline] = nullptr;
  }
  for (const auto& [timeline, state] : answers) handle_answer_(*store_.find_log(timeline), peer_id, state);
}

proto::PeerLogState PeerPoller::make_state(const Log& log) const {
  proto::PeerLogState state;
  *state.mutable_metadata() = log.durable_metadata;
  state.mutable_metadata()->set_is_stale(may_be_stale(log));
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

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
  // Saved only with the next change of the state: storing each marker would produce a new one to publish.
  proto::DiskMarker& known_marker = (*store_.get_state().mutable_peer_markers())[request.keeper_id()];
  if (consensus::is_marker_behind(known_marker, request.marker())) known_marker = request.marker();

  std::vector<const Log*> logs;
  for (const proto::PollPeerRequest::Log& entry : request.logs()) {
    const TimelineId timeline(entry.timeline());
    if (entry.start_lsn() == 0 && store_.find_log(timeline) == nullptr) continue;
    const Log* log = membership_.apply_configuration(timeline, entry.configuration(), Lsn(entry.start_lsn()));
    if (log != nullptr) logs.push_back(log);
  }
  // Whatever this keeper accepted before it knew the sender's incarnation has to be in the answer.
  store_.get_journal().run_when_durable([this, logs, known_marker, handler = std::move(handler)] {
    proto::PollPeerReply reply;
    *reply.mutable_incarnations() = store_.get_state().incarnations();
    *reply.mutable_known_marker() = known_marker;
    for (const Log* log : logs) *reply.add_logs() = make_state(*log);
    handler(reply);
  });
}

void PeerPoller::tick() {
  for (auto& [peer_id, peer] : peers_) send_request(peer);
}

PeerPoller::Peer& PeerPoller::get_peer(const proto::NodeAddress& node) {
  Peer& peer = peers_[node.id()];
  if (peer.node.address() != node.address() || peer.node.id().empty()) peer.node = node;
  return peer;
}

void PeerPoller::send_request(Peer& peer) {
  const TimePoint now = environment_.get_time();
  if (peer.is_request_running || now < peer.retry_time) return;
  const std::optional<proto::DiskMarker> marker = verifier_.get_marker();
  const bool is_marker_due =
      marker && now >= peer.next_marker_time && consensus::is_marker_behind(peer.sent_marker, *marker);
  if (peer.queued_timelines.empty() && !is_marker_due) return;

  auto request = std::make_shared<proto::PollPeerRequest>();
  request->set_keeper_id(options_.keeper_id);
  *request->mutable_incarnations() = store_.get_state().incarnations();
  if (marker && peer.is_marker_checked) *request->mutable_marker() = *marker;
  while (!peer.queued_timelines.empty() && request->logs_size() < kMaxLogsPerRequest) {
    const Log& log = *store_.find_log(*peer.queued_timelines.begin());
    peer.queued_timelines.erase(peer.queued_timelines.begin());
    proto::PollPeerRequest::Log& entry = *request->add_logs();
    entry.set_timeline(log.timeline.value);
    *entry.mutable_configuration() = log.acceptor.get_configuration();
    if (log.acceptor.get_term() != Term()) entry.set_start_lsn(log.acceptor.get_metadata().start_lsn());
  }
  peer.is_request_running = true;
  peer.next_marker_time = now + options_.marker_interval - kTickInterval / 2;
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
    peer.sent_marker = request.marker();
    if (!peer.is_marker_checked) {
      verifier_.check_peer_marker(reply->known_marker());
      store_.get_journal().run_when_durable([&peer] { peer.is_marker_checked = true; });
    }
    store_.merge_incarnations(reply->incarnations());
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

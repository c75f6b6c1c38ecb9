#include "keeper/testing/simulated_writer.h"

namespace baton::keeper {

std::string make_wal(Term term, LsnRange range) {
  std::string wal(range.end_lsn - range.start_lsn, '\0');
  for (uint64_t offset = 0; offset < wal.size(); ++offset) {
    const uint64_t hash = (range.start_lsn.value + offset + (term.value << 40)) * 0x9E3779B97F4A7C15;
    wal[offset] = static_cast<char>(((hash ^ (hash >> 29)) * 0xBF58476D1CE4E5B9) >> 56);
  }
  return wal;
}

std::string make_wal(const consensus::TermHistory& history, LsnRange range) {
  std::string wal;
  for (int index = 0; index < history.size(); ++index) {
    const Lsn start_lsn = std::max(range.start_lsn, Lsn(history[index].start_lsn()));
    const Lsn end_lsn = index + 1 < history.size()
                            ? std::min(range.end_lsn, Lsn(history[index + 1].start_lsn()))
                            : range.end_lsn;
    if (start_lsn < end_lsn) wal += make_wal(Term(history[index].term()), {start_lsn, end_lsn});
  }
  return wal;
}

SimulatedWriter::SimulatedWriter(SimulatedCluster& cluster, TimelineId timeline,
                                 const proto::Configuration& configuration, Term known_term)
    : cluster_(cluster),
      election_({.timeline = timeline,
                 .configuration = configuration,
                 .nonce = cluster.random() | 1,
                 .known_term = known_term}) {
  cluster_.schedule({}, [this] { run_timer(); });
}

void SimulatedWriter::write(uint64_t size_bytes, bool is_ack_deferred) {
  frame_ends_.push_back(proposer_->get_end_lsn() + size_bytes);
  proposer_->extend_log(frame_ends_.back(), is_ack_deferred);
  send_appends();
}

void SimulatedWriter::set_phase(proto::Writer::Phase phase) {
  proto::Writer writer = proposer_->get_attach_request().writer();
  writer.set_phase(phase);
  proposer_->set_writer(writer);
  send_appends();
}

void SimulatedWriter::stop() {
  is_stopped_ = true;
  for (const auto& [index, connection] : std::exchange(connections_, {})) {
    cluster_.find_host(proposer_->get_keeper(index).id()).disconnect(connection);
  }
}

void SimulatedWriter::run_timer() {
  if (is_stopped_) return;
  is_elected() ? send_appends() : send_votes();
  cluster_.schedule(10ms, [this] { run_timer(); });
}

void SimulatedWriter::send_votes() {
  if (is_stopped_ || is_elected()) return;
  if (election_.get_phase() == consensus::Election::Phase::kWon) {
    proto::AttachRequest attach = election_.make_attach_request("agent");
    const Lsn start_lsn(attach.history().rbegin()->start_lsn());
    proposer_.emplace(std::move(attach), start_lsn, Lsn(), consensus::ProposerOptions{.zone = ""});
    return send_appends();
  }
  for (consensus::Election::Request& request : election_.take_requests(cluster_.get_time())) {
    request.message.set_replaces_term(UINT64_MAX);
    SimulatedHost& host = cluster_.find_host(request.keeper.id());
    if (!host.is_reachable() || unreachable_keeper_ids.contains(host.get_id())) {
      election_.handle_error(request, cluster_.get_time());
      continue;
    }
    host.deliver([this, &host, request](Keeper& keeper) {
      keeper.handle_vote(request.message, [this, &host, request](const StatusOr<proto::VoteReply>& reply) {
        host.send([this, request, reply] {
          election_.handle_reply(request, reply.value(), cluster_.get_time());
          send_votes();
        });
      });
    });
  }
}

void SimulatedWriter::send_appends() {
  if (is_stopped_) return;
  for (; !frame_ends_.empty() && frame_ends_.front() + retained_bytes <= proposer_->get_commit_lsn();
       frame_ends_.pop_front()) {
    proposer_->set_retained_lsn(frame_ends_.front());
  }
  for (size_t index = 0; index < proposer_->get_keeper_count(); ++index) {
    SimulatedHost& host = cluster_.find_host(proposer_->get_keeper(index).id());
    if (!proposer_->is_in_configuration(index) || unreachable_keeper_ids.contains(host.get_id())) {
      host.disconnect(connections_[index]);
    } else if (host.is_connected(connections_[index])) {
      send_to_keeper(index, host);
      continue;
    } else if (host.is_reachable()) {
      connections_[index] =
          host.connect([this, index](const auto& message) { handle_notification(index, message); });
      proposer_->handle_connect(index);
      send_to_keeper(index, host);
      continue;
    }
    proposer_->handle_disconnect(index);
  }
}

void SimulatedWriter::send_to_keeper(size_t index, SimulatedHost& host) {
  const ConnectionId connection = connections_[index];
  if (const proto::AttachRequest* request = proposer_->take_attach_request(index, cluster_.get_time())) {
    const auto handle_reply = [=, this, &host](const StatusOr<proto::LogState>& state) {
      host.send([=, this, &host] {
        if (!host.is_connected(connection)) return;
        if (!state.ok()) return host.disconnect(connection);
        proposer_->handle_attach_reply(index, *state, cluster_.get_time());
        send_appends();
      });
    };
    host.deliver([=, request = *request](Keeper& keeper) {
      keeper.handle_attach(connection, true, request, handle_reply);
    });
  }
  while (const auto append = proposer_->take_append(index, cluster_.get_time())) {
    host.deliver([connection, message = *append->message,
                  wal = make_wal(proposer_->get_term(), {append->start_lsn, append->end_lsn})](
                     Keeper& keeper) { keeper.handle_append(connection, message, wal); });
  }
}

void SimulatedWriter::handle_notification(size_t index, const google::protobuf::Message& message) {
  if (const auto* ack = dynamic_cast<const proto::AppendAck*>(&message)) {
    proposer_->handle_ack(index, *ack, cluster_.get_time());
  } else {
    proposer_->handle_state_notification(index, dynamic_cast<const proto::LogState&>(message));
  }
  send_appends();
}

}  // namespace baton::keeper

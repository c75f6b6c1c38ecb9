#include "proxy/relay/compute_link.h"

#include <absl/container/flat_hash_set.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

namespace baton::proxy {
namespace {

using Phase = ClientSession::Phase;

/// The keepers' report of an election can overtake the Handover that preceded it by this much.
constexpr Duration kLateHandoverTimeout = 500ms;

bool is_writer_silent(const consensus::TermCheck::Primary& primary) {
  return primary.get_view().has_quorum([](const proto::LogState& state) { return state.is_writer_silent(); });
}

/// Returns whether the peer's kernel has left a retransmission or a probe unanswered.
bool is_peer_unresponsive(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_retransmits > 0 || info.tcpi_probes > 0;
}

Portability convert_pin(uint8_t pin) {
  // The value of compute::session::Pin::kMovableAtHandover; see docs/formats/link.md.
  constexpr uint8_t kListenerPin = 2;
  if (pin == kListenerPin) return Portability::kPortableAtHandover;
  return pin < kListenerPin ? Portability::kPortable : Portability::kNotPortable;
}

StatusOr<RoleLogin> convert_login(const proto::link::Login& login) {
  const std::string_view error = login.error_response();
  if (error.empty()) return RoleLogin{login.role_oid(), login.verifier(), login.database_oid()};
  const std::string_view fields = error.substr(std::min(error.size(), kMessageHeaderBytes));
  const std::string_view code = find_error_field(fields, error_field::kSqlState);
  const std::string_view message = find_error_field(fields, error_field::kMessage);
  // After an operator intervention, another attempt or another compute may succeed.
  return code.starts_with("57P") ? make_error(StatusCode::kUnavailable, "{}", message)
                                 : make_client_error(code, message);
}

}  // namespace

ComputeLink::ComputeLink(LinkPtr handle, link::Connection connection, Poller& poller,
                         consensus::TermCheck& term_check, Queues& queues)
    : handle_(std::move(handle)),
      connection_(std::move(connection)),
      poller_(poller),
      term_check_(term_check),
      queues_(queues) {
  if (const ComputeAddress& compute = handle_->compute; !compute.is_replica()) {
    primary_ =
        &term_check.add_primary(compute.timeline, compute.term, handle_->tenant->keepers(), compute.zone);
  }
  if (const Status status = poller.add_descriptor(connection_->get_descriptor(), EPOLLIN, *this);
      !status.ok())
    close(status);
  // Messages can follow HelloReply in its batch.
  if (const Status status = handle_messages(); !status.ok()) close(status);
  schedule();
}

void ComputeLink::request_login(const Destination& destination, const StartupPacket& packet,
                                LoginCallback callback) {
  logins_[++last_login_id_] = {.callback = std::move(callback),
                               .ticket = primary_ != nullptr ? term_check_.request_ticket(*primary_) : 0};
  unused_time_ = {};
  proto::link::GetLogin request;
  request.set_role_name(packet.user);
  request.set_database_name(packet.database);
  // A replica that lags would check an old password.
  request.set_min_replay_lsn(destination.min_replay_lsn.value);
  request.set_replay_timeout_ms(std::max<int64_t>(to_milliseconds(destination.replay_timeout), 1));
  link::append_protobuf(get_batch(), link::MessageType::kGetLogin, last_login_id_, request);
}

void ComputeLink::attach_connection(ClientConnection& connection, const Destination& destination,
                                    uint64_t session_key) {
  connections_[session_key] = &connection;
  connection.link_ = this;
  connection.suspended_link_.reset();
  unused_time_ = {};
  destination_ = &destination;
  connection.get_session().attach(session_key, primary_ != nullptr ? &term_check_ : nullptr, primary_);
  destination_ = nullptr;
}

void ComputeLink::remove_connection(ClientConnection& connection) {
  connections_.erase(connection.get_session().get_session_key());
  if (std::exchange(connection.is_in_held_list_, false)) std::erase(held_list_, &connection);
  connection.link_ = nullptr;
}

std::string& ComputeLink::get_batch() {
  if (!connection_) return discarded_batch_;
  if (!std::exchange(is_unflushed_, true)) queues_.unflushed_links.push_back(this);
  return connection_->get_batch();
}

void ComputeLink::flush() {
  is_unflushed_ = false;
  if (!connection_) return;
  Status status = connection_->flush();
  if (status.ok() && is_watching_output_ != connection_->has_pending_output()) {
    is_watching_output_ = !is_watching_output_;
    status = poller_.modify_descriptor(connection_->get_descriptor(),
                                       is_watching_output_ ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
  }
  // The next read fails too, but only after the replies that have already arrived.
  if (!status.ok()) shutdown(connection_->get_descriptor(), SHUT_RDWR);
}

void ComputeLink::handle_events(uint32_t events) {
  if ((events & EPOLLOUT) != 0) get_batch();
  is_readable_ |= events != EPOLLOUT;
  schedule();
}

void ComputeLink::serve() {
  is_scheduled_ = false;
  if (connection_ && std::exchange(is_readable_, false)) {
    if (const Status status = receive_messages(); !status.ok()) close(status);
  }
  release_replies();
  if (primary_ != nullptr && primary_->is_fenced()) handle_->is_open = false;
  release_logins();
}

void ComputeLink::close(const Status& reason) {
  if (!connection_) return;
  if (!connections_.empty()) {
    spdlog::info("the link to the compute of tenant {} at {} ended with {} sessions: {}",
                 handle_->tenant->name(), handle_->compute.address, connections_.size(), reason);
  }
  connection_.reset();
  handle_->is_open = false;
  schedule();
}

Status ComputeLink::receive_messages() {
  ASSIGN_OR_RETURN(const bool has_input, connection_->receive());
  has_input_since_tick_ |= has_input;
  return handle_messages();
}

Status ComputeLink::handle_messages() {
  while (connection_) {
    ASSIGN_OR_RETURN(const std::optional<link::Message> message, connection_->read_message());
    if (primary_ != nullptr) term_check_.handle_commit_lsn(*primary_, connection_->get_received_flush_lsn());
    if (!message) break;
    RETURN_IF_ERROR(handle_message(*message));
  }
  return OkStatus();
}

Status ComputeLink::handle_message(const link::Message& message) {
  if (message.type == link::MessageType::kHandover) {
    proto::link::Handover handover;
    RETURN_IF_ERROR(link::parse_protobuf(message.body, handover));
    handle_handover(handover);
  } else if (message.type == link::MessageType::kLogin) {
    proto::link::Login answer;
    RETURN_IF_ERROR(link::parse_protobuf(message.body, answer));
    if (primary_ != nullptr) term_check_.request_commit(*primary_, Lsn(answer.dependency_lsn()));
    if (const auto login = logins_.find(message.session_key); login != logins_.end())
      login->second.answer = std::move(answer);
  } else if (const auto entry = connections_.find(message.session_key); entry != connections_.end()) {
    return handle_session_message(*entry->second, message);
  }
  return OkStatus();
}

Status ComputeLink::handle_session_message(ClientConnection& connection, const link::Message& message) {
  ClientSession& session = connection.get_session();
  if (message.type == link::MessageType::kReply) {
    ASSIGN_OR_RETURN(const link::Reply reply, link::parse_reply(message.body));
    ReplyChunk chunk{
        .bytes = reply.bytes, .dependency_lsn = reply.dependency_lsn, .portability = convert_pin(reply.pin)};
    if (reply.is_ready_for_query) chunk.consumed_input_bytes = reply.consumed_input_bytes;
    session.handle_reply(chunk);
    if (std::exchange(connection.last_active_tick_, tick_count_) != tick_count_) ++active_session_count_;
    if (session.has_held_replies()) {
      if (!std::exchange(connection.is_in_held_list_, true)) held_list_.push_back(&connection);
      return OkStatus();
    }
  } else if (message.type == link::MessageType::kStateUpdate) {
    ASSIGN_OR_RETURN(const link::StateUpdate update, link::parse_state_update(message.body));
    session.handle_state_change(StateChange(update.key, update.value));
    if (session.get_phase() != Phase::kClosed) return OkStatus();
  } else if (message.type == link::MessageType::kCredit) {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, link::parse_number(message.body));
    session.handle_credit(size_bytes);
  } else if (message.type == link::MessageType::kSessionClosed) {
    session.handle_session_closed();
  }
  connection.schedule();
  return OkStatus();
}

void ComputeLink::handle_handover(const proto::link::Handover& handover) {
  handle_->is_handed_over = true;
  handle_->is_suspended = handover.is_suspension();
  close(absl::AbortedError("the compute has handed over"));
  const absl::flat_hash_set<uint64_t> interrupted_keys(handover.interrupted_session_keys().begin(),
                                                       handover.interrupted_session_keys().end());
  for (const auto& [session_key, connection] : connections_) {
    if (!interrupted_keys.contains(session_key)) connection->get_session().handle_handover();
    if (handover.is_suspension()) connection->suspended_link_ = handle_;
    connection->schedule();
  }
}

void ComputeLink::release_replies() {
  std::erase_if(held_list_, [](ClientConnection* connection) {
    ClientSession& session = connection->get_session();
    session.release_replies();
    connection->is_in_held_list_ = session.has_held_replies();
    if (!connection->is_in_held_list_ || !session.get_client_output().empty()) connection->schedule();
    return !connection->is_in_held_list_;
  });
}

void ComputeLink::release_logins() {
  std::erase_if(logins_, [this](const auto& entry) {
    const PendingLogin& login = entry.second;
    if (login.answer &&
        (primary_ == nullptr || (primary_->is_confirmed(login.ticket) &&
                                 primary_->is_committed(Lsn(login.answer->dependency_lsn()))))) {
      login.callback(convert_login(*login.answer));
      return true;
    }
    if (handle_->is_open) return false;
    login.callback(absl::UnavailableError("it was lost or replaced"));
    return true;
  });
}

std::vector<ClientConnection*> ComputeLink::take_lost_connections() {
  const bool is_fenced = primary_ != nullptr && primary_->is_fenced();
  std::vector<ClientConnection*> lost_connections;
  for (const auto& [session_key, connection] : connections_) {
    const ClientSession& session = connection->get_session();
    const bool needs_handover = connection_ && session.get_portability() == Portability::kPortableAtHandover;
    const bool needs_term_check = session.get_phase() == Phase::kHandedOver && !is_fenced;
    if (!needs_handover && !needs_term_check) lost_connections.push_back(connection);
  }
  for (ClientConnection* connection : lost_connections) {
    connection->get_session().handle_compute_loss();
    remove_connection(*connection);
    connection->schedule();
  }
  if (connections_.empty()) connection_.reset();
  return lost_connections;
}

/// The kernel of a frozen proxy still answers TCP, so the compute needs these to release its sessions' locks.
void ComputeLink::send_heartbeat(Duration elapsed) {
  constexpr Duration kHeartbeatInterval = 1s;
  heartbeat_age_ += elapsed;
  if (heartbeat_age_ < kHeartbeatInterval || !connection_) return;
  heartbeat_age_ = {};
  const bool may_hold_locks = std::ranges::any_of(connections_, [](const auto& entry) {
    const ClientSession& session = entry.second->get_session();
    return !session.is_idle() || session.get_portability() != Portability::kPortable;
  });
  if (may_hold_locks) link::append_number(get_batch(), link::MessageType::kCredit, /*session_key=*/0, 0);
}

void ComputeLink::handle_tick(Duration elapsed) {
  ++tick_count_;
  send_heartbeat(elapsed);
  handle_->active_session_count = std::exchange(active_session_count_, 0);
  unused_time_ = is_unused() ? unused_time_ + elapsed : Duration::zero();
  if (connection_) {
    const bool is_unresponsive = !std::exchange(has_input_since_tick_, false) && !is_unused() &&
                                 is_peer_unresponsive(connection_->get_descriptor());
    unresponsive_time_ = is_unresponsive ? unresponsive_time_ + elapsed : Duration::zero();
  }
  if (primary_ == nullptr || connections_.empty()) {
    outage_time_ = commit_stall_time_ = {};
    return;
  }
  const bool has_advanced =
      std::exchange(last_commit_lsn_, primary_->get_commit_lsn()) != primary_->get_commit_lsn();
  commit_stall_time_ =
      !has_advanced && primary_->has_uncommitted_wal() ? commit_stall_time_ + elapsed : Duration::zero();
  if (primary_->is_fenced()) fenced_time_ += elapsed;
  if (fenced_time_ >= kLateHandoverTimeout) close(absl::AbortedError("the primary was replaced"));
  // A commit can wait for a quorum long after its own term check passed, so outages need their own probes.
  outage_time_ += elapsed;
  if (!primary_->is_confirmed(probe_ticket_)) return;
  probe_ticket_ = term_check_.request_ticket(*primary_);
  if (!is_writer_silent(*primary_)) outage_time_ = {};
}

Duration ComputeLink::get_commit_stall_time(const ClientSession& session) const {
  // The slow flushes of a working quorum must not add up to the wait limit of a long statement.
  constexpr Duration kMinStallTime = 2s;
  return commit_stall_time_ >= kMinStallTime || session.has_uncommitted_reply() ? commit_stall_time_
                                                                                : Duration::zero();
}

std::string ComputeLink::describe_outage() const {
  const std::string outage =
      is_writer_silent(*primary_)
          ? "is cut off from its quorum of keepers, and no replacement has been elected"
          : fmt::format("has no quorum of keepers: {} unreachable or recovering",
                        fmt::join(term_check_.list_missing_keepers(*primary_, probe_ticket_), ", "));
  return fmt::format("the primary of tenant \"{}\" {}", handle_->tenant->name(), outage);
}

void ComputeLink::fail_outstanding_requests() {
  const std::string cause = describe_outage();
  for (const auto& [session_key, connection] : connections_) {
    const ClientSession& session = connection->get_session();
    // A successor that this proxy cannot reach may already send notifications and grant advisory locks.
    if (session.has_outstanding_request() || session.has_held_replies() ||
        session.get_portability() != Portability::kPortable)
      connection->terminate(cause);
  }
}

}  // namespace baton::proxy

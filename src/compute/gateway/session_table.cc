#include "compute/gateway/session_table.h"

#include <arpa/inet.h>

#include <functional>

#include "common/bytes.h"
#include "common/lost_transaction.h"
#include "compute/gateway/request_boundary.h"
#include "compute/logical/undelivered_changes.h"
#include "compute/session/listen_channels.h"
#include "compute/session/login.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/twophase.h"
#include "catalog/pg_authid_d.h"
}

namespace baton::compute::gateway {
namespace {

using link::MessageType;
using session::Pin;
using namespace std::string_view_literals;

constexpr Duration kDefaultBackendTimeout = 30s;
/// The limit of Session::extra_credit_bytes, for all sessions together. A proxy ends a session at 200 MiB.
constexpr uint64_t kMaxExtraCreditBytes = 160 * kMiB;
constexpr std::string_view kIdleReadyForQuery = "Z\0\0\0\5I"sv;

std::string make_error_response(std::string_view severity, std::string_view sqlstate,
                                std::string_view message) {
  const std::string fields =
      fmt::format("S{1}{0}V{1}{0}C{2}{0}M{3}{0}{0}", '\0', severity, sqlstate, message);
  std::string response = "E";
  append_value(response, htonl(fields.size() + sizeof(uint32_t)));
  return response + fields;
}

std::string make_fatal_error(std::string_view sqlstate, std::string_view message) {
  return make_error_response("FATAL", sqlstate, message);
}

std::string make_termination_error() {
  return make_fatal_error("57P01", "terminating connection due to administrator command");
}

size_t get_new_session_limit() { return shared_state.sessions.size() / kSlotsPerSession; }

void send_session_end(Origin origin, uint64_t session_key, bool is_login, std::string_view error_response) {
  std::string& batch = origin.connection->get_batch();
  if (is_login) {
    proto::link::Login login;
    login.set_error_response(error_response.empty() ? make_termination_error() : std::string(error_response));
    return link::append_protobuf(batch, MessageType::kLogin, session_key, login);
  }
  if (!error_response.empty()) link::append_reply(batch, session_key, {.bytes = error_response});
  link::append_message(batch, MessageType::kSessionClosed, session_key);
}

}  // namespace

SessionTable::SessionTable(Poller& poller, Scheduler::Limits limits)
    : backends_(poller),
      scheduler_(*this, shared_state, limits),
      sessions_by_backend_(limits.max_backend_count) {}

Status SessionTable::handle_message(Origin origin, const link::Message& message) {
  if (message.type == MessageType::kOpenSession) return open_session(origin, message);
  if (message.type == MessageType::kGetLogin) {
    const PoolKey login_pool_key = {.role_name = "login", .role_oid = BOOTSTRAP_SUPERUSERID};
    if (Session* session = create_session(origin, message, login_pool_key, get_new_session_limit()))
      schedule_session(*session);
    return OkStatus();
  }
  const auto entry = sessions_by_key_.find(message.session_key);
  if (entry == sessions_by_key_.end() || entry->second->origin.connection != origin.connection)
    return OkStatus();
  Session& session = *entry->second;
  SessionSlot& slot = shared_state.sessions[session.index];
  switch (message.type) {
    case MessageType::kData:
      // The part of the task that is still in the backlog does not count.
      if (std::cmp_greater(std::ssize(session.backlog) - static_cast<int64_t>(session.backlog_offset) +
                               std::min<int64_t>(session.owed_credit_bytes, 0),
                           link::kWindowBytes + rpc::kMaxRequestBytes)) {
        return absl::InvalidArgumentError("a session's input exceeds its window");
      }
      ++data_message_count_;
      slot.received_input_bytes += message.body.size();
      append_input(session, message.body);
      break;
    case MessageType::kCancel: {
      ASSIGN_OR_RETURN(const uint64_t request_number, link::parse_number(message.body));
      // That request may have finished while its reply is held. But an unordered cancel can follow later
      // input.
      cancel_request(session, session.has_ordered_cancels ? kNoRequest : request_number);
      interrupt_backend(session);
      break;
    }
    case MessageType::kCredit: {
      ASSIGN_OR_RETURN(const uint64_t credit_bytes, link::parse_number(message.body));
      const uint64_t repaid_bytes = std::min(credit_bytes, session.extra_credit_bytes);
      session.extra_credit_bytes -= repaid_bytes;
      slot.send_limit_bytes += credit_bytes - repaid_bytes;
      if (credit_bytes == 0) {
        ++slot.acknowledged_effect_count;
        handle_delivered_reply(slot);
      }
      // An idle listener may be waiting to send a notification.
      if (session.backend_index) BackendTable::request_wakeup(*session.backend_index);
      break;
    }
    case MessageType::kCloseSession:
      handle_lost_replies(slot, link::parse_number(message.body).value_or(kNoRequest));
      slot.is_closed = true;
      disconnect_session(session);
      break;
    default:
      return make_error(StatusCode::kInvalidArgument, "unexpected message type {}",
                        static_cast<int>(message.type));
  }
  schedule_session(session);
  return OkStatus();
}

Status SessionTable::open_session(Origin origin, const link::Message& message) {
  proto::link::OpenSession request;
  RETURN_IF_ERROR(link::parse_protobuf(message.body, request));
  if (request.has_ordered_cancels())
    link::append_state_update(origin.connection->get_batch(), message.session_key,
                              {kCancelReportsKey, std::nullopt});
  if (const auto entry = sessions_by_key_.find(message.session_key); entry != sessions_by_key_.end()) {
    shared_state.sessions[entry->second->index].request_number = request.next_request_number();
    move_session(*entry->second, origin);
    return OkStatus();
  }
  PoolKey pool_key = {.role_oid = request.role_oid(), .database_oid = request.database_oid()};
  for (const proto::link::Entry& parameter : request.parameters()) {
    if (parameter.key() == "user") pool_key.role_name = parameter.value();
    if (parameter.key() == "database") pool_key.database_name = parameter.value();
  }
  if (pool_key.database_name.empty()) pool_key.database_name = pool_key.role_name;
  if (pool_key.role_oid == 0 || pool_key.database_name.c_str()[0] == '\0') {
    return absl::InvalidArgumentError("OpenSession has no role_oid or no database");
  }
  const size_t session_limit =
      request.state_entries().empty() ? get_new_session_limit() : shared_state.sessions.size();
  Session* session = create_session(origin, message, pool_key, session_limit, request.min_replay_lsn());
  if (session == nullptr) return OkStatus();
  if (opened_session_count_++ == 0) session::expect_moved_sessions();
  session::reserve_moved_session(shared_state.sessions[session->index].handle,
                                 session::view_entries(request.state_entries()), pool_key.role_oid,
                                 pool_key.database_oid);
  sessions_by_key_[session->key] = session;
  session->has_ordered_cancels = request.has_ordered_cancels();
  if (request.backend_timeout_ms() != 0) session->backend_timeout = request.backend_timeout_ms() * 1ms;
  SessionSlot& slot = shared_state.sessions[session->index];
  slot.request_number = request.next_request_number();
  slot.has_moved = !request.state_entries().empty();
  slot.can_open_in_definition_pool =
      session::is_moved_and_unpinned(session::view_entries(request.state_entries()));
  slot.lost_transaction_mode = request.transaction_mode();
  slot.shown_request_number = request.shown_request_number();
  slot.shown_reply_bytes = request.shown_reply().copy(slot.shown_reply.data(), slot.shown_reply.size());
  schedule_session(*session);
  return OkStatus();
}

void SessionTable::move_session(Session& session, Origin origin) {
  SessionSlot& slot = shared_state.sessions[session.index];
  // Only a session whose replies have all been released moves.
  cancel_acknowledgements(slot);
  session.origin = origin;
  session.owed_credit_bytes = 0;
  session.extra_credit_bytes = 0;
  slot.consumed_input_bytes = slot.received_input_bytes = slot.pipelined_input_bytes = 0;
  slot.canceled_input_bytes = 0;
  slot.deadlocked_request_number = kNoRequest;
  slot.reported_transaction_mode = 0;
  slot.send_limit_bytes = slot.sent_bytes + link::kWindowBytes;
  link::append_reply(
      origin.connection->get_batch(), session.key,
      {.is_ready_for_query = true, .pin = static_cast<uint8_t>(session.pin), .bytes = kIdleReadyForQuery});
}

SessionTable::Session* SessionTable::create_session(Origin origin, const link::Message& message,
                                                    const PoolKey& pool_key, size_t session_limit,
                                                    uint64_t replay_lsn) {
  const bool is_login = message.type == MessageType::kGetLogin;
  const bool has_slot = session_allocator_.get_allocated_count() < session_limit;
  const auto handle = has_slot && !is_login ? session::allocate_session(message.session_key)
                                            : session::SessionHandle::kInvalid;
  if (!has_slot || (!is_login && handle == session::SessionHandle::kInvalid)) {
    const std::string text =
        fmt::format("sorry, too many clients already: baton.max_sessions is {}", get_new_session_limit());
    send_session_end(origin, message.session_key, is_login,
                     has_slot ? make_fatal_error("53200", "out of shared memory for sessions")
                              : make_fatal_error("53300", text));
    return nullptr;
  }
  const uint32_t index = session_allocator_.allocate_index();
  sessions_.resize(std::max<size_t>(sessions_.size(), index + 1));
  sessions_[index] =
      std::make_unique<Session>(Session{.index = index,
                                        .key = message.session_key,
                                        .origin = origin,
                                        .pool_index = scheduler_.acquire_pool(pool_key, replay_lsn),
                                        .is_login = is_login,
                                        .backend_timeout = kDefaultBackendTimeout});
  SessionSlot& slot = shared_state.sessions[index];
  slot.key = message.session_key;
  slot.handle = handle;
  slot.consumed_input_bytes = slot.received_input_bytes = slot.sent_bytes = 0;
  slot.reported_transaction_mode = 0;
  slot.task = is_login ? SessionTask::kReadLogin : SessionTask::kOpen;
  slot.is_in_request = slot.has_input_backlog = slot.is_closed = slot.is_terminated = false;
  slot.is_awaiting_credit = slot.has_output_backlog = false;
  slot.read_slot_mask = slot.pipelined_input_bytes = 0;
  slot.lost_request_number = kNoRequest;
  slot.send_limit_bytes = link::kWindowBytes;
  slot.canceled_input_bytes = 0;
  slot.deadlocked_request_number = kNoRequest;
  slot.input.reset_positions();

  Session& session = *sessions_[index];
  const auto body_bytes = static_cast<uint32_t>(message.body.size());
  session.owed_credit_bytes = -static_cast<int64_t>(sizeof(body_bytes) + body_bytes);
  append_input(session, view_bytes(body_bytes));
  append_input(session, message.body);
  return &session;
}

void SessionTable::append_input(Session& session, std::string_view bytes) {
  SessionSlot& slot = shared_state.sessions[session.index];
  if (session.backlog.empty()) {
    if (session.phase == Phase::kIdle && slot.input.get_size() == 0) slot.input.reset_positions();
    const size_t written_bytes = slot.input.write_bytes(bytes);
    return_credit(session, written_bytes);
    bytes.remove_prefix(written_bytes);
  }
  if (bytes.empty()) return;
  session.backlog.append(bytes);
  slot.has_input_backlog = true;
}

void SessionTable::write_backlog(Session& session) {
  SessionSlot& slot = shared_state.sessions[session.index];
  const size_t written_bytes =
      slot.input.write_bytes(std::string_view(session.backlog).substr(session.backlog_offset));
  return_credit(session, written_bytes);
  session.backlog_offset += written_bytes;
  if (session.backlog_offset >= session.backlog.size() / 2) {
    session.backlog.erase(0, std::exchange(session.backlog_offset, 0));
  }
  if (session.backlog.empty()) slot.has_input_backlog = false;
}

void SessionTable::return_credit(Session& session, size_t size_bytes) {
  session.owed_credit_bytes += static_cast<int64_t>(size_bytes);
  if (session.owed_credit_bytes < link::kCreditThresholdBytes || session.origin.connection == nullptr) return;
  link::append_number(session.origin.connection->get_batch(), MessageType::kCredit, session.key,
                      std::exchange(session.owed_credit_bytes, 0));
}

void SessionTable::schedule_session(Session& session) {
  skip_canceled_request(session);
  if (!session.backlog.empty()) write_backlog(session);
  if (session.phase != Phase::kIdle) {
    if (session.backend_index) BackendTable::request_wakeup(*session.backend_index);
    session.is_wakeup_pending = !session.backend_index;
    return;
  }
  const SessionSlot& slot = shared_state.sessions[session.index];
  const bool has_input = slot.input.get_size() > 0;
  if (slot.is_terminated || (slot.is_closed && !has_input)) {
    if (!session.backend_index) {
      report_session_end(session, make_termination_error());
      destroy_session(session);
    } else if (session.origin.connection == nullptr) {
      send_command(*session.backend_index, Command::kExit);
    }
  } else if (has_input && !session.backend_index) {
    session.phase = Phase::kQueued;
    scheduler_.enqueue_session(session.pool_index, session.index, now_, session.backend_timeout);
  } else if (has_input && !is_paused_) {
    resume_pinned_session(session);
  }
}

void SessionTable::resume_pinned_session(Session& session) {
  session.phase = Phase::kActive;
  session.run_time_clock = RunTimeClock(now_);
  scheduler_.handle_progress(session.backend_index.value(), now_);
  send_command(*session.backend_index, Command::kRun);
}

/// As in PostgreSQL, a cancel request does not affect what the client sends later.
void SessionTable::cancel_request(Session& session, uint64_t request_number) {
  SessionSlot& slot = shared_state.sessions[session.index];
  slot.canceled_request_number = request_number;
  slot.canceled_input_bytes = slot.received_input_bytes.load();
  cancel_queued_request(session);
}

void SessionTable::cancel_queued_request(Session& session) {
  if (session.phase != Phase::kQueued || !scheduler_.withdraw_session(session.index)) return;
  SessionSlot& slot = shared_state.sessions[session.index];
  if (!can_cancel_current_request(slot) || slot.canceled_input_bytes <= slot.consumed_input_bytes) return;
  std::string input(slot.input.get_size(), '\0');
  slot.input.peek_bytes(input);
  const std::optional<size_t> request_bytes = find_cancelable_request_size(input);
  if (!request_bytes && (session.backlog.empty() || !is_incomplete_cancelable_request(input))) return;
  // The requests behind a canceled BEGIN, which may not have arrived yet, would run in autocommit mode.
  if (may_request_start_transaction(std::string_view(input).substr(0, request_bytes.value_or(input.size()))))
    return;

  scheduler_.dequeue_session(session.index);
  session.phase = Phase::kIdle;
  session.canceled_request.emplace();
  slot.canceled_input_bytes = 0;
  const std::string reply = make_error_response("ERROR", "57014", "canceling statement due to user request");
  slot.sent_bytes += reply.size();
  std::string& batch = session.origin.connection->get_batch();
  link::append_state_update(batch, session.key, {kConsumedCancelKey, std::nullopt});
  // Otherwise a later Bind would execute the statement from before this request.
  if (drops_unnamed_statement(input)) {
    session::drop_unnamed_statement(slot.handle,
                                    [&](std::string_view key, std::optional<std::string_view> value) {
                                      link::append_state_update(batch, session.key, {key, value});
                                    });
  }
  link::append_reply(batch, session.key, {.bytes = reply});
}

void SessionTable::skip_canceled_request(Session& session) {
  SessionSlot& slot = shared_state.sessions[session.index];
  while (session.canceled_request) {
    if (!session.backlog.empty()) write_backlog(session);
    std::string input(slot.input.get_size(), '\0');
    if (input.empty()) return;
    slot.input.peek_bytes(input);
    const size_t skipped_bytes = session.canceled_request->skip_bytes(input);
    slot.input.read_bytes(std::span(input).first(skipped_bytes));
    slot.consumed_input_bytes += skipped_bytes;
    if (!session.canceled_request->is_finished()) continue;
    session.canceled_request.reset();
    ++slot.request_number;
    slot.sent_bytes += kIdleReadyForQuery.size();
    if (session.origin.connection == nullptr) return;
    link::append_reply(session.origin.connection->get_batch(), session.key,
                       {.consumed_input_bytes = slot.consumed_input_bytes,
                        .is_ready_for_query = true,
                        .bytes = kIdleReadyForQuery});
  }
}

void SessionTable::interrupt_backend(Session& session) {
  if (session.backend_index) BackendTable::interrupt_backend(*session.backend_index);
  session.is_interrupt_pending = session.phase == Phase::kQueued;
}

void SessionTable::signal_session(uint64_t session_key, int signal_number) {
  const auto entry = sessions_by_key_.find(session_key);
  if (entry == sessions_by_key_.end()) return;
  Session& session = *entry->second;
  SessionSlot& slot = shared_state.sessions[session.index];
  if (signal_number == SIGTERM) {
    slot.is_terminated = true;
    link::append_state_update(session.origin.connection->get_batch(), session.key,
                              {kTerminationKey, std::nullopt});
    // DROP DATABASE waits for the session's end, and keeps its pool from starting a backend meanwhile.
    if (session.phase == Phase::kQueued && scheduler_.withdraw_session(session.index)) {
      scheduler_.dequeue_session(session.index);
      session.phase = Phase::kIdle;
    }
  } else if (session.phase == Phase::kQueued || slot.is_in_request) {
    cancel_request(session, slot.request_number);
  }
  interrupt_backend(session);
  schedule_session(session);
}

void SessionTable::report_session_end(Session& session, std::string_view error_response) {
  if (session.origin.connection == nullptr) return;
  send_session_end(session.origin, session.key, session.is_login, error_response);
  SessionSlot& slot = shared_state.sessions[session.index];
  if (slot.unacknowledged_reply_count > 0) handle_lost_replies(slot, 0);
  disconnect_session(session);
}

void SessionTable::disconnect_session(Session& session) {
  cancel_acknowledgements(shared_state.sessions[session.index]);
  if (std::exchange(session.origin.connection, nullptr) != nullptr && !session.is_login) {
    sessions_by_key_.erase(session.key);
  }
}

void SessionTable::destroy_session(Session& session) {
  // The backend may have finished a request since the session was disconnected.
  cancel_acknowledgements(shared_state.sessions[session.index]);
  if (!session.is_login) session::free_session(shared_state.sessions[session.index].handle);
  scheduler_.release_pool(session.pool_index);
  session_allocator_.free_index(session.index);
  sessions_[session.index].reset();
}

std::vector<uint32_t> SessionTable::list_deadlocked_backends() {
  if (max_prepared_xacts == 0) return {};
  std::vector<uint32_t> waiter_indexes;
  for (const uint32_t index : scheduler_.get_backend_indexes()) {
    const Session* session = sessions_by_backend_[index];
    if (session == nullptr || session->phase != Phase::kActive) continue;
    if (!BackendTable::is_waiting_for_lock(index)) return {};
    waiter_indexes.push_back(index);
  }
  return waiter_indexes;
}

void SessionTable::abort_lock_wait(uint32_t backend_index) {
  SessionSlot& slot = shared_state.sessions[sessions_by_backend_[backend_index]->index];
  slot.deadlocked_request_number = slot.request_number.load();
  BackendTable::interrupt_backend(backend_index);
}

void SessionTable::reject_session(uint32_t session_index, std::string_view error_response) {
  Session& session = *sessions_[session_index];
  report_session_end(session, error_response);
  destroy_session(session);
}

void SessionTable::expire_session(uint32_t session_index, bool are_backends_busy) {
  const auto timeout_ms = to_milliseconds(sessions_[session_index]->backend_timeout);
  const std::string message =
      are_backends_busy
          ? fmt::format(
                "sorry, too many clients already: no backend became free within {} ms, and "
                "max_connections is {}",
                timeout_ms, MaxConnections)
          : fmt::format(
                "the compute could not start a backend within {} ms: it may lack a page server, or a "
                "system catalog is locked",
                timeout_ms);
  reject_session(session_index, make_fatal_error(are_backends_busy ? "53300" : "57P03", message));
}

std::vector<uint64_t> SessionTable::abandon_sessions(uint64_t link_id, bool is_handover) {
  std::vector<uint64_t> interrupted_keys;
  for (const std::unique_ptr<Session>& session : sessions_) {
    if (session == nullptr || session->origin.link_id != link_id) continue;
    // A queued session that has left the run queue is active, although its kClaimed has not been read.
    const bool is_active = session->phase == Phase::kActive ||
                           (session->phase == Phase::kQueued && !scheduler_.is_withdrawn(session->index));
    const bool may_miss_notification =
        session->pin == Pin::kMovableAtHandover && !session->is_notification_flush_started;
    if ((is_active || may_miss_notification) && !session->is_login) interrupted_keys.push_back(session->key);
    SessionSlot& slot = shared_state.sessions[session->index];
    const bool may_lose_any_reply = !is_handover || slot.unacknowledged_reply_count > 0;
    // The backend of an active session may just have finished its request.
    if (session->origin.connection != nullptr && (is_active || may_lose_any_reply))
      handle_lost_replies(slot, may_lose_any_reply ? 0 : std::max<uint64_t>(slot.request_number, 1) - 1);
    slot.is_terminated = true;
    disconnect_session(*session);
    interrupt_backend(*session);
    schedule_session(*session);
  }
  return interrupted_keys;
}

bool SessionTable::may_hold_locks(uint64_t link_id) const {
  return std::ranges::any_of(sessions_, [&](const auto& session) {
    return session && session->origin.link_id == link_id && session->origin.connection != nullptr &&
           !session->is_login &&
           (session->phase != Phase::kIdle || session->pin == Pin::kImmovable ||
            shared_state.sessions[session->index].input.get_size() > 0);
  });
}

std::vector<uint64_t> SessionTable::list_session_keys(uint64_t link_id) const {
  std::vector<uint64_t> keys;
  for (const std::unique_ptr<Session>& session : sessions_) {
    if (session != nullptr && session->origin.link_id == link_id) keys.push_back(session->key);
  }
  return keys;
}

Drain::Activity SessionTable::sample_activity() {
  Drain::Activity activity;
  for (const std::unique_ptr<Session>& session : sessions_) {
    if (session == nullptr) continue;
    activity.has_immovable_session |=
        session->pin == Pin::kImmovable && session->origin.connection != nullptr;
    const SessionSlot& slot = shared_state.sessions[session->index];
    activity.has_arriving_listener |=
        session->phase == Phase::kQueued && session->origin.connection != nullptr &&
        slot.task == SessionTask::kOpen && slot.has_moved && !slot.can_open_in_definition_pool;
    if (session->phase == Phase::kActive &&
        BackendTable::is_waiting_for_lock(session->backend_index.value())) {
      activity.has_lock_waiter = true;
      session->run_time_clock.record_lock_wait(now_);
    } else if (session->phase == Phase::kActive || slot.unacknowledged_reply_count > 0) {
      // The next term would repeat an unacknowledged result of a replication slot.
      activity.add_running_transaction(session->run_time_clock.sample_run_time(now_));
    } else if (session->phase == Phase::kQueued && !scheduler_.is_withdrawn(session->index)) {
      activity.add_running_transaction(0ms);
    }
  }
  return activity;
}

proto::link::GatewayStatus SessionTable::get_status() const {
  proto::link::GatewayStatus status;
  status.set_session_count(session_allocator_.get_allocated_count());
  status.set_backend_count(scheduler_.get_backend_indexes().size());
  status.set_opened_session_count(opened_session_count_);
  status.set_data_message_count(data_message_count_);
  status.set_active_session_count(std::ranges::count_if(sessions_, [](const auto& session) {
    return session && (session->phase != Phase::kIdle || session->pin != Pin::kNone);
  }));
  return status;
}

void SessionTable::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  scheduler_.set_paused(is_paused);
  if (is_paused) return;
  for (const uint32_t index : scheduler_.get_backend_indexes()) {
    if (Session* session = sessions_by_backend_[index]) {
      session->is_notification_flush_started = false;
      schedule_session(*session);
    }
  }
}

bool SessionTable::extend_listener_windows() {
  uint64_t total_bytes = 0;
  for (const Session* session : sessions_by_backend_) {
    if (session != nullptr) total_bytes += session->extra_credit_bytes;
  }
  bool has_backlog = false;
  for (Session* session : sessions_by_backend_) {
    if (session == nullptr || session->pin != Pin::kMovableAtHandover ||
        session->origin.connection == nullptr)
      continue;
    SessionSlot& slot = shared_state.sessions[session->index];
    if (!slot.has_output_backlog || total_bytes >= kMaxExtraCreditBytes) continue;
    has_backlog = true;
    if (!slot.is_awaiting_credit) continue;
    // The output must not accumulate in this process, where it would delay the link's Handover.
    if (session->origin.connection->get_pending_output_bytes() > link::kWindowBytes) continue;
    slot.is_awaiting_credit = false;
    slot.send_limit_bytes += link::kWindowBytes;
    session->extra_credit_bytes += link::kWindowBytes;
    total_bytes += link::kWindowBytes;
    BackendTable::request_wakeup(session->backend_index.value());
  }
  return has_backlog;
}

bool SessionTable::flush_notifications() {
  const bool can_flush = !session::is_notification_committing();
  bool is_complete = true;
  for (const uint32_t index : scheduler_.get_backend_indexes()) {
    Session* session = sessions_by_backend_[index];
    if (session == nullptr || session->pin != Pin::kMovableAtHandover ||
        session->origin.connection == nullptr)
      continue;
    const bool needs_flush = session->phase == Phase::kIdle && !session->is_notification_flush_started;
    if (needs_flush && can_flush) {
      session->is_notification_flush_started = true;
      resume_pinned_session(*session);
    }
    if (needs_flush || (session->is_notification_flush_started && session->phase != Phase::kIdle))
      is_complete = false;
  }
  return is_complete;
}

bool SessionTable::has_backend_events() const {
  return std::ranges::any_of(scheduler_.get_backend_indexes(), [&](uint32_t index) {
    const Session* session = sessions_by_backend_[index];
    return shared_state.backends[index].events.get_size() > 0 ||
           (session != nullptr && !session->backlog.empty() &&
            shared_state.sessions[session->index].input.is_half_empty());
  });
}

void SessionTable::read_backend_events() {
  for (const uint32_t index : scheduler_.get_backend_indexes()) {
    backends_.read_events(index, std::bind_front(&SessionTable::handle_event, this, index));
    Session* session = sessions_by_backend_[index];
    if (session != nullptr && !session->backlog.empty()) schedule_session(*session);
  }
}

void SessionTable::handle_event(uint32_t backend_index, const EventHeader& header, std::string_view body) {
  Session* session = sessions_by_backend_[backend_index];
  switch (header.kind) {
    case EventKind::kStarted:
      return scheduler_.handle_progress(backend_index, now_);
    case EventKind::kIdle:
      return scheduler_.handle_idle(backend_index, now_);
    case EventKind::kFailed:
      return;
    case EventKind::kClaimed: {
      session = sessions_by_backend_[backend_index] = sessions_[header.argument].get();
      session->backend_index = backend_index;
      session->phase = Phase::kActive;
      session->run_time_clock = RunTimeClock(now_);
      if (std::exchange(session->is_interrupt_pending, false)) interrupt_backend(*session);
      // Input or credit that arrived since the claim has woken no backend.
      if (std::exchange(session->is_wakeup_pending, false)) BackendTable::request_wakeup(backend_index);
      return scheduler_.handle_progress(backend_index, now_);
    }
    case EventKind::kOutput:
      if (session->origin.connection != nullptr) session->origin.connection->get_batch().append(body);
      if (body.ends_with(kIdleReadyForQuery)) session->run_time_clock = RunTimeClock(now_);
      return;
    case EventKind::kReleased:
      session->phase = Phase::kIdle;
      session->pin = static_cast<Pin>(header.argument);
      if (session->pin == Pin::kNone) {
        session->backend_index.reset();
        sessions_by_backend_[backend_index] = nullptr;
      }
      if (session->backlog.empty()) session->backlog.shrink_to_fit();
      return session->is_login ? destroy_session(*session) : schedule_session(*session);
  }
}

void SessionTable::handle_backend_exit(uint32_t backend_index) {
  const std::string error = backends_.remove_backend(
      backend_index, std::bind_front(&SessionTable::handle_event, this, backend_index));
  if (Session* session = std::exchange(sessions_by_backend_[backend_index], nullptr)) {
    report_session_end(*session, session->is_login ? error : "");
    destroy_session(*session);
  }
  scheduler_.handle_exit(backend_index, error, now_);
}

}  // namespace baton::compute::gateway

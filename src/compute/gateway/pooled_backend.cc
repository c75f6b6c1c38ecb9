#include "compute/gateway/pooled_backend.h"

#include <netdb.h>

#include <thread>

#include "compute/gateway/backend_io.h"
#include "compute/gateway/deadlock_error.h"
#include "compute/gateway/polling.h"
#include "compute/gateway/repeated_reply.h"
#include "compute/log/outside_effects.h"
#include "compute/log/reply_dependency.h"
#include "compute/log/request_log.h"
#include "compute/log/tracked_operations.h"
#include "compute/logical/undelivered_changes.h"
#include "compute/replica/replay_progress.h"
#include "compute/session/backend_size.h"
#include "compute/session/listen_channels.h"
#include "compute/session/login.h"
#include "compute/spec.h"
#include "compute/sql/lost_transaction.h"

// It includes PostgreSQL's headers.
#include "compute/session/session_registry.h"

extern "C" {
#include "access/xact.h"
#include "libpq/libpq.h"
#include "libpq/pqformat.h"
#include "libpq/protocol.h"
#include "postmaster/postmaster.h"
#include "storage/ipc.h"
#include "storage/procnumber.h"
#include "tcop/backend_startup.h"
#include "tcop/late_cancel.h"
#include "tcop/tcopprot.h"
#include "utils/memutils.h"
}

namespace baton::compute::gateway {
namespace {

using session::Pin;

/// A session that pipelines its transactions returns to the end of the run queue after this many.
constexpr int kMaxConsecutiveTransactionCount = 16;
/// With this many queued sessions, as after a swap, backends would contend for the locks of the statistics.
constexpr size_t kMinBacklogSessionCount = 8;

/// The number of transactions that the claimed session has started.
int transaction_count = 0;
/// An error in an interrupt handler can unwind that wait, which must then continue.
bool is_awaiting_command = false;
/// The position of the current message in the session's input.
uint64_t command_offset = 0;
/// Equals command_offset while that message can be canceled.
std::atomic<uint64_t> cancelable_offset = UINT64_MAX;
bool is_statement_cancelable = true;
bool has_deferred_statistics = false;
/// The `canceled_input_bytes` of the cancel that was raised during the current message, or 0.
std::atomic<uint64_t> raised_cancel_bytes = 0;
/// Whether an earlier message of the current request has consumed a cancel.
bool has_consumed_cancel = false;
bool is_consumed_cancel_retained = false;
/// Whether the current message is one whose reply does not keep the proxy from repeating its transaction.
bool is_analyzing_statement = false;
/// The last transaction in which such a message has had an outside effect.
LocalTransactionId analysis_effect_transaction_id = InvalidLocalTransactionId;

IndexQueue& get_run_queue() { return shared_state.pools[own_backend->pool_index].run_queue; }

/// Raises the pending cancel of `session` if it applies to the current message, and returns whether it did.
/// This consumes the cancel, so it fails no later statement even if this one catches it.
bool raise_pending_cancel(SessionSlot& session) {
  uint64_t input_bytes = session.canceled_input_bytes;
  if (cancelable_offset >= input_bytes || !can_cancel_current_request(session) ||
      !session.canceled_input_bytes.compare_exchange_strong(input_bytes, 0)) {
    return false;
  }
  raised_cancel_bytes = input_bytes;
  StatementCancelHandler(SIGINT);
  return true;
}

/// PostgreSQL discards an unprocessed cancel between two messages, so it becomes pending again.
void restore_unprocessed_cancel() {
  const uint64_t input_bytes = raised_cancel_bytes;
  if (input_bytes == 0) return;
  raised_cancel_bytes = 0;
  uint64_t expected_bytes = 0;
  has_consumed_cancel |= !QueryCancelPending;
  if (QueryCancelPending)
    claimed_session->canceled_input_bytes.compare_exchange_strong(expected_bytes, input_bytes);
}

bool has_request_consumed_cancel() {
  return has_consumed_cancel ||
         (raised_cancel_bytes != 0 && (!QueryCancelPending || StatementHasTakenEffect));
}

void prepare_effect() {
  require_matched_reply();
  if (is_analyzing_statement) analysis_effect_transaction_id = MyProc->vxid.lxid;
  // Each commit of a procedure would otherwise add the change again.
  if (has_request_consumed_cancel() && !std::exchange(is_consumed_cancel_retained, true))
    retain_state_change(kConsumedCancelKey, std::nullopt);
}

/// The gateway's signal may arrive after this backend has changed sessions, so the slot says what it means.
void handle_session_signal(int /*signal_number*/) {
  SessionSlot* session = claimed_session;
  if (session == nullptr) return;
  if (session->is_terminated) {
    die(SIGTERM);
  } else if (!raise_pending_cancel(*session) &&
             session->deadlocked_request_number == session->request_number) {
    abort_own_lock_wait();
  }
}

void start_request(uint64_t request_number) {
  is_statement_cancelable = true;
  has_consumed_cancel = is_consumed_cancel_retained = false;
  set_lost_transaction_mode(claimed_session->lost_transaction_mode);
  begin_reply();
  expect_shown_reply(*claimed_session, request_number);
  begin_request({claimed_session->key, request_number, get_retained_reply, is_next_message_sync,
                 announce_outside_effect, prepare_effect});
}

void report_pin() {
  const Pin pin = session::get_pin();
  const bool has_analysis_effect =
      IsTransactionState() && MyProc->vxid.lxid == analysis_effect_transaction_id;
  set_reported_pin(has_analysis_effect ? Pin::kImmovable : pin);
}

void report_state() {
  session::collect_state_changes(queue_state_update);
  report_pin();
}

void finish_request() {
  cancelable_offset.store(UINT64_MAX, std::memory_order_relaxed);
  if (has_request_consumed_cancel()) queue_state_update(kConsumedCancelKey, std::nullopt);
  finish_slot_reads();
  report_state();
  if (claimed_session->task == SessionTask::kServe) ++claimed_session->request_number;
  claimed_session->task = SessionTask::kServe;
  claimed_session->is_in_request.store(false, std::memory_order_relaxed);
}

template <class Task>
const Task& read_task() {
  static Task task;
  const std::string_view body = read_task_body();
  if (!task.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    ereport(FATAL, errcode(ERRCODE_PROTOCOL_VIOLATION), errmsg("the gateway passed an invalid message"));
  }
  start_request(0);
  if (get_spec().is_replica()) {
    wait_for_replay(Lsn(task.min_replay_lsn()), std::max(static_cast<int>(task.replay_timeout_ms()), 1),
                    FATAL);
  }
  return task;
}

void answer_get_login() {
  proto::link::Login login = session::read_login(read_task<proto::link::GetLogin>());
  login.set_dependency_lsn(std::max(login.dependency_lsn(), get_reply_dependency_lsn().value));
  queue_login(login);
}

void set_client_address(const proto::link::OpenSession& request) {
  const std::string host = request.client_host().empty() ? "127.0.0.1" : request.client_host();
  const std::string port = std::to_string(request.client_port());
  const addrinfo hints = {.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* address = nullptr;
  if (getaddrinfo(host.c_str(), port.c_str(), &hints, &address) != 0) return;
  std::memcpy(&MyProcPort->raddr.addr, address->ai_addr, address->ai_addrlen);
  MyProcPort->raddr.salen = address->ai_addrlen;
  freeaddrinfo(address);
  session::set_remote_host_and_port();
}

void open_claimed_session() {
  const auto& request = read_task<proto::link::OpenSession>();
  SetCurrentStatementStartTimestamp();
  set_client_address(request);
  // A session stays in its database if that is renamed.
  session::check_login(request.role_oid(),
                       request.state_entries().empty() ? MyProcPort->database_name : nullptr);
  MemoryContextSwitchTo(MessageContext);
  session::open_session(claimed_session->handle, session::view_entries(request.parameters()),
                        session::view_entries(request.state_entries()),
                        {request.tls_version(), request.tls_cipher(), request.tls_key_bits()});
  BeginReportingGUCOptions();
  StringInfoData message;
  pq_beginmessage(&message, PqMsg_BackendKeyData);
  pq_sendint32(&message, session::get_session_pid());
  pq_sendint32(&message, 0);
  pq_endmessage(&message);
}

/// Handles the interrupts of an idle backend. This discards a cancel that came too late.
void process_idle_interrupts() {
  DoingCommandRead = true;
  ProcessClientReadInterrupt(/*blocked=*/false);
  DoingCommandRead = false;
}

void wait_for_run_command() {
  is_awaiting_command = DoingCommandRead = true;
  wait_for_client(
      [] { return own_backend->command == Command::kRun || own_backend->command == Command::kExit; });
  if (own_backend->command.exchange(Command::kNone) == Command::kExit) proc_exit(0);
  is_awaiting_command = false;
  session::request_last_notifications();
  process_idle_interrupts();
}

void release_session(Pin pin) {
  pq_flush();
  if (pin == Pin::kNone) {
    session::detach_session();
    has_deferred_statistics = get_run_queue().get_size() >= kMinBacklogSessionCount;
    if (!has_deferred_statistics) session::flush_statistics_within_budget();
    claimed_session = nullptr;
  }
  queue_event(EventKind::kReleased, static_cast<uint32_t>(pin));
}

/// Waits for a session without sleeping, if the pool is polled. The gateway counts this time as running.
std::optional<uint32_t> poll_run_queue() {
  static PollBudget poll_budget;
  PoolSlot& pool = shared_state.pools[own_backend->pool_index];
  std::optional<uint32_t> index;
  if (!pool.is_polled) return index;
  publish_events(Urgency::kImmediate);
  const TimePoint deadline = poll_budget.start_polling(Clock::now());
  // An interrupt of the idle backend must not affect its next session.
  while (!InterruptPending && own_backend->command == Command::kNone &&
         !(index = pool.run_queue.pop_index()) && Clock::now() < deadline) {
    std::this_thread::yield();
  }
  poll_budget.stop_polling(Clock::now());
  return index;
}

void claim_session() {
  process_idle_interrupts();
  std::optional<uint32_t> index;
  Urgency urgency = Urgency::kWithinPollInterval;
  while (own_backend->command == Command::kYield || !(index = get_run_queue().pop_index())) {
    // The gateway reads the claim before it next acts on the session.
    urgency = Urgency::kNone;
    index = poll_run_queue();
    if (index) break;
    if (std::exchange(has_deferred_statistics, false)) session::flush_statistics_within_budget();
    queue_event(EventKind::kIdle);
    publish_events(get_run_queue().is_empty() ? Urgency::kImmediate : Urgency::kWithinPollInterval);
    wait_for_run_command();
  }
  claimed_session = &shared_state.sessions[*index];
  queue_event(EventKind::kClaimed, *index);
  publish_events(urgency);
  set_reported_pin(Pin::kNone);
  transaction_count = 0;
}

/// The session's input is unread, so the gateway queues it again.
[[noreturn]] void retire_backend() {
  release_session(Pin::kNone);
  publish_events(Urgency::kImmediate);
  proc_exit(0);
}

void start_task() {
  if (claimed_session->is_terminated) return release_session(Pin::kNone);
  if (claimed_session->task != SessionTask::kReadLogin &&
      (session::is_backend_outdated(claimed_session->handle) || session::is_backend_oversized()))
    retire_backend();
  switch (claimed_session->task) {
    case SessionTask::kServe:
      return session::attach_session(claimed_session->handle);
    case SessionTask::kOpen:
      session::clear_previous_settings();
      if (!session::lock_database_for_login()) retire_backend();
      return open_claimed_session();
    case SessionTask::kReadLogin:
      answer_get_login();
      release_session(Pin::kNone);
      // This backend never returns to PostgreSQL's main loop.
      MemoryContextReset(MessageContext);
  }
}

/// Claims sessions until one is attached. As during PostgreSQL's own login, an error is FATAL.
void attach_next_session() {
  while (claimed_session == nullptr) {
    claim_session();
    MemoryContextSwitchTo(MessageContext);
    PG_TRY();
    start_task();
    PG_CATCH();
    MemoryContextSwitchTo(MessageContext);
    ErrorData* error = CopyErrorData();
    FlushErrorState();
    error->elevel = FATAL;
    ThrowErrorData(error);
    PG_END_TRY();
    MemoryContextSwitchTo(MessageContext);
  }
}

bool should_continue_session() {
  if (shared_state.pools[own_backend->pool_index].is_for_definitions && get_reported_pin() == Pin::kNone)
    return false;
  return claimed_session->input.get_size() > 0 && !shared_state.gateway->is_dispatch_paused &&
         (transaction_count < kMaxConsecutiveTransactionCount || get_reported_pin() != Pin::kNone ||
          get_run_queue().is_empty());
}

bool select_session() {
  if (is_awaiting_command) {
    publish_events(Urgency::kWithinPollInterval);
    wait_for_run_command();
  }
  if (claimed_session != nullptr && claimed_session->is_in_request) return false;
  if (claimed_session != nullptr && !IsTransactionOrTransactionBlock()) {
    ++transaction_count;
    while (claimed_session != nullptr && !should_continue_session()) {
      release_session(get_reported_pin());
      if (claimed_session == nullptr) break;
      publish_events(Urgency::kWithinPollInterval);
      wait_for_run_command();
    }
  }
  attach_next_session();
  if (claimed_session->task == SessionTask::kOpen) return true;
  publish_events(Urgency::kWithinPollInterval);
  start_request(claimed_session->request_number);
  return false;
}

bool prepare_command() {
  cancelable_offset.store(UINT64_MAX, std::memory_order_relaxed);
  restore_unprocessed_cancel();
  clear_deadlock_error();
  const bool is_opening = select_session();
  command_offset = claimed_session->consumed_input_bytes;
  return is_opening;
}

/// A cancel request may have waited for a backend or for a swap. PostgreSQL would have ignored it, so clients
/// that pipeline a transaction rely on the success of the statements that control it.
void start_statement(int tag) {
  classify_statement(tag);
  // This only anticipates the effects of the statement's execution.
  const bool was_analyzing_statement = std::exchange(is_analyzing_statement, false);
  continue_outside_effects();
  is_analyzing_statement = was_analyzing_statement;
  is_statement_cancelable = tag != CMDTAG_BEGIN && tag != CMDTAG_START_TRANSACTION &&
                            tag != CMDTAG_SAVEPOINT && tag != CMDTAG_RELEASE && tag != CMDTAG_ROLLBACK;
  cancelable_offset.store(is_statement_cancelable ? command_offset : UINT64_MAX, std::memory_order_relaxed);
  raise_pending_cancel(*claimed_session);
}

void start_command(int type) {
  is_analyzing_statement = type == PqMsg_Parse || type == PqMsg_Describe;
  switch (type) {
    case PqMsg_Flush:
      session::collect_state_changes([](std::string_view key, std::optional<std::string_view> value) {
        retain_state_change(key, value);
        queue_state_update(key, value);
      });
      return report_pin();
    case PqMsg_CopyData:
    case PqMsg_CopyDone:
    case PqMsg_CopyFail:
      return;
    case PqMsg_FunctionCall:
      start_statement(CMDTAG_SELECT);
      break;
    case PqMsg_Sync:
      finish_failed_commit();
      [[fallthrough]];
    case PqMsg_Describe:
      if (is_statement_cancelable) cancelable_offset.store(command_offset, std::memory_order_relaxed);
      break;
    default:
      break;
  }
  claimed_session->is_in_request.store(true, std::memory_order_relaxed);
}

}  // namespace

void become_pooled_backend(BackendSlot& backend) {
  own_backend = &backend;
  const PoolSlot& pool = shared_state.pools[backend.pool_index];
  MyProcPort->database_name = MemoryContextStrdup(TopMemoryContext, pool.database_name.data());
  MyProcPort->user_name = MemoryContextStrdup(TopMemoryContext, pool.role_name.data());
  MyProcPort->proto = FrontendProtocol = PG_PROTOCOL_LATEST;
  MyBackendType = B_BACKEND;
  session::init_pooled_backend(pool.role_oid, pool.database_oid);
  redirect_output(finish_request);
  init_deadlock_error();
  on_proc_exit([](int /*code*/, Datum /*argument*/) { own_backend->has_exited_normally = true; }, 0);

  static const std::pair reserved_counts(SuperuserReservedConnections, ReservedConnections);
  if (backend.may_use_reserved_connection) SuperuserReservedConnections = ReservedConnections = 0;

  static ClientTransport transport;
  const auto finish_startup = [] {
    std::tie(SuperuserReservedConnections, ReservedConnections) = reserved_counts;
    pqsignal(SIGUSR2, handle_session_signal);
    own_backend->pid = MyProcPid;
    own_backend->process_number = MyProcNumber;
    queue_event(EventKind::kStarted);
    transport.before_command = prepare_command;
    return prepare_command();
  };
  transport = {.role_id = pool.role_oid,
               .read = read_client_bytes,
               .is_connected = [] { return claimed_session == nullptr || !claimed_session->is_closed; },
               .before_command = finish_startup,
               .start_command = start_command,
               .start_statement = start_statement};
  MyClientTransport = &transport;
}

bool is_pooled_backend() { return own_backend != nullptr; }

void wait_for_pool_catalog() {
  constexpr int kTimeoutMs = 1000;
  if (get_spec().is_replica())
    wait_for_replay(Lsn(shared_state.pools[own_backend->pool_index].replay_lsn), kTimeoutMs, FATAL);
}

}  // namespace baton::compute::gateway

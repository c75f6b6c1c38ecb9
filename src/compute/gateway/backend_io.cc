#include "compute/gateway/backend_io.h"

#include <arpa/inet.h>

#include <string>

#include "common/bytes.h"
#include "common/lost_transaction.h"
#include "compute/gateway/repeated_reply.h"
#include "compute/log/reply_dependency.h"
#include "compute/log/tracked_operations.h"
#include "compute/sql/lost_transaction.h"
#include "wal/request_record.h"

#include "compute/postgres_api.h"

extern "C" {
#include "libpq/libpq.h"
#include "libpq/protocol.h"
#include "mb/pg_wchar.h"
#include "tcop/pquery.h"
#include "tcop/tcopprot.h"
}

namespace baton::compute::gateway {
namespace {

constexpr size_t kReplyChunkBytes = 32 * kKiB;
/// A PostgreSQL message starts with its type and a length that includes itself.
constexpr size_t kMessageHeaderBytes = 5;

std::string pending_events;
std::string reply_bytes;
/// The request's output that has been sent, unless it is too long for a commit record.
std::optional<std::string> sent_reply;
session::Pin reported_pin = session::Pin::kNone;
/// Set while output is in an intermediate state. A FATAL error that interrupts it is not sent.
bool is_writing = false;
size_t unread_message_bytes = 0;

void wait_until(absl::FunctionRef<bool()> is_ready, uint32_t wait_event, void (*process_interrupts)(bool)) {
  while (!is_ready()) {
    wake_queued_backends();
    ResetLatch(MyLatch);
    process_interrupts(/*blocked=*/true);
    own_backend->is_sleeping = true;
    if (!is_ready()) {
      pgstat_report_wait_start(wait_event);
      wait_for_wakeup();
      pgstat_report_wait_end();
    }
    own_backend->is_sleeping.store(false, std::memory_order_relaxed);
  }
}

void queue_event_with_body(EventKind kind, absl::FunctionRef<void()> append_body) {
  const size_t offset = pending_events.size();
  queue_event(kind);
  append_body();
  const EventHeader header{kind, 0, static_cast<uint32_t>(pending_events.size() - offset - sizeof(header))};
  std::memcpy(pending_events.data() + offset, &header, sizeof(header));
}

/// Returns false if the client will never read more.
bool wait_for_credit(SessionSlot& session) {
  const auto has_credit = [&] { return session.sent_bytes < session.send_limit_bytes; };
  if (has_credit()) return true;
  publish_events(Urgency::kImmediate);
  // The output of a portal is a result, which may be of any size.
  session.has_output_backlog = ActivePortal == nullptr;
  session.is_awaiting_credit = true;
  wait_until([&] { return has_credit() || session.is_closed || session.is_terminated; },
             WAIT_EVENT_CLIENT_WRITE, ProcessClientWriteInterrupt);
  session.is_awaiting_credit = false;
  return has_credit();
}

void report_transaction_mode(SessionSlot& session) {
  const uint8_t mode = get_transaction_mode();
  if (mode == 0 || session.reported_transaction_mode == mode) return;
  session.reported_transaction_mode = mode;
  queue_state_update(kTransactionModeKey, view_bytes(mode));
}

void queue_reply(bool is_ready_for_query) {
  SessionSlot& session = *claimed_session;
  if (pq_send_hook != nullptr) pq_send_hook();
  if (ClientConnectionLost || !wait_for_credit(session)) {
    ClientConnectionLost = InterruptPending = true;
  } else {
    report_transaction_mode(session);
    const link::Reply reply{.dependency_lsn = get_reply_dependency_lsn(),
                            .consumed_input_bytes = session.consumed_input_bytes,
                            .is_ready_for_query = is_ready_for_query,
                            .pin = static_cast<uint8_t>(reported_pin),
                            .bytes = reply_bytes};
    queue_event_with_body(EventKind::kOutput,
                          [&] { link::append_reply(pending_events, session.key, reply); });
    session.sent_bytes += reply_bytes.size();
  }
  reply_bytes.clear();
}

void send_partial_reply() {
  if (sent_reply && sent_reply->size() + reply_bytes.size() > wal::RequestRecord::kMaxFieldBytes)
    sent_reply.reset();
  if (sent_reply) *sent_reply += reply_bytes;
  // These bytes may show that the request has prepared a statement, used a sequence or taken an advisory
  // lock.
  if (claimed_session->task == SessionTask::kServe)
    session::collect_partial_state_changes(queue_state_update);
  reported_pin = std::max(reported_pin, session::get_pin());
  queue_reply(/*is_ready_for_query=*/false);
  publish_events(Urgency::kWithinPollInterval);
}

void append_message_header(std::string& output, char type, size_t body_bytes) {
  output.push_back(type);
  append_value(output, htonl(body_bytes + sizeof(uint32_t)));
}

void report_backend_error(std::string_view body) {
  queue_event_with_body(EventKind::kFailed, [&] {
    append_message_header(pending_events, PqMsg_ErrorResponse, body.size());
    pending_events.append(body);
  });
  publish_events(Urgency::kWithinPollInterval);
}

/// The proxy corrects a fatal error's SQLSTATE from the log, which it can do only for a message that fits in
/// one chunk. The result is valid until the next call.
std::string_view truncate_fatal_error(std::string_view body) {
  // PostgreSQL sends at most 18 fields.
  constexpr int kMaxFieldBytes = 1536;
  if (body.size() + kMessageHeaderBytes <= kReplyChunkBytes) return body;
  static std::string truncated_body;
  truncated_body.clear();
  for (const char* field = body.data(); *field != '\0'; field += strlen(field) + 1) {
    if (strcmp(field, "VERROR") == 0) return body;
    const int size_bytes =
        pg_encoding_mbcliplen(pg_get_client_encoding(), field, strlen(field), kMaxFieldBytes);
    truncated_body.append(field, size_bytes).push_back('\0');
  }
  truncated_body.push_back('\0');
  return truncated_body;
}

void (*ready_for_query_handler)() = nullptr;

int put_message(char type, const char* data, size_t size_bytes) {
  if (is_writing) return 0;
  std::string_view body(data, size_bytes);
  if (claimed_session == nullptr || claimed_session->task == SessionTask::kReadLogin) {
    if (type == PqMsg_ErrorResponse) report_backend_error(body);
    return 0;
  }
  if (type == PqMsg_ReadyForQuery) {
    record_sent_ready_for_query();
    ready_for_query_handler();
  }
  if (type == PqMsg_ErrorResponse) {
    body = truncate_fatal_error(body);
    record_sent_error();
    // After an error in any extended-protocol message, also a Flush, PostgreSQL skips input until a Sync.
    claimed_session->is_in_request.store(true, std::memory_order_relaxed);
  }
  classify_reply_message(type);
  compare_reply_message(type, body);
  is_writing = true;
  append_message_header(reply_bytes, type, body.size());
  for (; body.size() > kReplyChunkBytes; body.remove_prefix(kReplyChunkBytes)) {
    reply_bytes.append(body.substr(0, kReplyChunkBytes));
    send_partial_reply();
  }
  reply_bytes.append(body);
  if (type == PqMsg_ReadyForQuery) {
    // It is published together with the events that follow the request.
    queue_reply(/*is_ready_for_query=*/true);
  } else if (reply_bytes.size() >= kReplyChunkBytes) {
    send_partial_reply();
  }
  is_writing = false;
  return 0;
}

int flush_output() {
  if (!is_writing && !reply_bytes.empty()) send_reply_chunk();
  return 0;
}

constexpr PQcommMethods kOutputMethods = {
    .comm_reset = [] { is_writing = false; },
    .flush = flush_output,
    .flush_if_writable = flush_output,
    .is_send_pending = [] { return !reply_bytes.empty(); },
    .putmessage = put_message,
    .putmessage_noblock = [](char type, const char* data, size_t size) { put_message(type, data, size); },
};

/// Returns whether `size_bytes` of input are available, which is false only at the end of the input.
bool wait_for_input(SessionSlot& session, size_t size_bytes) {
  const auto has_input = [&] { return session.input.get_size() >= size_bytes; };
  if (has_input()) return true;
  publish_events(Urgency::kWithinPollInterval);
  wait_for_client([&] {
    return has_input() || (session.is_closed && !session.has_input_backlog) || session.is_terminated;
  });
  return has_input();
}

size_t read_input(SessionSlot& session, std::span<char> output) {
  if (!wait_for_input(session, 1)) return 0;
  output = output.first(std::min(output.size(), session.input.get_size()));
  session.input.read_bytes(output);
  if (session.has_input_backlog && session.input.is_half_empty()) wake_gateway(Urgency::kImmediate);
  return output.size();
}

}  // namespace

void redirect_output(void (*handle_ready_for_query)()) {
  ready_for_query_handler = handle_ready_for_query;
  PqCommMethods = &kOutputMethods;
}

void send_reply_chunk() {
  is_writing = true;
  send_partial_reply();
  is_writing = false;
}

void queue_event(EventKind kind, uint32_t argument) {
  append_value(pending_events, EventHeader{kind, argument, 0});
}

void queue_state_update(std::string_view key, std::optional<std::string_view> value) {
  queue_event_with_body(EventKind::kOutput, [&] {
    link::append_state_update(pending_events, claimed_session->key, {key, value});
  });
}

void queue_login(const proto::link::Login& login) {
  queue_event_with_body(EventKind::kOutput, [&] {
    link::append_protobuf(pending_events, link::MessageType::kLogin, claimed_session->key, login);
  });
}

void publish_events(Urgency urgency) {
  if (pending_events.empty()) return;
  auto& ring = own_backend->events;
  std::string_view rest = pending_events;
  while (rest.remove_prefix(ring.write_bytes(rest)), !rest.empty()) {
    own_backend->is_event_ring_full = true;
    wake_gateway(Urgency::kImmediate);
    // The gateway always empties the ring, so this wait is short and needs no interrupts.
    wait_until([&] { return ring.is_half_empty() || shared_state.gateway->has_exited; },
               WAIT_EVENT_CLIENT_WRITE, [](bool /*blocked*/) {});
    if (shared_state.gateway->has_exited) break;
    own_backend->is_event_ring_full = false;
    SetLatch(MyLatch);
  }
  pending_events.clear();
  if (pending_events.capacity() > kMiB) pending_events.shrink_to_fit();
  wake_gateway(urgency);
}

void announce_outside_effect() {
  SessionSlot& session = *claimed_session;
  const uint64_t previous_count = session.acknowledged_effect_count;
  queue_state_update(kOutsideEffectKey, std::nullopt);
  publish_events(Urgency::kImmediate);
  wait_until(
      [&] {
        return session.acknowledged_effect_count != previous_count || session.is_closed ||
               session.is_terminated;
      },
      WAIT_EVENT_CLIENT_WRITE, ProcessClientWriteInterrupt);
  if (!session.is_terminated) return;
  die(SIGTERM);
  CHECK_FOR_INTERRUPTS();
}

void set_reported_pin(session::Pin pin) { reported_pin = pin; }

session::Pin get_reported_pin() { return reported_pin; }

void begin_reply() { sent_reply.emplace(); }

std::optional<std::string_view> get_retained_reply() {
  if (!sent_reply) return std::nullopt;
  if (sent_reply->empty()) return reply_bytes;
  static std::string whole_reply;
  whole_reply = *sent_reply + reply_bytes;
  return whole_reply;
}

void wait_for_client(absl::FunctionRef<bool()> is_ready) {
  wait_until(is_ready, WAIT_EVENT_CLIENT_READ, [](bool is_blocked) {
    ProcessClientReadInterrupt(is_blocked);
    if (claimed_session != nullptr)
      claimed_session->has_output_backlog.store(false, std::memory_order_relaxed);
  });
}

ssize_t read_client_bytes(void* buffer, size_t size_bytes) {
  SessionSlot& session = *claimed_session;
  if (unread_message_bytes == 0 && wait_for_input(session, kMessageHeaderBytes)) {
    char header[kMessageHeaderBytes];
    session.input.peek_bytes(header);
    check_received_message(header[0]);
    unread_message_bytes = std::max(kMessageHeaderBytes, size_t{1} + ntohl(load_value<uint32_t>(header + 1)));
  }
  const size_t read_bytes =
      read_input(session, {static_cast<char*>(buffer), std::min(size_bytes, unread_message_bytes)});
  // The gateway's signal may not have arrived yet.
  if (session.is_terminated) {
    die(SIGTERM);
    ProcessClientReadInterrupt(/*blocked=*/true);
  }
  unread_message_bytes -= read_bytes;
  session.consumed_input_bytes += read_bytes;
  return static_cast<ssize_t>(read_bytes);
}

std::string_view read_task_body() {
  const auto read_exactly = [](std::span<char> output) {
    while (!output.empty()) {
      const size_t read_bytes = read_input(*claimed_session, output);
      if (read_bytes == 0) proc_exit(0);
      output = output.subspan(read_bytes);
    }
  };
  char size_field[sizeof(uint32_t)];
  read_exactly(size_field);
  const auto size_bytes = load_value<uint32_t>(size_field);
  char* body = static_cast<char*>(palloc(size_bytes));
  read_exactly({body, size_bytes});
  return {body, size_bytes};
}

bool is_next_message_sync() {
  using namespace std::string_view_literals;
  if (unread_message_bytes != 0) return false;
  char buffer[2 * kMessageHeaderBytes];
  const size_t size_bytes = std::min(sizeof(buffer), claimed_session->input.get_size());
  claimed_session->input.peek_bytes({buffer, size_bytes});
  std::string_view input(buffer, size_bytes);
  // A Flush adds nothing to the reply.
  if (input.starts_with("H\0\0\0\4"sv)) input.remove_prefix(kMessageHeaderBytes);
  return input.size() >= kMessageHeaderBytes && input[0] == PqMsg_Sync;
}

}  // namespace baton::compute::gateway

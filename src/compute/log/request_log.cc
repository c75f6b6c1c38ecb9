#include "compute/log/request_log.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <string>

#include "common/bytes.h"
#include "common/lost_transaction.h"
#include "common/units.h"
#include "compute/log/reply_dependency.h"
#include "compute/session/session_state.h"
#include "compute/shared_memory.h"
#include "compute/sql/lost_transaction.h"
#include "wal/baton_records.h"
#include "wal/request_record.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/parallel.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "libpq/libpq.h"
#include "libpq/protocol.h"
#include "replication/walsender.h"
#include "storage/ipc.h"
#include "storage/pmsignal.h"
#include "storage/proc.h"
#include "tcop/dest.h"
#include "utils/session_hooks.h"
}

namespace baton::compute {
namespace {

constexpr size_t kMaxIdleBufferBytes = 64 * kKiB;

/// Absent unless this is a pooled backend.
std::optional<RequestContext> request;

struct alignas(PG_CACHE_LINE_SIZE) RequestIdentity {
  uint64_t session_key;
  uint64_t request_number;
};

/// By process number, for the parallel workers of each pooled backend. Null on a replica.
RequestIdentity* request_identities = nullptr;

// These buffers are reused, and no error unwinds them.
std::string reply;
std::string state_changes;
std::string retained_changes;
bool has_all_retained_changes = true;
std::string commit_trailer;
std::string standalone_record;
/// The end of the record that forbids the repetition of the current request, or 0.
Lsn no_repeat_lsn;
bool is_outside_effect_announced = false;
/// AND CHAIN continues such a subtransaction's mode, which is no longer visible at the commit.
bool has_committed_read_only_subtransaction = false;
void (*previous_send_hook)() = nullptr;

void append_message(char type, std::string_view body) {
  reply.push_back(type);
  append_value(reply, htonl(sizeof(uint32_t) + body.size()));
  reply.append(body);
}

/// Returns the request's reply through the message that is committing, if nothing but its delivery remains of
/// that message.
std::optional<std::string_view> predict_reply() {
  const std::optional<std::string_view> prefix =
      CommittingMessageType != 0 ? request->get_reply() : std::nullopt;
  if (!prefix) return std::nullopt;
  reply = *prefix;
  if (CommittingCompletion != nullptr) {
    std::array<char, COMPLETION_TAG_BUFSIZE> tag;
    const size_t tag_bytes = BuildQueryCompletionString(tag.data(), CommittingCompletion, /*nameonly=*/false);
    append_message(PqMsg_CommandComplete, {tag.data(), tag_bytes + 1});
  }
  bool needs_conversion = false;
  session::predict_parameter_reports([&](std::string_view body) {
    needs_conversion |= !std::ranges::all_of(body, absl::ascii_isascii);
    append_message(PqMsg_ParameterStatus, body);
  });
  if (needs_conversion || reply.size() > wal::RequestRecord::kMaxFieldBytes) return std::nullopt;
  return reply;
}

std::optional<std::string_view> encode_state_changes() {
  state_changes = retained_changes;
  bool is_within_limit = has_all_retained_changes;
  const bool is_complete =
      session::peek_state_changes([&](std::string_view key, std::optional<std::string_view> value) {
        is_within_limit &= wal::append_state_change(key, value, state_changes);
      });
  if (!is_complete || !is_within_limit) return std::nullopt;
  // Optional entries must not hide the changes from a proxy of 0.2.0, which cannot read long ones.
  const size_t limit_bytes = state_changes.size() > wal::RequestRecord::kMaxFieldBytes
                                 ? wal::RequestRecord::kMaxStateChangeBytes
                                 : wal::RequestRecord::kMaxFieldBytes;
  session::peek_literal_records([&](std::string_view key, std::optional<std::string_view> value) {
    // This leaves room for both sizes, and for the entry of describe_continuation.
    constexpr size_t kReservedBytes = 16;
    if (state_changes.size() + key.size() + value.value_or("").size() + kReservedBytes <= limit_bytes)
      wal::append_state_change(key, value, state_changes);
  });
  return state_changes;
}

wal::RequestRecord make_record() {
  return {.session_key = request->session_key, .request_number = request->request_number};
}

/// Tells the proxy how the request continues, unless it ends outside a transaction. Returns false if the
/// record cannot describe that.
bool describe_continuation(wal::RequestRecord& record) {
  const bool is_unfinished = CommittingMessageType == PqMsg_Execute && !request->is_next_message_sync();
  const bool is_chained = IsTransactionChained();
  if (!is_unfinished && !is_chained) return true;
  // A further outside effect of this request would have no record behind this one.
  const bool is_describable =
      is_unfinished ? !is_chained && no_repeat_lsn == Lsn() : !has_committed_read_only_subtransaction;
  const uint8_t mode = get_transaction_mode();
  if (!is_describable || !record.state_changes) return false;
  const bool is_appended =
      is_chained ? wal::append_state_change(kTransactionModeKey, view_bytes(mode), state_changes)
                 : wal::append_state_change(kUnfinishedRequestKey, std::nullopt, state_changes);
  // A proxy of 0.2.0 would miss this entry among long changes, and treat the reply as that of a finished
  // request.
  const bool is_readable = is_appended && state_changes.size() <= wal::RequestRecord::kMaxFieldBytes;
  record.state_changes = is_readable ? std::optional<std::string_view>(state_changes) : std::nullopt;
  return is_readable;
}

void watch_transaction(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_COMMIT && request) request->check_effect();
}

void watch_subtransaction(SubXactEvent event, SubTransactionId /*id*/, SubTransactionId /*parent_id*/,
                          void* /*argument*/) {
  has_committed_read_only_subtransaction |= event == SUBXACT_EVENT_PRE_COMMIT_SUB && XactReadOnly;
}

void build_commit_trailer() {
  commit_trailer.clear();
  // An exiting backend has aborted the request's transaction, and commits only its own cleanup.
  if (!request || proc_exit_inprogress) return;
  wal::RequestRecord record = make_record();
  record.reply = predict_reply();
  // A proxy uses the changes only with the reply, and each commit of a procedure would repeat them.
  if (record.reply) record.state_changes = encode_state_changes();
  if (record.reply && !describe_continuation(record)) record.reply.reset();
  wal::append_request_record(record, commit_trailer);
}

Lsn insert_standalone_record(const wal::RequestRecord& record) {
  standalone_record = view_bytes(wal::kRequestHeader);
  wal::append_request_record(record, standalone_record);
  XLogBeginInsert();
  XLogRegisterData(standalone_record.data(), standalone_record.size());
  return Lsn(XLogInsert(RM_XLOG_ID, XLOG_NOOP));
}

/// The leader may never call the function that its worker is about to call.
void log_no_repeat_record_of_leader() {
  const PGPROC* leader = MyProc->lockGroupLeader;
  if (request_identities == nullptr || !IsPooledProc(leader)) return;
  const auto [session_key, request_number] = request_identities[GetNumberFromPGProc(leader)];
  no_repeat_lsn = insert_standalone_record({.session_key = session_key, .request_number = request_number});
  flush_no_repeat_record();
}

/// Proxies relay a replication connection without a term check. A record that follows the command and reaches
/// a quorum in this term proves the same.
void confirm_term_of_wal_sender() {
  if (previous_send_hook != nullptr) previous_send_hook();
  static TimestampTz confirmed_command_time = 0;
  if (!am_walsender || !IsNormalProcessingMode() || CritSectionCount > 0 ||
      GetQuitSignalReason() != PMQUIT_NOT_SENT) {
    return;
  }
  const TimestampTz command_time = GetCurrentStatementStartTimestamp();
  if (std::exchange(confirmed_command_time, command_time) != command_time)
    XLogFlush(insert_standalone_record({}).value);
}

}  // namespace

void init_request_log() {
  register_shared_memory(
      "baton request identities", [] { return MaxBackends * sizeof(RequestIdentity); },
      [](std::span<char> memory) { request_identities = reinterpret_cast<RequestIdentity*>(memory.data()); });
  pre_commit_record_hook = build_commit_trailer;
  RegisterXactCallback(watch_transaction, nullptr);
  RegisterSubXactCallback(watch_subtransaction, nullptr);
  previous_send_hook = std::exchange(pq_send_hook, confirm_term_of_wal_sender);
}

void begin_request(const RequestContext& context) {
  request = context;
  if (request_identities != nullptr)
    request_identities[MyProcNumber] = {context.session_key, context.request_number};
  no_repeat_lsn = Lsn();
  is_outside_effect_announced = has_committed_read_only_subtransaction = false;
  retained_changes.clear();
  for (std::string* buffer : {&retained_changes, &state_changes, &commit_trailer}) {
    if (buffer->capacity() > kMaxIdleBufferBytes) std::string().swap(*buffer);
  }
  has_all_retained_changes = true;
  reset_reply_dependency();
}

void retain_state_change(std::string_view key, std::optional<std::string_view> value) {
  has_all_retained_changes &= wal::append_state_change(key, value, retained_changes);
}

void register_request_record() {
  if (!commit_trailer.empty()) XLogRegisterData(commit_trailer.data(), commit_trailer.size());
}

void log_no_repeat_record() {
  if (no_repeat_lsn != Lsn()) return;
  if (IsParallelWorker()) return log_no_repeat_record_of_leader();
  if (!request) return;
  request->check_effect();
  if (RecoveryInProgress()) {
    if (request->request_number == 0 || is_outside_effect_announced) return;
    if (request->request_number >= kFirstNewReplicaRequestNumber) {
      request->announce_outside_effect();
      is_outside_effect_announced = true;
      return;
    }
    ereport(
        FATAL, errcode(ERRCODE_TRANSACTION_RESOLUTION_UNKNOWN),
        errmsg("a replica was lost during this request, which may have had an effect outside the database"));
  }
  no_repeat_lsn = insert_standalone_record(make_record());
  add_reply_dependency(no_repeat_lsn);
}

void flush_no_repeat_record() {
  if (no_repeat_lsn != Lsn()) XLogFlush(no_repeat_lsn.value);
}

void log_termination_record(uint64_t session_key) {
  if (RecoveryInProgress()) return;
  add_reply_dependency(
      insert_standalone_record({.session_key = session_key, .request_number = kTerminationRequestNumber}));
}

}  // namespace baton::compute

#include "compute/log/reply_dependency.h"

#include <algorithm>
#include <atomic>

#include "compute/log/builtin_calls.h"
#include "compute/log/commit_stamps.h"
#include "compute/log/quorum_flush.h"
#include "compute/log/request_log.h"
#include "compute/log/tracked_operations.h"
#include "compute/shared_memory.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/early_release.h"
#include "access/parallel.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/objectaccess.h"
#include "executor/executor.h"
#include "libpq/libpq.h"
#include "storage/pmsignal.h"
#include "storage/proc.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
#include "utils/resowner.h"
}

namespace baton::compute {
namespace {

struct DependencyState {
  alignas(PG_CACHE_LINE_SIZE) std::atomic<uint64_t> latest_commit_lsn;
  /// The latest commit that may become visible before it is flushed. Untracked requests depend on it.
  std::atomic<uint64_t> early_commit_lsn;
};

enum class WaitMode {
  /// A commit waits before it is visible, and output waits in this process.
  kBeforeSend,
  /// Only the proxy waits.
  kInProxy,
  /// Any observation can leave the compute at once, so this process waits whenever it makes one.
  kAtObservation,
};

/// Null on a replica.
DependencyState* state = nullptr;
WaitMode wait_mode = WaitMode::kBeforeSend;
/// The latest commit that the current request or transaction has observed.
XLogRecPtr observed_lsn = InvalidXLogRecPtr;
/// observed_lsn may lack the observations of parallel workers.
bool has_launched_workers = false;
/// WAL that the next output depends on, and whose flush has not been requested.
Lsn pending_lsn;
XLogRecPtr own_commit_lsn = InvalidXLogRecPtr;
bool is_flush_request_due = false;
/// The current transaction reads a WAL position or the state of a sequence, which may not be flushed.
bool reports_insert_position = false;
object_access_hook_type previous_access_hook = nullptr;
ExecutorStart_hook_type previous_executor_hook = nullptr;

/// Returns the end of the unflushed commits at or below `lsn`, or 0 if there are none.
Lsn find_unflushed_end(XLogRecPtr lsn) {
  const Lsn flush_lsn = get_published_commit_lsn();
  if (Lsn(lsn) <= flush_lsn) return {};
  const Lsn end_lsn(std::min<uint64_t>(lsn, state->latest_commit_lsn));
  return end_lsn > flush_lsn ? end_lsn : Lsn();
}

void flush_to(Lsn lsn) {
  if (lsn != Lsn()) XLogFlush(lsn.value);
}

/// A leader and its parallel workers exchange data outside pages, so each may know of any visible commit.
XLogRecPtr get_observed_lsn() {
  if (has_launched_workers || IsParallelWorker()) [[unlikely]] {
    observed_lsn = std::max<uint64_t>(observed_lsn, state->early_commit_lsn);
    has_launched_workers = ParallelContextActive();
  }
  return observed_lsn;
}

void observe_commits(XLogRecPtr lsn) {
  observed_lsn = std::max(observed_lsn, lsn);
  if (wait_mode == WaitMode::kAtObservation) [[unlikely]]
    flush_to(find_unflushed_end(lsn));
}

/// pg_xact has one position for 32 transaction ids. Both it and the stamp are upper bounds.
void observe_commit(TransactionId xid, XLogRecPtr group_lsn) {
  observe_commits(std::min<uint64_t>(group_lsn, get_transaction_stamp(xid)));
}

void observe_workers() {
  has_launched_workers = true;
  observe_commits(state->early_commit_lsn);
}

void observe_buffer(Buffer buffer) {
  // The buffer's lock, or the caller's barrier, orders this load after the change.
  observe_commits(get_page_stamp(buffer).load(std::memory_order_relaxed));
}

void stamp_buffer(Buffer buffer) {
  const XLogRecPtr lsn = get_observed_lsn();
  if (Lsn(lsn) > get_published_commit_lsn()) raise_lsn(get_page_stamp(buffer), lsn);
}

bool has_unflushed_stamp(Buffer buffer) {
  return !BufferIsLocal(buffer) && Lsn(get_page_stamp(buffer)) > get_published_commit_lsn();
}

XLogRecPtr insert_commit_record(uint8 info) {
  if ((info & XLOG_XACT_OPMASK) == XLOG_XACT_COMMIT) register_request_record();
  own_commit_lsn = XLogInsert(RM_XACT_ID, info);
  observed_lsn = std::max(observed_lsn, own_commit_lsn);
  raise_lsn(state->latest_commit_lsn, own_commit_lsn);
  return own_commit_lsn;
}

/// PostgreSQL calls this before the commit is visible, and flushes it first if the result is false.
bool can_skip_flush() {
  is_flush_request_due = wait_mode == WaitMode::kInProxy;
  if (!is_flush_request_due) return false;
  raise_lsn(state->early_commit_lsn, own_commit_lsn);
  raise_lsn(get_transaction_stamp(GetTopTransactionIdIfAny()), own_commit_lsn);
  TransactionId* child_xids = nullptr;
  const int child_count = xactGetCommittedChildren(&child_xids);
  for (int index = 0; index < child_count; ++index)
    raise_lsn(get_transaction_stamp(child_xids[index]), own_commit_lsn);
  return true;
}

/// The request follows the release of the locks, because waking the proposer can preempt this process.
void request_commit_flush(ResourceReleasePhase phase, bool /*is_commit*/, bool /*is_top_level*/,
                          void* /*argument*/) {
  if (phase == RESOURCE_RELEASE_AFTER_LOCKS && std::exchange(is_flush_request_due, false))
    request_flush(Lsn(own_commit_lsn));
}

/// This is deferred until output follows, because a commit in between flushes the WAL anyway.
void flush_pending_wal() {
  const Lsn lsn = std::exchange(pending_lsn, Lsn());
  if (lsn <= get_published_commit_lsn()) return;
  if (wait_mode != WaitMode::kInProxy) return flush_to(lsn);
  raise_lsn(state->latest_commit_lsn, lsn.value);
  observe_commits(lsn.value);
  request_flush(lsn);
}

/// PostgreSQL calls this hook at least once in each transaction that runs a function, before the call.
void detect_position_function(ObjectAccessType access, Oid class_id, Oid object_id, int subobject_id,
                              void* argument) {
  if (previous_access_hook != nullptr)
    previous_access_hook(access, class_id, object_id, subobject_id, argument);
  if (access != OAT_FUNCTION_EXECUTE) return;
  switch (object_id) {
    // If a crash discarded such a position, `--at` would take it for later WAL, or that of a replaced
    // timeline.
    case F_PG_CREATE_RESTORE_POINT:
    case F_PG_CURRENT_WAL_INSERT_LSN:
    case F_PG_LOG_STANDBY_SNAPSHOT:
    case F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA_BOOL:
    case F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT_BOOL:
    case F_PG_SEQUENCE_LAST_VALUE:
      reports_insert_position = true;
      return;
    default:
      return;
  }
}

/// A cursor can read the sequence's page at any later time in its transaction.
void detect_sequence_scan(QueryDesc* query, int flags) {
  (previous_executor_hook != nullptr ? previous_executor_hook : standard_ExecutorStart)(query, flags);
  for (Relation relation : std::span(query->estate->es_relations, query->estate->es_range_table_size))
    reports_insert_position |= relation != nullptr && relation->rd_rel->relkind == RELKIND_SEQUENCE;
}

void prepare_send() {
  // Only a PANIC or a warning is sent in a critical section, which may hold a WAL insertion lock.
  if (CritSectionCount > 0 || MyProc == nullptr) return;
  if (reports_insert_position) [[unlikely]] {
    pending_lsn = std::max(pending_lsn, Lsn(GetXLogInsertEndRecPtr()));
    reports_insert_position = IsTransactionOrTransactionBlock();
  }
  flush_pending_wal();
  if (wait_mode == WaitMode::kInProxy) return;
  // The agent reads no tenant's rows, and its health probes must be answered without a quorum.
  if (MyProcPort->user_name != nullptr && MyProcPort->user_name == kAgentRole) return;
  const Lsn dependency_lsn = get_reply_dependency_lsn();
  // The proposer has exited, so the wait would never end.
  if (dependency_lsn != Lsn() && GetQuitSignalReason() != PMQUIT_NOT_SENT) _exit(2);
  flush_to(dependency_lsn);
  if (!IsTransactionOrTransactionBlock()) observed_lsn = InvalidXLogRecPtr;
}

constexpr EarlyReleaseHooks kHooks = {.insert_commit_record = insert_commit_record,
                                      .can_skip_flush = can_skip_flush,
                                      .observe_commit = observe_commit,
                                      .observe_workers = observe_workers,
                                      .observe_buffer = observe_buffer,
                                      .stamp_buffer = stamp_buffer,
                                      .has_unflushed_stamp = has_unflushed_stamp};

}  // namespace

void init_reply_dependency() {
  register_shared_state("baton reply dependencies", &state);
  init_commit_stamps();
  init_tracked_operations();
  early_release_hooks = &kHooks;
  pq_send_hook = prepare_send;
  previous_access_hook = std::exchange(object_access_hook, detect_position_function);
  previous_executor_hook = std::exchange(ExecutorStart_hook, detect_sequence_scan);
  // A commit can be visible or acknowledged before this compute has learned that it is flushed.
  watch_builtin_calls({F_PG_CURRENT_WAL_FLUSH_LSN, F_PG_CURRENT_WAL_LSN},
                      [](FunctionCallInfo) { XLogFlush(get_latest_commit_lsn().value); });
  RegisterResourceReleaseCallback(request_commit_flush, nullptr);
}

void reset_reply_dependency() {
  wait_mode = WaitMode::kInProxy;
  own_commit_lsn = InvalidXLogRecPtr;
  // An open scan can still change a page because of what an earlier request observed.
  if (!IsTransactionOrTransactionBlock()) observed_lsn = InvalidXLogRecPtr;
  reset_request_tracking();
}

void add_reply_dependency(Lsn lsn) {
  pending_lsn = std::max(pending_lsn, lsn);
  if (wait_mode == WaitMode::kAtObservation) flush_pending_wal();
}

void require_durable_observations() {
  if (state == nullptr) return;
  wait_mode = WaitMode::kAtObservation;
  record_untracked_operation();
  flush_pending_wal();
  flush_to(get_reply_dependency_lsn());
}

Lsn get_reply_dependency_lsn() {
  if (state == nullptr) return {};
  const XLogRecPtr lsn = get_observed_lsn();
  return find_unflushed_end(is_request_tracked() ? lsn : std::max<uint64_t>(lsn, state->early_commit_lsn));
}

Lsn get_own_commit_lsn() { return Lsn(own_commit_lsn); }

Lsn get_latest_commit_lsn() {
  return state == nullptr ? Lsn() : std::max(Lsn(state->latest_commit_lsn), get_published_commit_lsn());
}

Lsn get_quorum_flush_lsn() { return state == nullptr ? Lsn() : get_published_commit_lsn(); }

}  // namespace baton::compute

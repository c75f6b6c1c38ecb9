// baton.get_term, baton.get_session_lsn and baton.wait_for_lsn.

#include "compute/sql/positions.h"

#include <utility>

#include "compute/client_admission.h"
#include "compute/log/reply_dependency.h"
#include "compute/replica/replay_progress.h"
#include "compute/spec.h"
#include "compute/sql/commit_visibility.h"

#include "compute/sql/arguments.h"

extern "C" {
#include "access/xact.h"
#include "access/xlogrecovery.h"
#include "catalog/pg_type_d.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "storage/proc.h"
#include "tcop/pquery.h"
#include "tcop/utility.h"
#include "utils/inval.h"
#include "utils/pg_lsn.h"
#include "utils/snapmgr.h"

PG_FUNCTION_INFO_V1(baton_get_term);
PG_FUNCTION_INFO_V1(baton_get_session_lsn);
PG_FUNCTION_INFO_V1(baton_wait_for_lsn);
}

namespace baton::compute {
namespace {

/// The transaction whose snapshot is older than its call of baton.wait_for_lsn.
LocalTransactionId waited_transaction_id = InvalidLocalTransactionId;
/// Whether the latest utility statement is a client's EXECUTE, which runs its query in an invisible portal.
bool is_client_execute = false;
ExecutorStart_hook_type previous_executor_hook = nullptr;
ProcessUtility_hook_type previous_utility_hook = nullptr;

[[noreturn]] void raise_old_snapshot() {
  ereport(ERROR, errcode(ERRCODE_ACTIVE_SQL_TRANSACTION),
          errmsg("cannot execute baton.wait_for_lsn() in a REPEATABLE READ or SERIALIZABLE transaction"),
          errdetail("The transaction's snapshot was taken before the wait."),
          errhint("Call it in a statement of its own, before the transaction begins."));
}

bool contains_node(Node* node, void* expected_node) {
  return node != nullptr &&
         (node == expected_node || expression_tree_walker_impl(node, contains_node, expected_node));
}

/// Returns the plan of the client's statement if that is a SELECT of one value, which `call` computes.
Plan* find_plan_of_only_call(Node* call) {
  if (ActivePortal == nullptr || ActivePortal->strategy != PORTAL_ONE_SELECT) return nullptr;
  Plan* plan = linitial_node(PlannedStmt, ActivePortal->stmts)->planTree;
  // A limit is computed before the first row.
  if (IsA(plan, Limit)) plan = plan->lefttree;
  if (list_length(plan->targetlist) > 1 || plan->lefttree != nullptr) return nullptr;
  List* expressions = IsA(plan, FunctionScan) ? castNode(FunctionScan, plan)->functions : plan->targetlist;
  const bool is_only_call = (IsA(plan, Result) || IsA(plan, FunctionScan)) && list_length(expressions) == 1 &&
                            contains_node(reinterpret_cast<Node*>(expressions), call);
  return is_only_call ? plan : nullptr;
}

/// Returns whether evaluating `node` can read rows, apart from what precedes the return of `call`.
bool may_read_after_call(Node* node, void* call) {
  if (node == nullptr || node == call || IsA(node, Var) || IsA(node, Const)) return false;
  const bool is_harmless = IsA(node, List) || IsA(node, TargetEntry) || IsA(node, RangeTblFunction) ||
                           IsA(node, NullTest) ||
                           (IsA(node, CoerceViaIO) && castNode(CoerceViaIO, node)->resulttype == TEXTOID);
  return !is_harmless || expression_tree_walker_impl(node, may_read_after_call, call);
}

/// A function's cursor is visible, and has another text than the client's statement.
bool is_portal_of_client() {
  return (is_client_execute && !ActivePortal->visible) ||
         (debug_query_string != nullptr && strcmp(ActivePortal->sourceText, debug_query_string) == 0);
}

/// Returns whether no snapshot that this backend has now is used after `call` returns.
bool are_snapshots_unused_after(Node* call) {
  Plan* plan = find_plan_of_only_call(call);
  if (plan == nullptr || plan->qual != NIL || !is_portal_of_client() ||
      may_read_after_call(reinterpret_cast<Node*>(plan->targetlist), call) ||
      (IsA(plan, FunctionScan) &&
       may_read_after_call(reinterpret_cast<Node*>(castNode(FunctionScan, plan)->functions), call)))
    return false;
  InvalidateCatalogSnapshot();
  // With a transaction snapshot, the transaction ends after this statement.
  return IsolationUsesXactSnapshot() || ThereAreNoPriorRegisteredSnapshots();
}

/// Replay stops at a record that removes rows which a backend's xmin protects, until that transaction ends.
void wait_for_replay_without_snapshot(Lsn lsn) {
  MyProc->xmin = InvalidTransactionId;
  // Replay may have found the xmin already. Unless earlier statements hold locks, which it must be able to
  // cancel, the transaction therefore appears to have ended.
  const bool hides_transaction = !IsInTransactionBlock(/*isTopLevel=*/true);
  if (hides_transaction) VirtualXactLockTableCleanup();
  wait_for_replay(lsn, get_wait_timeout_ms(), ERROR);
  if (hides_transaction) VirtualXactLockTableInsert({MyProcNumber, MyProc->vxid.lxid});
}

/// A pipeline's statements share one transaction until its Sync, and in this case one snapshot.
void end_transaction_after_statement(FunctionCallInfo fcinfo) {
  if (IsInTransactionBlock(/*isTopLevel=*/true) || find_plan_of_only_call(fcinfo->flinfo->fn_expr) == nullptr)
    raise_old_snapshot();
  MyXactFlags |= XACT_FLAGS_NEEDIMMEDIATECOMMIT;
  waited_transaction_id = MyProc->vxid.lxid;
}

/// The transaction continues if a row limit has suspended the statement that waited.
void refuse_old_snapshot() {
  if (waited_transaction_id != InvalidLocalTransactionId &&
      std::exchange(waited_transaction_id, InvalidLocalTransactionId) == MyProc->vxid.lxid)
    raise_old_snapshot();
}

void start_executor(QueryDesc* query, int flags) {
  refuse_old_snapshot();
  (previous_executor_hook != nullptr ? previous_executor_hook : standard_ExecutorStart)(query, flags);
}

/// COPY reads a table without the executor.
void process_utility(PlannedStmt* statement, const char* text, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  is_client_execute = context == PROCESS_UTILITY_TOPLEVEL && IsA(statement->utilityStmt, ExecuteStmt);
  if (PlannedStmtRequiresSnapshot(statement)) refuse_old_snapshot();
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, text, is_tree_read_only, context, parameters, environment, destination, completion);
}

}  // namespace

void init_positions() {
  previous_executor_hook = std::exchange(ExecutorStart_hook, start_executor);
  previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility);
}

extern "C" Datum baton_get_term(PG_FUNCTION_ARGS [[maybe_unused]]) {
  require_compute();
  PreventCommandDuringRecovery("baton.get_term()");
  PG_RETURN_INT64(get_spec().attach().writer().term());
}

extern "C" Datum baton_get_session_lsn(PG_FUNCTION_ARGS [[maybe_unused]]) {
  require_compute();
  // A replica shows a commit while it is still replaying the record.
  if (get_spec().is_replica()) PG_RETURN_LSN(GetCurrentReplayRecPtr(nullptr));
  // A proxy can acknowledge a commit before the flush position reaches it.
  const Lsn lsn = get_latest_commit_lsn();
  add_reply_dependency(lsn);
  PG_RETURN_LSN(lsn.value);
}

extern "C" Datum baton_wait_for_lsn(PG_FUNCTION_ARGS) {
  require_compute();
  const XLogRecPtr lsn = DatumGetLSN(get_required_argument(fcinfo, "lsn"));
  if (IsolationUsesXactSnapshot()) end_transaction_after_statement(fcinfo);
  if (get_spec().is_replica()) {
    if (get_replayed_lsn() < Lsn(lsn) && are_snapshots_unused_after(fcinfo->flinfo->fn_expr)) {
      wait_for_replay_without_snapshot(Lsn(lsn));
    } else {
      wait_for_replay(Lsn(lsn), get_wait_timeout_ms(), ERROR);
    }
  } else if (const XLogRecPtr end_lsn = GetXLogInsertRecPtr(); lsn > end_lsn) {
    ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
            errmsg("lsn %X/%X is beyond the end of this tenant's WAL at %X/%X", LSN_FORMAT_ARGS(lsn),
                   LSN_FORMAT_ARGS(end_lsn)));
  } else {
    wait_for_visible_commits();
  }
  // A later statement of this transaction may take no new lock, and would then use the cached catalog.
  AcceptInvalidationMessages();
  PG_RETURN_VOID();
}

}  // namespace baton::compute

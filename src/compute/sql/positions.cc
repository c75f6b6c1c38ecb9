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
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "storage/proc.h"
#include "tcop/pquery.h"
#include "tcop/utility.h"
#include "utils/inval.h"
#include "utils/pg_lsn.h"

PG_FUNCTION_INFO_V1(baton_get_term);
PG_FUNCTION_INFO_V1(baton_get_session_lsn);
PG_FUNCTION_INFO_V1(baton_wait_for_lsn);
}

namespace baton::compute {
namespace {

/// The transaction whose snapshot is older than its call of baton.wait_for_lsn.
LocalTransactionId waited_transaction_id = InvalidLocalTransactionId;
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

/// Returns whether the client's statement is a SELECT of one value, which `call` computes.
bool is_only_call_of_statement(Node* call) {
  if (ActivePortal == nullptr || ActivePortal->strategy != PORTAL_ONE_SELECT) return false;
  Plan* plan = linitial_node(PlannedStmt, ActivePortal->stmts)->planTree;
  if (list_length(plan->targetlist) > 1 || plan->lefttree != nullptr) return false;
  List* expressions = IsA(plan, FunctionScan) ? castNode(FunctionScan, plan)->functions : plan->targetlist;
  return (IsA(plan, Result) || IsA(plan, FunctionScan)) && list_length(expressions) == 1 &&
         contains_node(reinterpret_cast<Node*>(expressions), call);
}

/// A pipeline's statements share one transaction until its Sync, and in this case one snapshot.
void end_transaction_after_statement(FunctionCallInfo fcinfo) {
  if (IsInTransactionBlock(/*isTopLevel=*/true) || !is_only_call_of_statement(fcinfo->flinfo->fn_expr))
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
    wait_for_replay(Lsn(lsn), get_wait_timeout_ms(), ERROR);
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

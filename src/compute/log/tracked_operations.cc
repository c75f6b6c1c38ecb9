#include "compute/log/tracked_operations.h"

#include <algorithm>
#include <span>

#include "compute/log/function_properties.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "executor/executor.h"
#include "libpq/protocol.h"
#include "nodes/nodeFuncs.h"
#include "tcop/utility.h"
#include "utils/rel.h"
}

namespace baton::compute {
namespace {

/// What the current request has done. It only rises.
enum class RequestClass { kNoStatement, kTransactionControl, kTracked, kUntracked };

// A process that is not a pooled backend keeps these initial values.
RequestClass request_class = RequestClass::kUntracked;
/// Cursors and PL/pgSQL initialize an expression once, and can evaluate it until the transaction ends.
bool is_transaction_tracked = false;

ExecutorStart_hook_type previous_executor_hook = nullptr;
ProcessUtility_hook_type previous_utility_hook = nullptr;
object_access_hook_type previous_access_hook = nullptr;
needs_fmgr_hook_type previous_needs_function_hook = nullptr;
fmgr_hook_type previous_function_hook = nullptr;

/// VACUUM flushes no WAL when it truncates an unlogged relation, and a missing page is never locked.
bool is_tracked_relation(Relation relation) {
  return relation == nullptr || (relation->rd_rel->relam < FirstGenbkiObjectId &&
                                 relation->rd_rel->relpersistence != RELPERSISTENCE_UNLOGGED);
}

bool is_tracked_node(const PlanState* node) {
  switch (nodeTag(node->plan)) {
    case T_BitmapIndexScan:
      return is_tracked_relation(reinterpret_cast<const BitmapIndexScanState*>(node)->biss_RelationDesc);
    case T_IndexOnlyScan:
      return is_tracked_relation(reinterpret_cast<const IndexOnlyScanState*>(node)->ioss_RelationDesc);
    case T_IndexScan:
      return is_tracked_relation(reinterpret_cast<const IndexScanState*>(node)->iss_RelationDesc);
    case T_Agg:
    case T_Append:
    case T_BitmapAnd:
    case T_BitmapHeapScan:
    case T_BitmapOr:
    case T_CteScan:
    case T_FunctionScan:
    case T_Group:
    case T_Hash:
    case T_HashJoin:
    case T_IncrementalSort:
    case T_Limit:
    case T_LockRows:
    case T_Material:
    case T_Memoize:
    case T_MergeAppend:
    case T_MergeJoin:
    case T_ModifyTable:
    case T_NamedTuplestoreScan:
    case T_NestLoop:
    case T_ProjectSet:
    case T_RecursiveUnion:
    case T_Result:
    case T_SeqScan:
    case T_SetOp:
    case T_Sort:
    case T_SubqueryScan:
    case T_TableFuncScan:
    case T_TidRangeScan:
    case T_TidScan:
    case T_Unique:
    case T_ValuesScan:
    case T_WindowAgg:
    case T_WorkTableScan:
      return true;
    default:
      return false;
  }
}

bool has_untracked_node(PlanState* node, void* /*context*/) {
  return !is_tracked_node(node) || planstate_tree_walker_impl(node, has_untracked_node, nullptr);
}

bool is_tracked_utility(const Node* statement) {
  switch (nodeTag(statement)) {
    case T_TransactionStmt:
      return reinterpret_cast<const TransactionStmt*>(statement)->gid == nullptr;
    case T_CallStmt:
    case T_ClosePortalStmt:
    case T_ConstraintsSetStmt:
    case T_DeallocateStmt:
    case T_DeclareCursorStmt:
    case T_DoStmt:
    case T_ExecuteStmt:
    case T_FetchStmt:
    case T_PrepareStmt:
    case T_VariableSetStmt:
    case T_VariableShowStmt:
      return true;
    default:
      return false;
  }
}

void classify_function(Oid function_id) {
  if (!is_transaction_tracked || !is_tracked_function(function_id)) record_untracked_operation();
}

/// Predicate locks tell a serializable transaction which others have committed.
void start_executor(QueryDesc* query, int flags) {
  (previous_executor_hook != nullptr ? previous_executor_hook : standard_ExecutorStart)(query, flags);
  const std::span relations(query->estate->es_relations, query->estate->es_range_table_size);
  if (!is_transaction_tracked || IsolationIsSerializable() ||
      !std::ranges::all_of(relations, is_tracked_relation) || has_untracked_node(query->planstate, nullptr))
    record_untracked_operation();
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  if (!is_tracked_utility(statement->utilityStmt)) request_class = RequestClass::kUntracked;
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
}

/// Every function in an expression reaches this hook.
void handle_object_access(ObjectAccessType access, Oid class_id, Oid object_id, int subobject_id,
                          void* argument) {
  if (previous_access_hook != nullptr)
    previous_access_hook(access, class_id, object_id, subobject_id, argument);
  if (access == OAT_FUNCTION_EXECUTE) classify_function(object_id);
}

/// Triggers and other callbacks reach this hook, unless they are built in.
bool needs_function_hook(Oid function_id) {
  classify_function(function_id);
  return previous_needs_function_hook != nullptr && previous_needs_function_hook(function_id);
}

/// A callback with SECURITY DEFINER or SET reaches only this hook.
void handle_function_event(FmgrHookEventType event, FmgrInfo* function, Datum* argument) {
  if (event == FHET_START) classify_function(function->fn_oid);
  if (previous_function_hook != nullptr) previous_function_hook(event, function, argument);
}

}  // namespace

void init_tracked_operations() {
  previous_executor_hook = std::exchange(ExecutorStart_hook, start_executor);
  previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility);
  previous_access_hook = std::exchange(object_access_hook, handle_object_access);
  previous_needs_function_hook = std::exchange(needs_fmgr_hook, needs_function_hook);
  previous_function_hook = std::exchange(fmgr_hook, handle_function_event);
}

void reset_request_tracking() {
  request_class = RequestClass::kNoStatement;
  is_transaction_tracked |= !IsTransactionOrTransactionBlock();
}

void classify_statement(int command_tag) {
  switch (command_tag) {
    case CMDTAG_BEGIN:
    case CMDTAG_RELEASE:
    case CMDTAG_ROLLBACK:
    case CMDTAG_SAVEPOINT:
    case CMDTAG_START_TRANSACTION:
      request_class = std::max(request_class, RequestClass::kTransactionControl);
      return;
    default:
      request_class =
          std::max(request_class, is_transaction_tracked ? RequestClass::kTracked : RequestClass::kUntracked);
  }
}

void classify_reply_message(char type) {
  switch (type) {
    case PqMsg_BindComplete:
    case PqMsg_CloseComplete:
    case PqMsg_CommandComplete:
    case PqMsg_DataRow:
    case PqMsg_NoData:
    case PqMsg_ParameterDescription:
    case PqMsg_ParameterStatus:
    case PqMsg_ParseComplete:
    case PqMsg_PortalSuspended:
    case PqMsg_ReadyForQuery:
    case PqMsg_RowDescription:
      return;
    default:
      request_class = RequestClass::kUntracked;
  }
}

void record_untracked_operation() {
  request_class = RequestClass::kUntracked;
  is_transaction_tracked = false;
}

bool is_request_tracked() {
  return request_class == RequestClass::kTransactionControl || request_class == RequestClass::kTracked;
}

}  // namespace baton::compute
